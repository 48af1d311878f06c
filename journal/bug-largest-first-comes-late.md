# A cluster whose free room lay in one zone refused all namespaces at once

Found by a reader (a model) of [journal 216](216-the-largest-first.md).

**How it showed.** With one of three zones four times as large, an empty namespace was `full` as soon as the largest was (P155).

**Cause.** A namespace's share went by the sum of all stores' free room, of which its packs could use only a part.

**Fix.** It goes by the most that packs of its scheme can take, given that each needs distinct machines and has a limit in each zone. That is worked out once for each map and scheme.
That was not enough for disks that fill between two reports. So a gateway also takes off what it has stored in the last half minute, unless the room has risen.

**Left.** A gateway knows only of its own recent writes. Nodes that share a disk each report all of it.

**Cost.** Large namespaces are refused earlier in such a cluster. So they are, for up to 30 s, if one gateway stores nearly all the free room in that time while as much is freed.

**Test.** `TestAClusterWhoseFreeRoomIsInOneZoneRefusesItsLargestNamespaceFirst`.
