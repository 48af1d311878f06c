# A fill of over 30 s forgot its own writes

Found by: `TestAClusterWhoseFreeRoomIsInOneZoneRefusesItsLargestNamespaceFirst`, under the race detector on a crowded machine.

**How it showed.** The large namespace filled the disks, and the small one was refused. The fill had taken 32 s, where it takes 13 alone. The cause was found by reading, and then shown by a test on simulated time.

**Cause.** A gateway takes its own recent writes off the room that the map shows ([journal 216](216-the-largest-first.md)). Every 30 s it began anew from the map's figure, which in the middle of a fill is too high.

**Fix.** It carries over what the map has not shown yet, up to one period's bytes, until the map shows a rise or it has stored nothing for 30 s. To carry over everything would make a cluster that frees as much as it writes seem ever fuller.

**What failed.** The first attempt carried over after a rise too. A namespace that had deleted its files then stayed refused for another 30 s, and `TestANearlyFullClusterRefusesItsLargestNamespaceFirst` failed twice in two runs.
The second took all that had been written since the last look for one period's bytes, though that look could be hours old. An independent reader (a model) saw that, and such a count is now dropped.

**Test.** `TestWhatTheMapHasYetToShowIsCountedThroughALongFill` and `TestAClusterThatFreesWhatItWritesDoesNotSeemToFill`.
