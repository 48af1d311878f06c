# Bug. One root replica's word erased a namespace

**How it showed.** A tombstone that no log had was put in the map of the root's leader. Every node dropped its replica of that namespace, and the stores erased its shards.

**The cause.** Any replica of the root feeds the map, and any node passes it on. Replicas were dropped on the map's word. A store asked the root's leader again, which answered from that same map.

**The fix.** Whoever is about to erase asks each replica of the root what its own rows say, never its map (`meta/second_root.go`). It takes two, or the root's only voter. In a dispute, rows and their copy count as one.
That holds for the shards of a namespace that is deleted or archived, for a replica that is deleted, archived or struck from its group, and for the folder of an earlier incarnation.
A replica that has the seal in its own rows needs only the map. A node that is written off is not guarded, since that erases nothing.

**The tests.** `TestNothingIsErasedOnTheWordOfOneOfTheRootsReplicas` and `TestATombstoneThatOnlyTheRootsLeaderHasErasesNothing` failed without it. The guard of the earlier incarnation's folder has no test that fails without it.

**The cost.** A question to each of the root's replicas where there was one to its leader, or none. Garbage waits while fewer than two of them have the entry and answer within 1.5 s, and so does a new replica on a node that still has a struck one of that group.
Nothing on disk changes. `MapQuery.only_group` and three fields of `Reply` are new.

## What is left

The wrong map still spreads, and is believed for all else. With a wrong tombstone the namespace is `not_found`, and its shards lie in the trash. With a wrong list of replicas a leader takes good ones out of its group, though their rows stay.
A wrong name or key sends a request to the wrong namespace, or lets the wrong caller in, and that request may be a deletion. A node keeps a wrong record until the root next changes it.
`TestATombstoneThatOnlyTheRootsLeaderHasHidesNoFile` is expected to fail, as the known bug `wrong-root`.

A fix is possible, and was not tried: a change would reach the map only once a second voter had come to the same. Every start and every recovery reads the map, and must go on without that voter, so it is not small.
