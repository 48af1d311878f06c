# A cluster whose free room lay in one zone refused all namespaces at once

Found by a reader (a model) of [journal 216](216-the-largest-first.md).

**How it showed.** With one of three zones four times as large, an empty namespace was `full` as soon as the largest was (P155).

**Cause.** A namespace's share went by the sum of all stores' free room, of which its packs could use only a part.

**Fix.** It goes by the most that packs of its scheme can take, given that each needs distinct machines and has a limit in each zone. That is worked out once for each map and scheme.

**Left.** The room is still what the nodes have reported. Nodes that share a disk each report all of it.

**Cost.** Large namespaces are refused earlier in such a cluster.

**Test.** `TestAClusterWhoseFreeRoomIsInOneZoneRefusesItsLargestNamespaceFirst`.
