# Balancing gave up every shard of a pack for ones that nobody had read

Fixed. Found by: an independent tester (a model), by reading the balancer against rule 6.

**How it shows.** Between cells, and after a cell's split, one entry replaced all the shards of a sound pack on their receipts alone. A round holds receipts for seconds, and the log hears of a loss late.
If the new stores lost the shards in that time, the file read as `damaged`, and collection erased the old shards, whose stores had never failed.

**Cause.** A replacement keeps no previous copy. Repair needs none, since it replaces what is lost anyway. The balancer took that path for a whole pack, which is `NO_PREVIOUS_COPY` in `model/previous.pml`.

**Fix.** An entry moves no more shards than the pack can lose. Their new stores read them after that entry, and only then do the next ones move. What they lack is reported, and the move ends there.
Each new store relieves an old one of its own zone, so the pack may stop at any step. The log and the gate are unchanged.

**Cost.** A 6+3 stripe takes three entries in place of one, and six of its shards are read once more. That was not timed. A move that is interrupted leaves its packs in two cells, as a split does.

**Drains had the same hole**, in 120cca21 too, if more of a pack's nodes drained at once than it can lose. Their jobs now have the same bound and the same reading, and the next pass moves the rest.
At first a drain went on without that reading if the leader changed just then, or a new store did not answer. No row says whether a shard has been read, so the next job now asks for itself (`unread.go`).
If its shards and the pack's earlier replacements are together more than the pack can lose, those replacements are read first, and the job waits for another pass while too many are unread.
So a drain reads more of the packs that have often been repaired, and may wait for a silent store to return or be declared dead. That was not timed.
Balancing has no such check: a move that was interrupted between an entry and its reading can be followed by another move of that pack. That is from reading the code, and has no test.

**Test.** `TestAPackOutlastsNewStoresThatLoseWhatBalancingSendsThem`. The mutants `move-all-shards-at-once`, which is the code as it was, and `move-on-from-unread-shards` fail it.
For drains it is `TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem`, with the mutants `drain-all-shards-at-once` and `drain-on-from-unread-shards`.
For a new leader and silent stores it is `TestADrainKeepsAPacksLastOldShardUntilTheNewOnesHaveBeenRead`, with the mutant `drain-on-from-another-leaders-shards`.
