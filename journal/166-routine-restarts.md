# 166. A restart reads next to nothing

## The problem

At 7.5 TB a machine, by arithmetic, one rolling restart of 400 took 50 to 100 days. `ok-to-stop` had eight times the node's bytes read. After each start the inventory check opened every shard, twice,
and so did a node's first lead of a namespace. That is 700,000 shards of full blocks, or three hours of seeks at 8 ms, and far more for small ones.

## `ok-to-stop`

| option | result |
| --- | --- |
| Read for half a second, and go by what that finds | The old tests would pass, since their nodes hold little. At full size it reads nothing of note, and its answer would depend on the load. |
| Go by the rows, the known faults and the scrub | Chosen. The sounding that outlasted a request, and the client's choice of one gateway for it, are deleted. |

On twelve real nodes with 200 namespaces and 1.7 GB, on a crowded machine, three answers took 105 to 112 ms.
This changes P40: a loss that nothing has met yet forbids no stop. A stop erases nothing, so the file reads again when the node is back. `node rm` reads as before.
A store whose pass has taken over two periods is not counted on, like one that is not yet checked. The pass's own clock forgives a slow disk, so its real time is kept beside it.

**A wrong guess.** Two more counts of the rows were to find the last copy in a fallback. But a fallback's row records no faults, and the test for that failed.
So where a block's own pack is known to be lost, its fallback is still read. A sound namespace has none.

## The inventory check

| option | result |
| --- | --- |
| A count and a sum of names by ranges | On paper. It saves only sending the names, 32 bytes each, and both sides would still walk their rows. The hours were all seeks. |
| The index alone | It would miss a disk that has gone back beneath its index, which is what the check is for. |
| The index, the files' lengths, and a sample that turns into everything | Chosen. |

A store opens 1,024 shards at once and then ten a second: 1,624 of 600,000 that are asked about in a minute. One unsound shard that the index and the lengths did not explain has all opened for an hour.
So small stores are checked as before, and wide damage is found in large ones. A few zeroed records in a large store now wait for the scrub. Each large shard still costs a look at its inode. Nothing was measured on a disk that seeks.

## Tests that went

`OkToStopSeesALossThatNothingHasReported` became `…EachLossThatIsKnown`, with the same steps, and `…SeesALastCopyInAFallback` reports its losses too. `RotThatOkToStopFinds…` became `RotThatAScrubFinds…`.
`OkToStopLeavesMostOfAStoresReaders…` became `OkToStopReadsNoShard`. Those of the sounding itself, its turns and its second roll call went with it.
