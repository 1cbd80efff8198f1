# Bugs: the live map

The rider's, the incident's and the cluster's view. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [archive-hole-read-as-a-silent-rider](archive-hole-read-as-a-silent-rider.md) | A hole in the archive read as a silent rider | fixed |
| [case-form-guessed-and-forgot](case-form-guessed-and-forgot.md) | The form for a past ride guessed at a time, and mixed up its messages | fixed |
| [dead-servers-counts-put-off-the-alarm](dead-servers-counts-put-off-the-alarm.md) | A dead server's counts put off RIDER SILENT | fixed |
| [dead-servers-teams-and-live-ones-down](dead-servers-teams-and-live-ones-down.md) | A dead server's team was said to work, and a running server to be down | fixed |
| [reload-left-the-pages-query](reload-left-the-pages-query.md) | A reload could leave the page's own query standing | fixed |
| [ride-named-version-did-not-open](ride-named-version-did-not-open.md) | A ride named `version` gave "No server answers" | fixed |
| [incident-view-wrong-vehicles](incident-view-wrong-vehicles.md) | The incident view showed the wrong vehicles, and a silent rider as present | fixed |
| [map-counted-unknown-ticks](map-counted-unknown-ticks.md) | The live map counted time in the list across unknown ticks | fixed |
| [map-dropped-the-alarm](map-dropped-the-alarm.md) | In an outage the live map dropped a silent rider's alarm | fixed |
| [map-erased-the-last-place](map-erased-the-last-place.md) | The live map erased a silent rider's last place | fixed |
| [map-false-figures](map-false-figures.md) | The map's ages, routes and loads were false in six ways | fixed |
| [map-false-no-server-answers](map-false-no-server-answers.md) | The cluster view said that no server answered while one did | fixed |
| [map-frozen-under-exact](map-frozen-under-exact.md) | The live map stood still under "Exact and on time" | fixed |
| [map-kept-old-text](map-kept-old-text.md) | The map kept another rider's id, and misplaced its label | fixed |
| [map-lag-after-a-silence](map-lag-after-a-silence.md) | The map gave a false lag after a rider's silence | fixed |
| [map-left-its-query](map-left-its-query.md) | After a mistyped token, the map left its query for eight hours | fixed |
| [map-read-the-wrong-minute](map-read-the-wrong-minute.md) | Back from another page, the live map read the wrong minute | fixed |
| [map-showed-a-partial-count](map-showed-a-partial-count.md) | The map showed a partial count as the whole | fixed |
| [map-showed-another-riders-list](map-showed-another-riders-list.md) | The live map showed one rider's list under another's name | fixed |
| [map-stuck-with-a-full-storage](map-stuck-with-a-full-storage.md) | The map could not change riders once its storage was full | fixed |
| [map-through-changes](map-through-changes.md) | The live map misled after a clock step, a move, a lost right or growth | fixed |
| [map-took-a-proxys-404-for-the-end](map-took-a-proxys-404-for-the-end.md) | The map took a proxy's 404 for the end of its query | fixed |
