# The wrong one of a vehicle's fixes was saved

Status: fixed.

Found by an independent check by a model that wrote none of the product. Three inputs gave wrong `exact` results.

| Input | Result |
| --- | --- |
| Two fixes a second apart in one batch, oldest first | The older was saved, and the follower came second at 3,600 m in place of first at 2,400 m |
| A tracker's last place with the present time and `"valid":false`, for 15 s | The follower came second at 37,750 m |
| One fix with an `accuracy` of 2,000 m | A trail's list was empty for a minute |

**Cause.** The first record won, and a time may miss its tick by a second. The other fields were unknown, and so ignored.

**The newest fix.** The log still saves the first record that it is given. The gateway swaps the newest valid fix into that place, and swaps the outcomes back. A fix inside the tick beats one that fits only by the slack.
Answering `conflict` in the gateway was rejected: after the close the true outcome is `late`, and an older fix that an earlier request has stored is accepted. A batch with no times pays nothing. A replayed file keeps its earlier row.

**Fields that disown a fix.** `FixQuality` has the names and values for HTTP, CSV files and Kafka. A wrong guess refuses a whole fleet, so these stay ignored:

| Field | Why |
| --- | --- |
| `status` | `V` is a void fix in NMEA, and a vacant taxi elsewhere |
| `gps_status` of 0 | ROS means a fix by it |
| `hAcc` | u-blox gives millimetres |
| A negative `acc` | It may be an acceleration |

These conventions were written from memory, and no device was tried.

A bearing such as `"Iyg="`, `"90,5"` or `{"double":90}` was dropped in silence, which can choose the other carriageway. It is now `invalid`, unless another field gives one. A word such as `west` or `N/A` still means none.

**Test.** `WhichFixCountsTest`, `FixQualityTest` and `NamedRecordingTest.aRowThatDisownsItsFixClaimsNothing`.
