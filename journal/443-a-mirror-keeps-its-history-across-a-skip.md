# 443. A mirror keeps its history across a skip

**The problem.** A skip past versions that the source has let expire moves the mirror's oldest version. So the program had to judge whether the mirror's
retention would have let its history go. It [judged wrongly three times](bug-skip-trusts-a-raised-retention.md), and where it judged rightly
[it stopped](bug-expiry-stops-a-mirror.md). One fact, what a retention covers, had two owners.

| option | why, or why not |
| --- | --- |
| Mend the judgement again. | It cannot know when the mirror's head was replaced, and still stops a mirror that keeps all. |
| A gap within the retained run. | Logs, the feed, watches and expiry would all have to learn of files that were born in a gap. |
| **Keep each version as thinning keeps one.** | Those rows already age by the present settings, by count and by time, and stay for ever without a limit. No state machine changes, and `model/thinning.pml` covers them. |

[441](441-a-mirror-that-follows.md) missed this, since it took such rows to stand only for hours. The program still leaves out versions that are surely past
their time, or a hot mirror would pin millions only to drop them. To err there by keeping is harmless.

**Dates.** A kept version stands until the next one's time. The mirror's last stands until a minute before the mirror was last level, and later dates name nothing.

**A recovery of the mirror** between the keeping and the skip would lose the first and take the second. So the skip's transaction is begun first, and a recovery ends it.

**Cost.** Two small rows for each version, and two members of the sets of pins in each replica's memory. So a million is the bound, beyond which the program stops
as before. Their age counts from the skip, so they stay longer than they would have, and never shorter.

In one run on a single node in memory, on a busy machine, a skip that kept 100,000 versions took 2.9 s and 5 MiB. One of them then read in 1 ms, their log took 1.1 s,
and a shorter retention let them all go in 1.5 s.
