# The archive dropped a standby whose given address another cluster had taken

Status: obsolete. See [no-force](../../no-force.md). Until then: open. Found by reading the code.

**How it showed.** Only with mock clusters. A standby had moved off the address that the archive was given, and a second standby took that address. The archive forgot the first one's servers, and so would have missed a force.

**Cause.** `Whereabouts` kept one cluster for each given address.

**Fix.** A standby that answers in the same round stays. Any other cluster still gives way, so that a load balancer's address collects no dead clusters. An owner's addresses are in its history.

**Limit.** A standby that is silent just when the other cluster is first seen there, or changes its servers, is still dropped. Give the archive its new addresses.

**Cost.** A few more addresses to ask. The file's format is the same.

**Test.** `FindingClustersTest.findsAForcedStandbyWhoseGivenAddressAnotherStandbyHasTaken`. `keepsAStandbyThatIsSilentWhileAnotherTakesItsGivenAddress` is expected to fail.

**How it ended.** A handover names every successor, so the archive keeps no standby's addresses. `Whereabouts` is deleted, and `addresses.json` is no longer read. The test is now `theHandoverNamesAStandbyWhoseGivenAddressAnotherHasTaken`.
