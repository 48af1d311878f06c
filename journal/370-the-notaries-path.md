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

## How it meets the rest

No entry, row or answer changes, so expiry, transactions, repeats, copies, names, quotas, access keys, mirrors and the backup see nothing of it. A recovery's fence is a note like any other.
On a full disk additions use room that the files have already, and if those could not grow, records are written as before. In a mixed cluster no addition is made, and 120cca21 knows read checks and overlapping calls.

## What is left

`slow-notaries-leave-commits-unknown` stays open. A commit still waits for a sync that is under way and its own, at the log and again at the notaries, and four syncs of over 2.5 s outlast its 10 s.
To overlap the syncs of one file would pass the test, whose disk only sleeps, and do little on a disk that is really saturated. Longer time-outs would have to go through the gateway and every client.
