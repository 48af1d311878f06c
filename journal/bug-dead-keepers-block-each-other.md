# Two dead keepers blocked each other's removal

Found by: a reader (a model) of the code.

**How it showed.** In a test: with every candidate dead, `node rm` of any one was refused for ever, for a backup that could not catch up.

**Cause.** A dead store counted as one that could keep the backup.

**Fix.** Keepers that are written off do not count against each other. Before that the refusal says to name them together, which has always worked. Any other store still waits for them, since their backups may name its shards.

**Other ways.** To go by the down mark would let a short outage of one keeper free the other.

**Cost.** None.

**Test.** `TestKeepersThatAreAllWrittenOffDoNotBlockEachOthersRemoval`.
