# Bugs: replication

Raft, elections, disks and shards' leases. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [old-shard-away-at-the-cut](old-shard-away-at-the-cut.md) | An old shard that is away for 15 s at a resharding's cut costs two windows | open |
| [pause-then-death-stops-a-majority](pause-then-death-stops-a-majority.md) | A long pause and then a death stop two healthy servers of three | open |
| [sick-disk-then-death-stops-a-majority](sick-disk-then-death-stops-a-majority.md) | A sick disk and then a death stop two healthy servers of three | open |
| [renewal-strands-saved-positions](renewal-strands-saved-positions.md) | A new generation left the old one's positions out of reach | partly fixed |
| [replay-saved-a-refused-fix](replay-saved-a-refused-fix.md) | A lost generation's tick was given as whole with a fix that its shard had refused | partly fixed |
| [disks-that-go-back-together](disks-that-go-back-together.md) | Disks that go back together pass for a power cut | limit |
| [leases-lengthen-outages](leases-lengthen-outages.md) | Leases make two outages dearer | limit |
| [majority-waits-after-a-power-cut](majority-waits-after-a-power-cut.md) | A healthy majority does not resume after a power cut | limit |
| [change-of-replicas-crowded-a-zone](change-of-replicas-crowded-a-zone.md) | A change of replicas gave one zone a shard's majority | fixed |
| [dead-server-could-not-retire](dead-server-could-not-retire.md) | One of two dead servers could not be retired, and nothing said why | fixed |
| [five-replicas-without-room](five-replicas-without-room.md) | Five replicas were accepted where they had no safe place | fixed |
| [no-renewal-after-five-replicas](no-renewal-after-five-replicas.md) | Two servers that were lost during a change to five replicas stopped shards for good | fixed |
| [torn-write-stopped-four-of-five](torn-write-stopped-four-of-five.md) | One torn write left four of five servers waiting for the fifth | fixed |
| [direct-writer-on-large-blocks](direct-writer-on-large-blocks.md) | A replica that reopened on blocks over 4 KiB could not write, and was rebuilt though it was sound | fixed |
| [outage-deleted-old-shards](outage-deleted-old-shards.md) | An outage soon after a resharding or a renewal deleted the old shards at once | fixed |
| [crash-in-a-swap-left-no-leader](crash-in-a-swap-left-no-leader.md) | One crash while a replica moved left its shard without a leader | fixed |
| [distant-voter-answered-too-late](distant-voter-answered-too-late.md) | A restarted replica never got its proof from a distant voter | fixed |
| [elected-leaver-blocks-elections](elected-leaver-blocks-elections.md) | A leaver that is elected, and then cut off, can leave its group without a leader | fixed |
| [emptied-voter-asked-only-empty-servers](emptied-voter-asked-only-empty-servers.md) | An emptied voter that its group was leaving stalled it for 15 s | fixed |
| [empty-folder-condemned-disk](empty-folder-condemned-disk.md) | One start on an empty folder made the real disk count as lost | fixed |
| [empty-server-was-seated](empty-server-was-seated.md) | A server with no replica was seated at once, and one lost disk then stopped the group | fixed |
| [export-broke-off-at-the-logs-end](export-broke-off-at-the-logs-end.md) | A tick that only some shards had dropped was exported as 200, and broken off | fixed |
| [failing-disk-kept-its-replicas](failing-disk-kept-its-replicas.md) | A server whose disk failed outright stayed ready, and kept its dead replicas | fixed |
| [fence-refused-its-leader-in-silence](fence-refused-its-leader-in-silence.md) | A restarted server refused its leader for good | fixed |
| [flipped-vote-erased-a-shard](flipped-vote-erased-a-shard.md) | One flipped bit in a vote erased a shard on all its replicas | fixed |
| [former-voters-proved-a-snapshot](former-voters-proved-a-snapshot.md) | Former voters proved a snapshot | fixed |
| [full-disk-emptied-votes](full-disk-emptied-votes.md) | Full disks emptied the vote files, and the cluster never started again | fixed |
| [handover-wedged-a-shard](handover-wedged-a-shard.md) | A handover that failed at once left a shard refusing every position, while all looked well | fixed |
| [hung-voter-called-a-view-undone](hung-voter-called-a-view-undone.md) | A voter that hung through a restart called a valid view undone | fixed |
| [joiner-died-while-fed](joiner-died-while-fed.md) | A server that died while it was fed a replica blocked that leader's moves for good | fixed |
| [joiner-voted-before-its-ledger-was-saved](joiner-voted-before-its-ledger-was-saved.md) | A new replica got its vote before its ledger said that it had caught up | fixed |
| [joint-voters-vouched](joint-voters-vouched.md) | Voters in the middle of a change vouched for an empty disk | fixed |
| [leader-outlived-its-followers](leader-outlived-its-followers.md) | A leader that outlived its followers kept their wait from ending | fixed |
| [leaving-voter-took-itself-for-a-stranger](leaving-voter-took-itself-for-a-stranger.md) | An emptied voter took itself for a stranger | fixed |
| [loops-waited-for-the-disk](loops-waited-for-the-disk.md) | One hung disk stopped a server's loops | fixed |
| [new-leader-skipped-the-joint-voters](new-leader-skipped-the-joint-voters.md) | A leader that was elected during a swap gave its group two histories | fixed |
| [one-of-two-vouched-for-itself](one-of-two-vouched-for-itself.md) | One voter of two vouched for itself | fixed |
| [open-ticks-close-replicas](open-ticks-close-replicas.md) | With hundreds of open ticks, a healthy server closed replicas | fixed |
| [opening-replica-hid-its-place](opening-replica-hid-its-place.md) | A replica that was being opened had state, and said that it had applied nothing | fixed |
| [passing-disk-error-erased-logs](passing-disk-error-erased-logs.md) | A passing disk error let any leader erase a follower's log | fixed |
| [proposal-answered-from-a-lost-view](proposal-answered-from-a-lost-view.md) | A starting server could answer a change from a lost control state | fixed |
| [ready-with-an-old-view](ready-with-an-old-view.md) | A server was ready, and answered, with an old copy of the control state | fixed |
| [renewal-was-put-off](renewal-was-put-off.md) | Long ticks or a changing control leader put off a renewal | fixed |
| [replaying-replica-tied-with-a-newcomer](replaying-replica-tied-with-a-newcomer.md) | A replica that was replaying could be elected before one that had only just started | fixed |
| [restarted-leaver-never-stood](restarted-leaver-never-stood.md) | A leaver that restarted with the only joint voters never stood | fixed |
| [restarted-server-says-ready](restarted-server-says-ready.md) | A server that restarts at once says that it is ready while it waits for another's word | fixed |
| [restarts-deleted-a-kept-replica](restarts-deleted-a-kept-replica.md) | A server that stopped to keep its files deleted one when it was restarted | fixed |
| [rolled-back-disk](rolled-back-disk.md) | A rolled-back volume voted, and acknowledged data was lost | fixed |
| [seat-never-given-back](seat-never-given-back.md) | A leader that could never give a seat back | fixed |
| [seed-820834-waited-for-a-third-voter](seed-820834-waited-for-a-third-voter.md) | In one seed streams waited for a third voter, while a restarted server said that it was ready | fixed |
| [sick-voter-stopped-a-restart](sick-voter-stopped-a-restart.md) | With one full disk of three, a restart of another server stopped the cluster | fixed |
| [slow-server-wins-the-control-group](slow-server-wins-the-control-group.md) | A server that restarted slowly could win the control group | fixed |
| [sole-voter-unfenced](sole-voter-unfenced.md) | A replica that took itself for the sole voter led without a fence | fixed |
| [stop-leaves-a-shard-without-majority](stop-leaves-a-shard-without-majority.md) | A stopping server left at once although its shard's other replica was down | fixed |
| [truncation-and-closing](truncation-and-closing.md) | A truncated log was not synced, and closing a replica could hang | fixed |
| [two-processes-one-folder](two-processes-one-folder.md) | What Ratis and the JDK were trusted to do | fixed |
| [unknown-voter-refused](unknown-voter-refused.md) | A replica with an old list of voters refused the only possible leader | fixed |
| [unreadable-scratch-page](unreadable-scratch-page.md) | A scratch page that could not be read was not taken for damage | fixed |
| [woken-voter-called-a-view-undone](woken-voter-called-a-view-undone.md) | A voter that woke from a pause could call a valid view undone | fixed |
| [working-voter-dropped-for-a-dead-one](working-voter-dropped-for-a-dead-one.md) | A working voter was dropped while a dead one was kept | fixed |
| [zone-lost-during-a-move](zone-lost-during-a-move.md) | A zone that was lost while a replica moved within it took the shard along | fixed |
