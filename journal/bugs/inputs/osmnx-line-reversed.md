# An OSMnx line that ran from v to u was joined to the wrong ends

Status: fixed.

Found by an independent check, by a model that wrote none of the product. The street became a Z, and 1,620 m of road were read as 2,642 m. Tables with `from` and `to` columns were not recognised.

**Cause.** The line's ends were dropped unread.

**Fix.** They decide its direction, and a line that fits neither way is refused. The cached graph and index have new versions, since the same files can now give other roads.

**Cost.** Every machine builds its index once more.

**Test.** `MisreadGraphTest.anOsmnxLineMayRunFromEitherEnd`.
