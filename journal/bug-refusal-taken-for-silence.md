# A release by force took a standby's refusal for silence

**Status:** fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** By reading: `switch --release --force` went through while the standby answered with an error or failed the handshake. Had it taken over, there would be two owners.

**Cause.** Any failure to get the standby's description counted as silence.

**Fix.** Only `OtherCluster.Silence` does, and only if it is the outcome at every address. Otherwise the order is refused, and says to stop those servers first.

**Cost.** The owner stays stopped until they are. That includes a TCP proxy that hangs up in the handshake, and another cluster at those addresses.

**Test.** `SwitchCommandTest.anOwnerIsNotReleasedByForceWhileSomethingAnswersForItsStandby` and `HttpClusterTest.aClusterIsSilentOnlyIfNoServerRefusesOrFailsAHandshake`.
