# 386. A thread for each chunk, and the targets that are still missed

## The problem

A Zarr store of 1,024 chunks into a transaction is bound by Python's CPU ([382](382-batching-writes-to-transactions.md)). Each chunk's write started a thread to renew the transaction, in case it took long.
That thread first sleeps for a quarter of a second, so it never did anything. The profile gave it a tenth of the time. But with it taken out the store took 2.1 to 2.5 s where it had taken 2.8 to 3.5,
probably since a start also hands the interpreter's lock round several times.

## The options

| option | |
| --- | --- |
| Small writes keep nothing alive | One that is tried again and again at a silent gateway could outlast a short transaction. |
| They rely on the `with` block of their own process | Dask's workers have none. |
| **One thread starts the others after that quarter of a second, if they are still wanted** | Chosen. Each renewal comes when it did before. |

## What it gained

Four nodes in memory and the client shared five cores of a crowded machine. Three rounds in turn, each with three stores. Each figure is a round's median of the client's CPU, in seconds.

| the library of | | | |
| --- | --- | --- | --- |
| 120cca21 | 4.6 | 3.6 | 5.1 |
| the commit before | 4.7 | 3.7 | 4.9 |
| this | 3.6 | 3.3 | 3.3 |

That is about 0.75, and the target is 0.5. The times by the clock were too uneven to show anything: 2.8 to 8.1 s with this, and 3.0 to 8.9 with 120cca21's. In an earlier pair of rounds the CPU was 2.3 for 3.0, and 3.6 for 4.6.
Zarr alone needs 0.8 s. The rest is spread thinly, so only several chunks in one request would halve it, as journal 382 says.

## Still missed, and not worked on

The figures are those of [380](380-a-beat-only-while-something-is-short.md), and were not measured again here. [387](387-where-the-bytes-and-syncs-go.md) has later ones.

| target | now | what stands in the way |
| --- | --- | --- |
| 0.8 of 120cca21's bytes and 0.85 of its syncs, on a disk | 1.2 of its bytes | A longer beat could at most return to its 33 KB, at the price of the delay that binds the main job. To get to 26 KB, the copies and their re-coding must shrink, or the redo log. |
| 2.5 times its puts of 4 KiB by four clients | 2.2 | They have no beat, so what is left is probably three syncs in a row: the stores', the log's and the notaries'. |
| 40,000 commits a second in memory | 35,000 to 36,000 | CPU, with a flat profile. |
