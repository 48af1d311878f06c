# A full cluster cannot repair one store

Open. Found by: an independent tester (a model), as an operator.

**How it shows.** Twenty namespaces with no quota fill 16 stores until each is refused, and then one store dies. Nearly half of its packs are never rebuilt.

**Cause.** Clients may take all the room above the reserve, and repair has none of its own.

**Test.** `TestAClusterThatClientsHaveFilledRepairsAStore` is expected to fail.
