# No entry goes through what is open

## The problem

Jobs that begin a transaction, upload a little and vanish leave it open for an hour. Beside 400 of them a second, a hot namespace fell to a fifth of its rate or less, with health `ok`, and far below the cap on staged bytes.

The run: twelve nodes and the load on four cores, 4,200 plain commits a second into one namespace for 50 s, and 400 abandoned transactions a second. The machine was shared, and each build was run once.

| build | commits a second at first | in the worst 5 s | open at the end |
| --- | --- | --- | --- |
| f68191e | 3,725 | 757 | 12,534 |
| with totals | 4,248 | 4,167 | 12,534 |

The old build fell off a cliff at second 18, and not gradually. That is where 7,168 are open, below which `mayBegin` skipped its count. From then on each beginning walked them all, in the one goroutine that applies the log,
and each refused one did too, and took an entry and a recorded outcome.

## Every such walk

| where | when | now |
| --- | --- | --- |
| `mayBegin` | each beginning, from 7,168 open | counts by key |
| `sumStaging`, `holdings` | each reservation, and each beginning with a size | sums in all, by key and by job |
| `countBranches`, the seal | each new branch, each removal | counts |
| the leader's search for idle leases | twice a second from 256 open, decoding every row | a set in the order of expiry; only the rows that are due are read |
| `Describe` | for each client's and gateway's clock, and each copy or move; it decoded every row, on every voter | three counts in the header, from level 1 |
| the sorted lists of pins | the oldest one's end moved all the others | the same ordered set |

Lists of transactions and of uploads still read them all, as does the inventory after a store's crash. Those are queries, and hold up no entry. Large jobs and waiting commits are walked too, and there are at most 256 of each.

## Options

| option | verdict |
| --- | --- |
| A count for each key, and nothing else | It mends the run above, and leaves five other walks. |
| Shorter lives, or a lower limit | It only moves the cliff, and ends honest jobs. |
| Totals as rows | Every commit would write more, and entries of level 0 would still need the walks. |
| Totals in memory, rebuilt at a start | Chosen. They follow from the leases alone and give the same results, so they need no level. |

`Describe` is the exception, since voters compare its answer at one index of the log, and memory may be past that. So its counts are in the header, which is written with every batch anyway.

The ordered set is sorted runs of at most 128, some eighty lines. A heap cannot find the first pin from a version on, and the set takes no memory while it is empty, as it is in most namespaces.

The leader asks the same `mayBegin` before it proposes a beginning, so a refusal takes no entry, and tells the client to wait a second. The log still decides for those that pass.
The refusal is not recorded, so it settles no earlier attempt that is in doubt, just as a refusal for a queue does not. The changes were measured only together.

## Tests

`TestNoWorkGrowsWithTheTransactionsThatAreOpen` counts the rows that each kind of entry, the expiry and a description touch, beside 10 and beside 12,000. A walk in memory touches no row, so the test takes the abandoned leases out of memory, and such a walk panics.
`TestTheTotalsAreWhatGoingThroughTheLeasesGives` keeps the old walks as its oracle. `TestATransactionThatHasNoPlaceIsRefusedBeforeTheLog` counts entries.
