# 54. The applying goroutine

**The problem.** One goroutine applies a namespace's log. On two slow cores, at 10,000 commits a second, it was busy for half to all of the time, and its queue made the tail. Of its 4.3 s in 10,
keeping keys sorted took 1.0, finding them in memtables 0.8, Pebble 0.6 to 1.5, allocation 0.8 and decoding 0.35. Most of that is waiting for the processor's cache.

All runs are of `BenchmarkLife`, on two Go processors of a machine with a load average of 130 to 180. The rows of a table ran side by side. None was on the slow machines.

## What changed

1. **Keys are sorted where a cursor goes**, and otherwise by the write-back. A key is appended to a leaf of up to 2,048 ([the design](../docs/design/metadata.md#the-tables)). Insertion fell from 2.8 s to 0.7,
   and the write-back rose from 1.7 to 2.3. Sorting a whole table at its first scan was the other option (on paper only): it would hold a commit for tens of milliseconds, and transactions do scan dead files.
2. **Larger generations, and more of them**, at the cost of Pebble's cache.
3. **An entry reuses its memory for blocks**, and a pack's row takes fewer allocations.
4. **Lookups wait together.** A batch names its keys first (`Reader.Expect`).
5. **A leader decodes an entry as it proposes it.** That saves no CPU, but moves it.

| 50 s of the hot traffic, two runs each | applying, s | an entry's median, µs | all CPU for a commit, µs |
| --- | --- | --- | --- |
| before | 15.8, 16.1 | 132 | 33.9, 34.3 |
| 1 and 2 | 11.5, 11.5 | 83 | 25.6, 25.4 |
| and 3 | 11.2, 11.4 | 82 | 24.4, 24.5 |
| and 4 | 10.8, 10.7 | 77 | 23.8, 23.7 |

Applying includes the warming up, and 1.3 s of decoding, which the benchmark still does in place. In a local cluster the hot leader's goroutine decoded for 0.02 s, and its followers' for 0.08 and 0.17.

## Sizes

| generation, MiB | kept | Pebble's cache, MiB | hot, µs | publish, µs |
| --- | --- | --- | --- | --- |
| 40 | 3 | 320 | 29.7 | 75.2 |
| 48 | 7 | 112 | 25.1 | 61.3 |
| 64 | 4 | 160 | 24.3 | 60.6 |
| **64** | **5** | **128** | 23.8 | 61.3 |
| 80 | 4 | 96 | 22.2 | 54.7 |

80 is the fastest, and was not taken. A restart applies up to two generations again. Two of 64 MiB are about 190,000 commits of the hot traffic, which we put at 6 or 7 s on a slow core, and two of 80 would leave
little of the 10 allowed. One restart after a kill, at a moment that was not chosen, took 2 s of CPU here. The hot replicas of a local cluster, which were stores and gateways too, had 1.1 GiB after 70 s at 6,000 commits a second.

Some of this gain is that rows which live for 20 s now stay in memory. With a longer retention, expiry reads them from Pebble, through a smaller cache than before. That was not measured.

## Wrong guesses, and what is left

- **"The log keeps the bytes that it is given."** Decoded entries were first found by their address. Raft copies each one, so none was found, and the leader decoded everything twice. Only a profile of a running
  cluster showed it. They are now found by checksum, and compared.
- **Collecting 1,000 blocks still misses its ratio of 2**: 4.9 and 10.5 ms (2.14) after the first two changes, and 4.5 and 11.1 (2.49) after all. It was 5.8 and 15.7.
- A copy of 100,000 files once held up a bystander for 266 ms, against a limit of 250, while a load test ran beside it. Side by side afterwards, the old code's worst was 160 ms and the new one's 159,
  and a bystander of nothing at all waited 160 and 87. So the machine may explain it, but a quiet one has yet to say so.
- Allocation is now nearly a quarter of applying, and comes from many places. Each scan for expiry still opens Pebble's files, which was 9% on the local cluster.
