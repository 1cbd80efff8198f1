# Bugs: security and privacy

Tokens, certificates, the audit log and retention. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [reads-without-an-audit-line](reads-without-an-audit-line.md) | A read could lose its audit line, or never get one | partly fixed |
| [positions-outstay-an-outage](positions-outstay-an-outage.md) | Positions stay on disk past five minutes while no tick is fixed | limit |
| [guessing-a-place](guessing-a-place.md) | A token that may only save positions could find any vehicle by guessing | limit |
| [results-locate-strangers](results-locate-strangers.md) | Scores and a trail's lags say where strangers are | limit |
| [links-outlived-their-authority](links-outlived-their-authority.md) | A stolen key went on working after its authority was dropped | fixed |
| [phone-finds-a-plate](phone-finds-a-plate.md) | A phone could find a stranger's plate from its number | fixed |
| [wrong-clock-erased-the-archives-audit-log](wrong-clock-erased-the-archives-audit-log.md) | An archive's wrong clock erased its audit log | fixed |
| [watch-token-raised-every-floor](watch-token-raised-every-floor.md) | A token that only watches raised every feed's floor, and could fill the cluster | fixed |
| [old-shards-kept-positions](old-shards-kept-positions.md) | After a resharding, positions and names stayed on disk past the promised five minutes | fixed |
| [audit-files-dated-in-reverse](audit-files-dated-in-reverse.md) | Audit files that were dated late came out in reverse order | fixed |
| [audit-flood-pushed-out-another-token](audit-flood-pushed-out-another-token.md) | A token that flooded the audit log pushed out another token's lines | fixed |
| [audit-lines-lost-on-their-own-volume](audit-lines-lost-on-their-own-volume.md) | On a volume of their own, audit lines did not wait for room | fixed |
| [audit-log-ate-the-reserve](audit-log-ate-the-reserve.md) | The audit log used up the disk's reserve | fixed |
| [commands-took-the-wrong-token](commands-took-the-wrong-token.md) | Without the token `all`, commands took the wrong one | fixed |
| [damaged-replica-keeps-positions](damaged-replica-keeps-positions.md) | A closed replica's files keep positions for over five minutes | fixed |
| [export-left-no-audit-line](export-left-no-audit-line.md) | An export of every rider could leave no audit line | fixed |
| [https-chain-not-reloaded](https-chain-not-reloaded.md) | A mended https.pem with the same leaf was never taken up | fixed |
| [https-ignored-when-listening-everywhere](https-ignored-when-listening-everywhere.md) | A server that listened on every address ignored https.pem for its own host | fixed |
| [idle-maps-kept-places](idle-maps-kept-places.md) | When traffic stopped, region maps kept a few vehicles' places on disk | fixed |
| [lists-passed-unchecked](lists-passed-unchecked.md) | token list and certificate list said that every server had files which none had | fixed |
| [manual-clock-erased-the-audit-log](manual-clock-erased-the-audit-log.md) | On the manual clock, one wrong clock still erased an audit log | fixed |
| [moved-audit-file-swallowed-lines](moved-audit-file-swallowed-lines.md) | An audit file that was moved away swallowed later lines | fixed |
| [moved-audit-folder-lost-lines](moved-audit-folder-lost-lines.md) | Moving the audit folder lost each token's next lines | fixed |
| [one-phone-takes-all-streams](one-phone-takes-all-streams.md) | One phone's token could take all of a server's streams | fixed |
| [one-token-withheld-anothers-repeats](one-token-withheld-anothers-repeats.md) | One token's conflicts withheld the outcomes of another's honest repeats | fixed |
| [phone-token-revived](phone-token-revived.md) | A deleted query's token worked again when the same ride was booked again | fixed |
| [polls-filled-the-audit-room](polls-filled-the-audit-room.md) | A standby's polls could fill its room in the audit log | fixed |
| [positions-stayed-on-disk](positions-stayed-on-disk.md) | Positions stayed on a running server's disk for over eight minutes | fixed |
| [refused-event-source-audited-as-started](refused-event-source-audited-as-started.md) | A refused `EventSource` was audited as a stream that had started | fixed |
| [replaced-secrets-kept-working](replaced-secrets-kept-working.md) | Removed secrets kept working while the tokens file was broken, blank or missing | fixed |
| [secret-sent-to-a-named-address](secret-sent-to-a-named-address.md) | A token with only admin was sent the broadest secret | fixed |
| [start-without-tokens-file](start-without-tokens-file.md) | A secured server that started without `tokens.json` needed no token | fixed |
| [status-names-vehicles](status-names-vehicles.md) | The status gave any token some vehicles and their exact places | fixed |
| [token-for-paths-without-a-line](token-for-paths-without-a-line.md) | A token for paths was given out without an audit line | fixed |
| [token-names-share-a-ration](token-names-share-a-ration.md) | Two tokens could share a ration of conflicts | fixed |
| [wrong-clock-erased-the-audit-log](wrong-clock-erased-the-audit-log.md) | One server's wrong clock erased its audit log | fixed |
| [zeros-hid-ids-from-the-audit-log](zeros-hid-ids-from-the-audit-log.md) | Zeros before an id hid from the audit log what was read | fixed |
