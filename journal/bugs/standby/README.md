# Bugs: the standby

Following another cluster, and switching to it. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [old-result-incomplete-after-a-switch](old-result-incomplete-after-a-switch.md) | After a switch, the old cluster gave a delivered result as incomplete | open |
| [successor-lacks-earlier-ticks](successor-lacks-earlier-ticks.md) | A successor gave up the tick before its first, and cannot answer for all earlier ones | partly fixed |
| [successor-refused-its-last-copies](successor-refused-its-last-copies.md) | A successor without room for the last ticks' new vehicles left no cluster that served | fixed |
| [no-names-after-the-owners-upgrade](no-names-after-the-owners-upgrade.md) | After its owner was upgraded in place, a standby copied no names | fixed |
| [successor-went-back-to-the-founding](successor-went-back-to-the-founding.md) | A successor could get the shards and replicas that its owner was founded with | fixed |
| [upgraded-standby-lacked-ends](upgraded-standby-lacked-ends.md) | A standby that was upgraded in place said `whole` without earlier ends and floors | fixed |
| [way-back-left-no-owner](way-back-left-no-owner.md) | One named query just before a switch back to 0.6.0 left no owner | fixed |
| [path-lacks-the-last-ticks](path-lacks-the-last-ticks.md) | Just after a switch, a vehicle's path lacks its newest positions | fixed |
| [off-map-position-at-the-handover](off-map-position-at-the-handover.md) | A position on a removed road, just before a handover, costs two windows | fixed |
| [clusters-followed-each-other](clusters-followed-each-other.md) | Two clusters followed each other, and nobody served | fixed |
| [early-follow-left-a-tick-unowned](early-follow-left-a-tick-unowned.md) | An early --only-follow left the last tick with no owner | fixed |
| [export-404-after-a-switch](export-404-after-a-switch.md) | After a switch the Java export said that saved positions were gone | fixed |
| [first-trail-after-a-switch](first-trail-after-a-switch.md) | A first trail query after a switch was incomplete | fixed |
| [hung-zone-at-the-handover](hung-zone-at-the-handover.md) | A zone that hung at a handover cost two windows | fixed |
| [init-took-an-owners-folder-for-a-standby](init-took-an-owners-folder-for-a-standby.md) | `init --standby-of` took an old owner's folder for a standby's | fixed |
| [last-queries-left-no-owner](last-queries-left-no-owner.md) | Queries that came just before a switch left no cluster serving | fixed |
| [long-standby-urls](long-standby-urls.md) | Claims with long URLs made every server unready | fixed |
| [lost-route-stops-the-copies](lost-route-stops-the-copies.md) | One server's lost route kept a standby from being whole | fixed |
| [no-way-back-without-tls](no-way-back-without-tls.md) | With tokens and no TLS there was no way back | fixed |
| [removed-token-stopped-the-standby](removed-token-stopped-the-standby.md) | Removing the token all stopped a standby | fixed |
| [second-standby-took-unlike-ticks-for-alike](second-standby-took-unlike-ticks-for-alike.md) | A second standby answered a third cluster's ticks with its own window | fixed |
| [shorter-close-delay-left-a-gap](shorter-close-delay-left-a-gap.md) | A standby with a shorter close delay computed nothing | fixed |
| [shorter-edge-dropped-positions](shorter-edge-dropped-positions.md) | A standby dropped positions, and called its results exact | fixed |
| [standby-followed-a-second-founding](standby-followed-a-second-founding.md) | A standby dropped its queries when its owner was founded again | fixed |
| [standby-from-another-authority](standby-from-another-authority.md) | `init --standby-of` made a standby that its owner would refuse | fixed |
| [standby-gave-up-ticks-silently](standby-gave-up-ticks-silently.md) | A standby gave up ticks, and neither status nor force said so | fixed |
| [standby-heap-on-all-queries](standby-heap-on-all-queries.md) | A standby ran out of heap on queries that its cluster had admitted | fixed |
| [standby-kept-the-old-authority](standby-kept-the-old-authority.md) | A standby with an https.pem kept the old authority | fixed |
| [standby-lost-a-replaced-cluster](standby-lost-a-replaced-cluster.md) | A standby stopped for good once its owner's servers were replaced | fixed |
| [standby-miscounted-its-room](standby-miscounted-its-room.md) | A standby stopped copying when queries ran out and others took their room | fixed |
| [standby-of-a-standby](standby-of-a-standby.md) | A standby of a standby took over without most queries | fixed |
| [stranded-standby-was-said-to-follow](stranded-standby-was-said-to-follow.md) | `switch --only-follow` reported success for a stranded standby | fixed |
| [switched-but-about-to-hand-over](switched-but-about-to-hand-over.md) | switch said Switched of a cluster that was about to hand over | fixed |
| [two-new-authorities](two-new-authorities.md) | Replacing the authority in both clusters stopped the owner | fixed |
| [two-silent-servers-hid-a-cluster](two-silent-servers-hid-a-cluster.md) | Two silent servers made a standby take their cluster for dead | fixed |
| [unready-with-open-ticks](unready-with-open-ticks.md) | The old cluster was unready while its last ticks were open | fixed |
| [upgrade-needed-the-same-public-certificate](upgrade-needed-the-same-public-certificate.md) | A standby followed 0.5.0 only with the very same public certificate | fixed |
| [way-back-took-unlike-copies-for-alike](way-back-took-unlike-copies-for-alike.md) | After the way back, a cluster takes its old copies of another window for alike | fixed |
| [export-hung-at-a-replaced-site](export-hung-at-a-replaced-site.md) | An export hung at a site that was replaced by force | obsolete: [no-force](../../no-force.md) |
| [failed-allow-force-hid-its-outcome](failed-allow-force-hid-its-outcome.md) | A failed `switch --allow-force` did not say that it may still take effect | obsolete: [no-force](../../no-force.md) |
| [force-hid-copied-ticks](force-hid-copied-ticks.md) | After force, nobody could read the copied ticks | obsolete: [no-force](../../no-force.md) |
| [force-loses-what-was-not-copied](force-loses-what-was-not-copied.md) | Force lost changes of queries, and loses positions, that were not copied | obsolete: [no-force](../../no-force.md) |
| [force-undoes-a-change-that-was-shown](force-undoes-a-change-that-was-shown.md) | Force undoes an unacknowledged change that was shown, or keeps part of a batch | obsolete: [no-force](../../no-force.md) |
| [half-enlisted-standby-was-forced](half-enlisted-standby-was-forced.md) | A standby was forced though it lacked acknowledged queries | obsolete: [no-force](../../no-force.md) |
| [lost-route-stopped-the-lease](lost-route-stopped-the-lease.md) | One standby server's lost route stopped the owner | obsolete: [no-force](../../no-force.md) |
| [old-site-forgot-the-force](old-site-forgot-the-force.md) | An old site forgot that its standby had taken over, and could be released | obsolete: [no-force](../../no-force.md) |
| [refusal-taken-for-silence](refusal-taken-for-silence.md) | A release by force took a standby's refusal, or one server's lost route, for silence | obsolete: [no-force](../../no-force.md) |
| [rotated-token-made-a-second-owner](rotated-token-made-a-second-owner.md) | A rotated token made a returning site a second owner | obsolete: [no-force](../../no-force.md) |
| [second-owner-after-a-cut](second-owner-after-a-cut.md) | After force, a site that was cut off was a second owner | obsolete: [no-force](../../no-force.md) |
| [stranded-standby-was-forced](stranded-standby-was-forced.md) | A stranded standby could be forced, and became a second owner | obsolete: [no-force](../../no-force.md) |
| [two-owners-after-force](two-owners-after-force.md) | Two owners after a takeover by force | obsolete: [no-force](../../no-force.md) |
