# 132. A beat that follows the load

Its rule for the beat's length is superseded by [380](380-a-beat-only-while-something-is-short.md).

## The problem

Once applying allocated nothing, its profile showed that much of what was left goes by the entry: nine rows on each of three replicas, Raft's messages, a pack on three stores, and that pack's re-coding and erasure.
With a beat of 8 ms and the 200 namespaces of `publish.json`, an entry holds, by arithmetic, 1.7 commits at 15,000 a second and 3.4 at 60,000. A beat of 16 ms makes a quarter to a third fewer entries.

A gateway kept its beat however slow the cluster was. At a median of 55 ms it had seven thin batches under way, each in the queue of the next.

## Options

12 nodes on 16 cores, data in memory, 15,000 commits a second offered, which was more than the cores could hold. One run each, on a busy machine.

| beat | commits a second | a small publish's median, p99 | CPU a commit |
| --- | --- | --- | --- |
| 8 ms | 13,160 | 505, 1,618 ms | 896 µs |
| 16 ms | 13,730 | 83, 635 ms | 836 µs |
| **as long as the quickest recent batch took, from 8 to 24 ms** | 13,980 | 50, 187 ms | 803 µs |

The first two are of one build. The third has seven more minutes of other changes, and the late joining below. An earlier run at 8 ms had a median of 55 ms and 882 µs, so at this edge the delays vary far more than the CPU does.
The gain to believe is 7% for twice the beat.

A fixed 16 ms would add 4 ms to the median and 8 to the tail of a cluster that has CPU to spare. It can still be had, with `--beat`.

## The rule

- It goes by the **quickest** batch of the last four beats, and not by the mean. Otherwise one slow or leaderless namespace would lengthen the beat of all its neighbours.
- It is at most **0.5 ms for each publish under way**. A few jobs that commit in a loop over a slow link would otherwise wait a whole round for company that never comes.
- The count of publishes alone was considered, and set aside. Those that wait for the beat are among them, so at a high rate it would always run to its limit.

## Copies and deletions join late

They have no bytes, and used to wait for the next beat and then for its stores. Now they go with the entries of the batch that has just been stored. That costs no more entries, and takes a round of the stores
off their delay and off the time in which a copy can be overtaken. It was not timed by itself.

## One namespace

One goroutine applies a namespace's entries, so that bounds `hot.json`. It stopped at 29,400 commits a second, with each applier busy for 7 s of 8, at 30 µs a commit. Nearly half of that was in the tables' writes, which have since been rewritten.
`BenchmarkLife/hottest` has that traffic, and now takes 11 to 22 µs a commit, as the machine allows. Finding an entry's rows through a small table of places, where a Go map was, took those look-ups from 10.5% of it to 5.5%.

If a namespace needs more, two things can leave the applier's goroutine: decoding and checking the command (7%), and committing the tables that it never reads, which are the dead files, traces and history (about 20%).
