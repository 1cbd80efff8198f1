# A release by force took a standby's refusal for silence

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** By reading: `switch --release --force` went through while the standby answered with an error or failed the handshake.
A later check brought a replaced site back, and cut one of its servers off from the forced standby. The release went through, and both clusters accepted for one tick.

**Cause.** Any failure to get the standby's description counted as silence. Each server judged that alone, and `LogReader.send` took a refused order on to the next.

**Fix.** Every server calls the other cluster each second (`Lookout`), and tells its peers what came back (`Reach`). A release needs silence at every address, from every server that is up, in calls that began after the order.
Any other reply refuses it, and a 400 ends the command. A 409 still goes on to the next server, since it is another cluster's.

**What failed.** The first fix told silence from errors, but still on one server.

**Cost.** A release waits for the next calls, up to 8 s. Each server of an owner calls its enlisted standby once a second, which is a line in that one's audit log.
The owner stays stopped while anything answers, such as a TCP proxy that hangs up in the handshake. If no server reaches a forced standby, a release still rests on the operator's word.

**Test.** `SwitchSeedsTest.notEvenByTheOneServerThatCannotReachIt`, `EnlistedStandbyTest.anEarlierSilenceReleasesNoStandbyThatAnswersNow`, `ReleaseOrderTest`,
`SwitchCommandTest.anOwnerIsNotReleasedByForceWhileSomethingAnswersForItsStandby` and `HttpClusterTest.aClusterIsSilentOnlyIfNoServerRefusesOrFailsAHandshake`.
