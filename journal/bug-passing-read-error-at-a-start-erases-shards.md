# A read error that passed made a store erase sound shards

Found by an independent tester (a model) of the core.

**How it showed.** Three nodes crashed, and the first six reads of their segments gave `EIO` at the next start. 9 or 10 of 40 acknowledged files were damaged for good, though no byte had changed.

**Cause.** The start took zeros for those pages, and so indexed none of their records. The checkpoint passed them, and the tidier took them for waste.

**Fix.** Such a segment is treated as one that could not be opened, but for the records that did read. It is marked before the checkpoint passes, is neither rewritten nor removed, and each start reads it again. However its damage grows, it stops no start (`TestAKeptSegmentThatNoLongerReadsAtAllStopsNoStart`).
The store also reads it again while it runs, at growing intervals up to about 9 minutes, and has the node open it anew once all of it reads.

**Cost.** A segment with a lasting bad sector keeps its room. To open the store anew restarts the node's other roles too. Shards that were erased already are not brought back; repair rebuilds those whose packs can be read.

**Test.** `TestAReadErrorThatAStartMeetsInTheLogErasesNothingAndTheShardsAreBackOnceItPasses`. The tester's script passes.
