# 303. The lag was not the dead stores

## The problem

After the faults on 400 stores, `status` showed upkeep up to nine minutes behind while stores were dead, and 41 s once they were removed ([entry 266](266-the-target.md#the-faults)). We took the stores for the cause. The records say otherwise.

- With three stores dead and under full load, it was 2 to 19 s. It began to rise by a second each second at 22:31:55, about four seconds after the last commits. That is when a namespace counts as quiet.
- All ten nodes that had led their namespaces since then showed the same lag, to within 0.7 s. Two of them had never repaired a shard.
- Their profiles have no duty but compaction, with its movers waiting in `throttle.begin`. Five that we looked at moved 3 to 6 MB/s each, with or without repair beside it.

So it was the tight packing of quiet namespaces, which is overdue from its first round to its last. Why the figure fell later is not in the records. A change of leader begins it anew.

## Why it was so slow

The throttle takes a swap for a sign of load if it spends over 5 ms in the log, and twice as long as the quickest ever did. It then lets one batch of 1 MiB through at a time, with rests of up to four times its length.
But a full swap of cold rows is that slow by itself. So an idle node gave way to nobody. By the profiles, surveys and swaps would allow roughly ten times the rate.

The checker's namespaces share those slots and that throttle, which is probably why its wait for garbage used up its five minutes.

## Options

- **Leave this packing out of the figure.** The work would be as late, and `holds` would be easier to reach. No.
- **Let the quickest swap be forgotten.** Lasting load would then come to seem usual.
- **Ask whether there are commits to give way to.** While no replica on the node has applied one for 4 s, four batches may be on their way, with no rests. The next look, within 200 ms, ends that. This was built.

## What it gained

Twelve processes on two crowded cores packed 330 MB of files of 4 KiB, of which an eighth had been deleted. No store was dead, and the figure rose as it had on 400. These are single runs.

| | before | now |
| --- | --- | --- |
| warm rows, and swaps all alike | 4 s | 4 s |
| `--table-memory 4MiB`, after two small swaps | 12 s | 8 s |

The first row was our first attempt, in which the throttle never closes. The second is probably bound by the two cores now. On simulated time, with swaps of 20 ms after some of 1 ms, at least 150 batches begin in a second, where at most 15 did.

After a long load the figure will still show minutes, since there is that much to pack.
