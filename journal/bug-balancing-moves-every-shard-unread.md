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

**That still left four ways**, each of which made a file unreadable in a test. `model/replace.pml` now has the whole rule, and `canSpare` owns it.

| way | fix |
| --- | --- |
| Balancing that was interrupted between an entry and its reading went on without it. | The check is for any job that gives up a sound shard, and no longer for drains alone. Balancing has no reading of its own. |
| So did a new node's share, and the move out of a crowded zone, a shard at a time. | The same. |
| Two movers planned on the same row, for different shards, and both entered. The compare-and-swap named only the shards that it replaced. | From level 3 on a move carries a digest of all the pack's shards, and is refused if any has been replaced or reported since. |
| A move did not count a shard that was missing already, so two of three copies could move beside one that was down. | Missing shards count against what the pack can lose. |

A pack with no margin may still move one shard, or a drain would never end. That stakes it on the new store as it was staked on the old.
At level 2, two leaders' moves can still both enter. There only drains, shares and crowded zones move shards, and two leaders choose the same ones unless their maps differ.
A stripe with three or more earlier replacements has those read for each move, which is up to eight reads beside the one copy. A mark in the row would bound that at one for each shard's life, and was not built.

**Test.** `TestAPackOutlastsNewStoresThatLoseWhatBalancingSendsThem`.
For drains it is `TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem`, with the mutants `drain-all-shards-at-once` and `drain-on-from-unread-shards`.
For a new leader and silent stores it is `TestADrainKeepsAPacksLastOldShardUntilTheNewOnesHaveBeenRead`, with the mutant `drain-on-from-another-leaders-shards`.
For the four ways they are the other tests of `unread_test.go`, with `move-on-from-unread-shards`, `count-on-a-missing-shard` and `enter-two-moves-of-one-pack`.
