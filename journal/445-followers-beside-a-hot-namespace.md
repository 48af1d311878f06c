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

## The mirror

On the same machine it followed 10,100 commits a second for 45 s with a lag of at most 8 s, which did not grow, and was level a second after the load. Its promotion then
found no difference. Nothing in it was changed for that, so 441's 26 s were probably for want of cores. The source had a p99 of 2.3 s in that run, and of 71 ms in a shorter one.

## Recoveries

On real processes, a watcher and a mirror go on through the loss of their source's majority, and both stop and say so if it is recovered to before them. Neither needed a fix.
