# A full cluster cannot repair one store

Fixed by [the room that is kept for repair](410-room-for-repair.md). Found by: an independent tester (a model), as an operator.

**How it shows.** Twenty namespaces with no quota fill 16 stores until each is refused, and then one store dies. Nearly half of its packs are never rebuilt.

**Cause.** Clients may take all the room above the reserve, and repair has none of its own.

**Test.** `TestAClusterThatClientsHaveFilledRepairsAStore`. As an expected failure it compared the room left with the degraded packs, which is also true for a moment of a repair that succeeds. It now waits for every pack to be whole.
