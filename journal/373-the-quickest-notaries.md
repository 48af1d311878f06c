# 373. The quickest notaries

## The problem

On separate machines the notaries' stage had a mean of 5.7 to 6.1 ms and a p99 of 20, where the append, with the same trip and sync, had 4.3 to 4.7 and 15 ([363](363-a-third-of-the-target-with-shorter-waits.md)).
A third or more of the meta nodes lost 30 to 70% of the time that they asked of their hosts, for tens of seconds or for the whole run.

**Whom each stage waits for.** The append needs the leader and the quicker of two followers. The cross-check needs the quicker of those too, and had a mean of 0.1 to 0.3 ms, so nothing is to be had there.
A note needs the third of four notaries *and* the slower follower, or else all four. That alone makes it the longer stage, and the choice of the four made it worse:

- Three were those that had answered the last note first. That is one sample, and a machine that stalls for half its time is prompt in the other half.
- The fourth was the first member of the set that would do, however slow. If that one was starved, the note had no spare at all.

## Options

On simulated time, a set of twelve needs six holders, and a trip with its sync takes 2 to 3.5 ms. A starved node stalls for 45% of the time, in slices of 5 to 20 ms, and the others for 3%.
Each cell is one run of 3,000 commits in a row: the mean and the p99 of a whole commit in ms, and the calls to notaries for each.

| choice | none starved | four notaries | those and a follower |
| --- | --- | --- | --- |
| by the last note | 6.0; 10.1; 4.2 | 7.5; 13.9; 5.0 | 7.9; 14.3; 5.2 |
| **by a mean of each notary's delay** (chosen) | 6.0; 8.7; 4.2 | 6.0; 10.2; 4.2 | 6.3; 13.3; 4.5 |
| the same, with a fifth notary beside a follower that is often late | 6.0; 9.1; 4.2 | 6.0; 8.3; 4.2 | 6.1; 11.5; 5.1 |

The mean also saves calls, since fewer notes are late and go to the whole set. The fifth notary gains 0.2 ms for 15% more calls, on machines where a message costs as much as the server's work on it.
"Call no further notary beside a late voter" removed it. Read checks go to the same notaries as notes.

On 19 real processes that were 2.4 ms apart, at 8,500 commits a second, four stores and a follower were stopped for 40% of the time in slices of 4 to 16 ms. These are means in ms, of three runs in turn. The host withheld time in the first run before the change.

| | before | after |
| --- | --- | --- |
| the notaries' stage, calm | 5.9, 5.0, 5.1 | 5.2, 5.3, 5.1 |
| the same, with stalls | 7.3, 5.8, 5.7 | 5.4, 5.4, 5.1 |
| a fresh read's round, with stalls | 8.5, 6.7, 6.5 | 6.1, 5.9, 5.8 |

A second's p99 of publishes was 47 to 62 ms with stalls, before and after, but for that first run. It has not been measured on separate machines here.

## CPU and syncs: not met

`publish.json` in memory does not hold 40,000 commits a second, and a commit has not come down to 0.85 of 120cca21's syncs. Nothing here changed either: 1,101 to 1,156 µs and 0.48 to 0.51 syncs a commit in those runs, against 1,102 to 1,282 and 0.46 to 0.51.

- **The meta nodes' profile is flat.** On separate machines, applying takes 35%, the loop 17%, reading links 9%, the log's writer 7% and the notary 4%. Within the loop, a quarter is sending, and counting promises is 1% of the whole.
- **A round costs eleven syncs**: three logs, and two files at each of four notaries. By that count the notaries make about half of the cluster's.
- **One sync for a note** would save four of the eleven: write both files, and sync them by turns. The last addition is then in one file only, so a loss of power *and* harm to that file would take a confirmed note back in silence.
  Today that takes harm to both. It narrows a promise for speed, and was not built.
- **Announcing a commit with the next append**, and not by itself, would save about 2% of the cluster's messages by estimate. It would put the followers' apply in front of each fresh read's cross-check. Not built.
