# 445. Watchers and a mirror beside a hot namespace

**The problem.** [440](440-watching.md) and [441](441-a-mirror-that-follows.md) each had one run and no control, and neither had met a recovery of its source.

`scripts/followers.sh` now runs `hot.json` alone, beside 5,000 watchers, and beside a mirror 80 ms away. Ten watchers follow the whole namespace, and the rest share its 910
folders, all of which are written. So each commit goes to about 15 watchers. That is far harder than 440's run, in which nine of ten folders were quiet.

## Watchers

The libraries sent a watch to the namespace's own gateways, as they do all small work. Each poll then woke thousands of watchers on the few gateways that the commits need.
A watch now keeps to a gateway that it has drawn by chance. The price is that every gateway polls, so the leader answers four times as many such queries.

These runs had 24 cores of a machine that other work kept full, for 12 to 15 s each, with a tenth of the data.

| watchers | the commits' p99, ms | a version's way to a watcher at p99, ms |
| --- | --- | --- |
| none | 43, 36 | |
| at the namespace's own gateways | 697, 3,174, 5,366 | 270, 693, 486 |
| **spread** | 118, 64 | 166, 100 |

Then both builds ran in turn on 32 cores that had no other work, though their host at times withheld some. Each run had its own control.

| watchers | cores withheld | p99 alone, ms | p99 beside them | a version's way at p99 |
| --- | --- | --- | --- | --- |
| at the namespace's own gateways | 9 | no result within 75 s | | |
| | 6 | 15 | 79 | 282 |
| | 0 | 7.7 | 15 | 63 |
| **spread** | 8 | 21 | 50.5, which just misses | 124 |
| | 5 | 13 | 39 | 101 |
| | 0 | 7.3 | 13 | 61 |

So with cores to spare either way holds, and spreading is what keeps it from failing without them. On the quiet host the watchers cost the servers 95 s of CPU beside the load's 140, for 2.4 million versions and their connections.

## The mirror

On the busy machine it followed 10,400 commits a second for 100 s. Its lag was 2 to 3 s, and 5 at most, and the load held, with a p99 of 39 ms. It was level a second after the
load, and its promotion then found no difference. Nothing in it was changed for that, so 441's 26 s were probably for want of cores.

Two shorter runs were worse: a lag of at most 8 and 18 s, beside a source whose p99 was 2.3 s and 71 ms. The machine's load was over 300 in all three, and no control tells how much of that was the mirror's doing.

## Recoveries

On real processes, a watcher and a mirror go on through the loss of their source's majority, and both stop and say so if it is recovered to before them. Neither needed a fix.
