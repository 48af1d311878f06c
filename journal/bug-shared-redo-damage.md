# Damage to one redo file cost a node all its replicas

Found by a reader (a model) of journal 137.

**How it showed.** A scrub met a bad sector in a file of the redo log that had two groups' changes. The node set all its replicas aside.

**Cause.** The report named no group, which means all. But only a start reads the redo log, and a running node has every change of it in memory.

**Fix.** Such damage asks for a flush that writes every change back, which drops the file. Nothing is reported, also for a file of one group, which used to cost that replica.

**Left.** If a start is the first to meet the damage, memory has nothing, and only the file says which groups it held. The node then gets all its replicas anew, as for a sorted file of several groups.

**Cost.** One write-back.

**Test.** `TestDamageToARedoFileIsMendedFromMemoryAndCostsNoGroup`, which also replaces the test that one group's file went with that group.
