# A release by force took a standby's refusal for silence

**Status:** fixed in part.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** By reading: `switch --release --force` went through while the standby answered with an error or failed the handshake. Had it taken over, there would be two owners.

**Cause.** Any failure to get the standby's description counted as silence.

**Fix.** Only `OtherCluster.Silence` does, and only if it is the outcome at every address. Otherwise the order is refused, and says to stop those servers first.

**Still open.** Each server judges silence alone, and `LogReader.send` takes a refused order to the next. A later independent check brought a replaced site back, cut one of its servers off from the forced standby, and ran `--release --force`.
The manual forbids that order, but promises a refusal while the standby answers. It went through, which makes two owners. No fix has been tried. All of the owner's servers should ask, and one refusal should be final.
`SwitchSeedsTest.notEvenByTheOneServerThatCannotReachIt` is expected to fail.

**Cost.** The owner stays stopped until they are. That includes a TCP proxy that hangs up in the handshake, and another cluster at those addresses.

**Test.** `SwitchCommandTest.anOwnerIsNotReleasedByForceWhileSomethingAnswersForItsStandby` and `HttpClusterTest.aClusterIsSilentOnlyIfNoServerRefusesOrFailsAHandshake`.
