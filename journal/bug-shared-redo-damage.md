# Damage to one redo file cost a node all its replicas

Found by a reader (a model) of journal 137.

**How it showed.** A scrub met a bad sector in a file of the redo log that had two groups' changes. The node set all its replicas aside.

**Cause.** The report named no group, which means all. But only a start reads the redo log, and a running node has every change of it in memory.

**Fix.** Such damage asks for a flush that writes every change back, which drops the file. Nothing is reported, also for a file of one group, which used to cost that replica.

**Left.** If a start is the first to meet the damage, memory has nothing, and only the file says which groups it held. The node then gets all its replicas anew, as for a sorted file of several groups.
That is `redo-damage-at-a-start`. One design was worked out, and not built. The manifest has the file's first and last group, so a start could give up just those between.
But their rows then fit no point of their logs: a write-back leaves out a record that changed again later, and counts on the redo log for it. Once the file is dropped, nothing says so to a recovery that takes such a replica as its survivor.
To erase the rows would say so, and would break the rule that a replica is dropped only once its group has gone on. So the design needs a durable mark in the tables, which de1d3e55 would not heed.

**Cost.** One write-back.

**Test.** `TestDamageToARedoFileIsMendedFromMemoryAndCostsNoGroup`, which also replaces the test that one group's file went with that group.
