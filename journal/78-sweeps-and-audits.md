# Sweeps and audits that do not grow with the cluster

**The problem.** The costliest thing that a failure did was not on the list of what would stop 400 machines. After any mark on any node, every store swept all its shards at the brisk pace: 270 million lookups on the replicas.
With the ten-second leases of the measured runs, the 36 stores of a cell would have asked about 150,000 shards a second. This was read from the code, and never run.

**Options.** Sweeping only the namespaces with a replica on that node would still cost a home 13 million lookups, just when it has lost its leader. But two replicas tell of all garbage, any two choices of those two have one
in common, and one word is enough to put a shard in the trash. So one failure loses nothing. A namespace is now swept only when two of its replicas have gone or come back within a minute, and a word that finds
no second starts nothing. A store still sweeps once after its own start. Short leases hurry only the first 16,384 shards of a pass, so small tests are as quick as they were.

The price is that garbage which both replicas drop for some other reason, such as a full queue, waits for the slow sweep: about nine hours on a store of 675,000 shards, rests included.

**What is left** was counted by kind of request, on twelve nodes at 520 commits a second: 83 lists of garbage and 2.6 questions a second, and no entry for a lease. [Entry 269](269-scale-before-the-target.md#what-a-failure-costs) has the table.

**The audit** asked every store for a page, waited up to 15 s for each dead one, and fetched pages one after another. It now asks the cells that the namespace writes to or has ever used, tries a store that
is marked down once, reads a page ahead, and gives way each millisecond. Asking only the stores that rows name would have been simpler, but would not find garbage on a store whose last pack has gone.
150,000 packs took 4.2 s. The old way was not timed.
