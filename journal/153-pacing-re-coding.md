# Pacing re-coding

**The problem.** Ten seconds after a workload's preload, all its copies fell due at once. Each node then ran rounds for up to 64 namespaces, with up to 16 swaps each, and four times as many
as usual once it was late. Commits waited for over a second, at any load, and that alone made runs fail.

**The choice.** One pacer for each node, with two ways through it.

- **The rate that keeps pace** is the bytes that wait, divided by 1.1 times `--recode-after`. By Little's law that is the rate of arrival in a steady state, so nothing need be measured.
- **One spare batch.** A rate in proportion to the backlog would never finish it. So one batch at a time may go beside the rate. It then rests for as long as it took, for each 5 ms that its swap spent in the log, up to four times.

No timer changed, and copies count as overdue just as before.

12 nodes on 16 cores, data in memory, `publish.json --load 0.6 --data 0.5`. The builds differ only in the pacer. One run each, with the servers using 11 of the cores.

| | p99 of the run, ms | its worst seconds | overdue at the end |
| --- | --- | --- | --- |
| no pacer | 1,193 | 1,376, 1,286, 917 | 1.1 s |
| pacer | 144 | 209, 182, 166 | 1.2 s |

## A gentler rate gained nothing

The guess was that the rate is still too high while commits are slow. So a second design measured the rate of arrival, and while swaps spent over 10 ms in the log kept to that, plus a tenth of the first rate.
It is the commit "Re-code a backlog more slowly while entries are slow". 32 cores, the full preload of 2.6 GB, 17,700 commits a second for 36 s, three runs in turn:

| | p99 of the run, ms | p99 of each of its first 15 seconds |
| --- | --- | --- |
| one rate | 70.8, 27.3, 27.0 | 25 to 33 |
| gentler | 28.3, 27.1, 27.3 | 25 to 38 |

In the first run the machine waited 40 s for its host's CPUs, against 1 or 2 s in the others, and its seconds are left out. With either design the import does not show: later seconds have 25 to 28 ms too, but for a rare one of up to 44.
So the simpler one stays. The servers used 17 of the 32 cores; nearer to saturation the gentler one may yet win.

## Set aside

- **A fixed number of batches for each node.** Twelve nodes with one each can fill twelve cores, and one is too few for a hot namespace.
- **Beginning before the copies are due.** It would move work out of a benchmark's timed part, and re-code bytes that are about to die.

Compaction and raising are not paced. They have four and two slots on a node. In a run of 90 s at 9,800 commits a second, three seconds in a row had a p99 of 71 to 232 ms, and the cause was not found.
