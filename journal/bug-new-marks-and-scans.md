# Every mark made every namespace scan all its packs

**How it showed.** Entry 26 admitted it: on hundreds of nodes the scans might never end.

**Fix.** The index by layout (97a8a78, [entry 76](76-layouts.md)) had ended it. A mark wakes only namespaces with shards on that node, a count reads layouts and no packs, and a pack is read only to be rebuilt.
A drain and a new store still wake all, to count layouts. A store's start has only its own packs checked, unless it holds over an eighth of them.

**Tests.** `TestOnlyTheNamespacesThatHaveShardsOnAFailedStoreLogAnything`, which fails if every mark concerns every namespace; `TestALossIsCountedWithoutReadingPacksAndOnlyThoseInNeedAreRead`;
`TestAnInventoryCheckReadsOnlyTheStoresPacksAndMissesNoneThatRepairMoves`.

**Cost.** See entry 76.
