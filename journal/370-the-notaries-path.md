# 370. The notaries' path

## The problem

At a third of the target on separate machines, a commit waited 5.8 ms for its notaries, with a p99 of 18, where a round trip and a sync take 2.4. That stage grew first under load ([359](359-where-the-time-goes.md)).
A fresh read waited 8.4 ms, for the voters and then for the notaries. Four things were behind it:

- A notary wrote *all* its notes to one file, and then to the other. Beside 10,000 idle namespaces a note wrote 560 KB.
- A replica had one note out, and a node one call to each notary, so an entry waited for the round before its own.
- A note went to just enough notaries, and so waited for the slowest. The rest were asked at the next tick, up to 50 ms later. That tick also asked all twelve for any note that happened to be out.
- A read's note could leave only once the echoes were in.

## The files

| design | why, or why not |
| --- | --- |
| One file with two copies of each addition, and one sync | It halves the syncs. But a file that is missing or emptied would then cost all the notes, where today it costs none. Not built. |
| Two slots in each file, each with all that has changed since the last whole record | No log to replay, but it pays for every namespace that has been active lately. Not built. |
| Additions after the record, in both files at once (chosen) | The files keep their names and their first record, so below level 3 they are just what 120cca21 reads. |

**Torn writes.** The old design wrote one file at a time, so that a loss of power could tear only one. Now both are written at once. That is safe only because an addition begins on a page of its own:
to tear both copies harms nothing that was confirmed. Whole records are still written in turn, once in about 127 additions, or more seldom if they are large.

**Damage.** Harm to one file costs nothing, as before. An addition that neither file has is a loss if a later one exists. The last has no later one, so a notary that has been quiet for 0.1 s, or stops, writes a seal after it.
One case is new: if the notary crashes, and *both* copies of its very last addition are then harmed, that looks like a write that was never confirmed. It is then an old disk, of which a set bears two.

**A wrong first draft** set the flag for lost notes and kept the notes that still read. But a notary says "cannot tell" only of groups that it has no position for, so a stale position would have passed for a renewed one.
It now gives up all positions, and a later record hides the other file's older one.

`BenchmarkANoteBesideIdleGroups`, one run on a busy machine's ext4:

| idle namespaces | before: ms; bytes | now |
| --- | --- | --- |
| 200 | 2.0; 11,450 | 0.38; 8,216 |
| 10,000 | 14.7; 560,250 | 0.37; 8,560 |

## The calls

Up to four notes of a replica and three calls to a notary may be out. **A commit need not wait for the slowest notary**: it asks one more than it needs, counting the voters that keep up, and passes over those that have failed or are silent.
If it is late all the same, the rest are asked after 10 to 20 ms. One note a second goes to all, to find who is quickest.

A fresh read sends a read check together with its request for echoes. The model had to show two new rules: the check is sent after the read came, and counts only with echoes of the very starts that it named.
A check that is slow is followed by a note, so a group that lacks holders still says whom it waits for.

## The leader's beat

It uses the gateway's rule (`base/beat`), with the leader's own rate, strain, and the time by which its quickest commits exceed their best. So a leader with under 1,000 requests a second and idle cores waits for nothing.

## What each change gains

`publish.json` at load 1, on 3 meta nodes, 4 gateways and 12 stores of one 32-core machine, with a round trip of 3.1 ms and the data in memory. Each row takes one change away, in **one run of 8 s**.
Runs that should be alike differ by 4 ms in the median, so only the stages' means say much. Times are in ms.

| | publish: p50; p99 | fresh read: p50 | leader's queue | notaries | apply and check | a read's round | µs of CPU a commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all changes | 32.9; 70 | 24.3 | 2.7 | 5.8 | 2.0 | 6.7 | 1,168 |
| the same, with the beat blind to the rate | 29.0; 47 | 21.4 | 2.1 | 4.9 | 1.4 | 5.5 | 1,031 |
| the same, with twice the weight on it | 28.5; 44 | 21.2 | 2.1 | 4.8 | 1.3 | 5.4 | 987 |
| the leader's beat always at its full length | 30.2; 56 | 22.3 | 2.4 | 5.1 | 1.5 | 5.8 | 1,062 |
| no overlap of notes and calls | 32.2; 49 | 22.3 | 2.4 | **7.9** | 1.3 | 6.2 | 1,016 |
| no read check | 28.3; 46 | **25.6** | 2.0 | 4.8 | 1.4 | **10.0** | 1,029 |
| no [applying ahead](371-applying-ahead.md) | **34.5**; 57 | 22.0 | 2.4 | 5.0 | **6.1** | 5.5 | 1,035 |
| all changes, on the disk | 38.2; 67 | 24.8 | 2.6 | 7.2 | 1.8 | 6.6 | 1,201 |
| no additions, on the disk | 36.1; 62 | 23.4 | 2.5 | 7.5 | 1.7 | 6.2 | 1,154 |

So the overlap gains 3 ms, the read check 4.5, and applying ahead 4.7. **Additions gain next to nothing with 200 namespaces**, and are for the thousands. The leader's beat gains nothing at this load, where strain or the queue
seems to keep it at its full length. A run with no beat at all was not made on a quiet machine, and the spare notary was not measured by itself.

All of it, with the gateway's changes, against 120cca21 in turn. These are three runs of 30 s each, in their order, and no answer was wrong. The host withheld much time in the first pair.

| | 120cca21 | now | ratio of the medians |
| --- | --- | --- | --- |
| load 1: publish, p50 | 79.6, 55.6, 52.9 | 34.6, 31.9, 32.6 | 0.59 |
| its p99 | 1,348, 117, 97 | 150, 55, 77 | 0.66 |
| copy, p50 | 2,482, 309, 119 | 47.9, 43.7, 44.7 | 0.14 |
| its p99 | 7,664, 4,678, 658 | 799, 78, 123 | 0.03 |
| fresh read, p50 | 56.1, 44.8, 42.4 | 25.4, 23.3, 24.3 | 0.54 |
| read of a snapshot, p50 | 55.4, 44.3, 41.4 | 13.4, 12.2, 12.8 | 0.29 |
| µs of CPU a commit | 936, 806, 799 | 1,043, 1,087, 1,025 | **1.29** |
| load 0.05: publish, p50 | 28.7, 27.4, 27.5 | 18.2, 18.1, 17.7 | 0.66 |
| read of a snapshot, p50 | 20.7, 19.7, 20.3 | 10.8, 10.7, 10.5 | 0.53 |
| µs of CPU a commit | 4,012, 3,471, 3,782 | 5,164, 5,229, 4,934 | **1.37** |

The old build was slower here than when it was first measured, at 40 to 46 ms, and its copies fell behind. That flatters the ratios at load 1, where no run of either build held.

## How it meets the rest

No entry, row or answer changes, so expiry, transactions, repeats, copies, names, quotas, access keys, mirrors and the backup see nothing of it. A recovery's fence is a note like any other.
On a full disk additions use room that the files have already, and if those could not grow, records are written as before. In a mixed cluster no addition is made, and 120cca21 knows read checks and overlapping calls.

## What is left

On separate machines the notaries' stage did not get shorter: 6.1 ms, in a run whose round trip was 3.4 ms where it had been 1.9. Messages and syncs a commit rose by over a third, since a leader has more turns, and each calls four notaries.
One sync for both copies, or a read check that rides on a note's call, would be the next things to try.

[373](373-the-quickest-notaries.md) has since changed the choice of notaries. `slow-notaries-leave-commits-unknown` stayed open, and was [fixed later](bug-slow-notaries-leave-commits-unknown.md). A commit still waits for a sync that is under way and its own, at the log and again at the notaries, and four syncs of over 2.5 s outlast its 10 s.
To overlap the syncs of one file would pass the test, whose disk only sleeps, and do little on a disk that is really saturated. Longer time-outs would have to go through the gateway and every client.
