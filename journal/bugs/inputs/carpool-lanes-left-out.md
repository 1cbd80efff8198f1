# Carpool lanes were left out of an import

Status: fixed.

**Seen.** A motorway's median lanes were tagged `access=no`, `hov=designated`. The import dropped them, so two cars 20 m apart in them snapped to opposite carriageways.
The result was `exact`, with the follower at 145,760 m in place of 1,200.

**Cause.** Only `taxi` and `psv` could open a closed road, and only as plain, `:forward`, `:backward` or `:conditional` keys.

**Fix.** One table names each kind of car that can be let in, and one pattern any mix of lanes, direction and hours. A path that a tag opens to motors is kept too.

**Rejected.** Keeping every `highway`, whatever its access. A footbridge would then put two streets 30 m apart that no car can join, and every score near it would be too low.
A road that is kept in error costs less than one that is missing, so doubtful tags still open it.
