# 371. Applying an entry before it is committed

## The problem

After the notaries, a commit still waited for the leader's apply (1.3 ms), and then for a follower to hear of the commit, apply it and send its sum (2.3 ms). That is a whole round trip, and neither step needs the notaries' word.

## Options

| design | why, or why not |
| --- | --- |
| Raise Raft's commit index at a majority, and hold only the reply | It was tried for its timing, and is unsound. An entry that was never noted can be overwritten after one old disk, and its rows would be on the disk by then. |
| Send the note beside the append, or after the leader's own sync | The note could name an entry that only a dead leader has, and a power cut would need an operator. |
| Followers send the notes, or the sums go straight to the gateway | Each saves half a round trip, for up to three times the calls. |
| Keep one batch open until its entry is committed | Only one entry could be ahead, and the ten busiest namespaces nearly always have several in flight. An open batch also holds up a snapshot and a stop. |
| Copy each entry's writes out of a batch that is then dropped (chosen) | Nothing stays open, and the tables know nothing of it. The commit is an ordinary batch that redoes those writes. |

Only entries of the term that the rows are in go ahead, so the next index follows just the log that has been applied. Changes of members and notaries, checkpoints, a new leader's first entry and the root's never do.
A rise of the level can, since it is dropped like any other write. If an entry is replaced or fails, the machine is opened anew from the rows, as after a snapshot. A failure stops the replica only once the entry is committed.

What `Applied` tells the node, such as garbage and progress, is taken at each entry's end and kept until its commit. Garbage from an entry that was never committed would else be erased.

## Gain and cost

At a round trip of 3.1 ms, the apply and the check together fell from 6.1 ms to about 1.4. [370](370-the-notaries-path.md) has the runs.

In a profile of `publish.json` at 6,400 commits a second, copying and redoing the writes, the second batch and the extra `Finish` took about 0.65 s of the servers' 41, or 1.6%. A large group that keeps a tally looks up its cold rows twice, which was not measured.

## Wrong guesses

- The model's rule of one term was expected to guard the rows. It does not: a replaced entry drops all that follows it in any case. It guards the sums, which would else be of a log that nobody has.
- The first draft let two appliers have one replica, and the second waited for a lock. On simulated time that never ends. The queue now hands a replica to one at a time.

## How it meets the rest

An entry's rows, result and work do not depend on where a batch ends, so no feature sees a difference. Reads, snapshots, digests and the backup see only committed rows. A full disk is met at the commit, as before.
A leader of level 2 would take an early sum for one of whatever it commits, so nothing goes ahead until the upgrade is finished.
