# 23. Old disks: a counter to find them, and a ticket to prove a clean stop

> **Superseded** in part by [entry 42](42-every-start-is-a-recovery.md), which deleted the ticket. The counter stands.

A node that starts from a backup has forgotten votes and shards that others still count on, and looks perfectly sound to itself. Probation
(entry 22) makes that safe for votes, at a price: with one voter away, a restart of another makes the group wait. So there are two questions. Is this
disk old, so that it should be replaced? And when may a start skip probation?

## The counter

A plain number would not do. An old image that is cut off from the one watcher that knows can count its way past that watcher's record. So a mark is a count
and the random ID of the run that made it, and the node keeps the last mark of each of its last 64 runs. A watcher shows the mark that it has, the node
looks for it in its own past, and only then may the watcher replace it. A node tells no mark before it is synced, so a sound disk has every mark that anyone can
show. It tells none before it has asked, so a start from an old image that is found out leaves nothing that would count against the right disk.
If the file with the counter is lost, the node begins a new lineage, which is compared with nothing.

The counter follows the syncs of the roles' files. Seven nodes raised theirs 23 and 16 times in all in the first two periods of ten seconds after a single commit,
and then 0, 0, 0, 0, 6 and 0 times. We did not trace the six.

The counter is no proof. We switched probation and the ticket off, and put old replicas under the newest counter, which is how an image under a second old looks.
The old replica and a stale one elected a leader. After commit 97 a read gave the content of commit 47, and after commit 120 that of 60. Whole images were still
found out in time in that run, but by a race. `test/healing/disks_test.go` has all five cases.

## The ticket

All but the last of these were considered on paper only.

| proof of a clean stop | why not |
| --- | --- |
| A flag on the disk | An image of the stopped disk has it too. |
| An entry in the root, used up at the start | A node must restart while the root is down. |
| The exact counter, on the watchers' disks | A run from the image that reaches no watcher goes on by probation, and writes. The same image, restored later, is then vouched for. And a watcher's disk may be old too. |
| A ticket that expires | A clock would decide safety. |
| A ticket in the memory of some nodes, void once shown | Built. |

The start is held until no later one could gather a majority of the holders. Any two majorities share a holder, and it vouches for one run only, so
a proven start is the first to have written since that stop. Three things were added while building it:

- A holder binds the ticket to the first run that shows it, and does not erase it. Else a lost answer would cost the proof.
- The ticket is handed out before the roles close, while there are links. It counts only once it is on the disk, which is after.
- Each role's folder gets a copy, since a folder may be a volume that is restored by itself.

Watchers alone can be as few as two, so others make the holders up to seven, and any three may be away. A stopping node takes no tickets, and a ticket that
under half have taken is thrown away. So a whole cluster stops with none, and starts by probation.

On seven nodes on one busy machine:

| what | three or four runs |
| --- | --- |
| a clean stop of one node | 28, 44 and 742 ms |
| its next start, held until proven | 21, 29 and 561 ms |
| from the start of an old image to its new incarnation | 0.11, 0.35 and 2.08 s |
| a clean stop of all seven, and from their start to the next commit | 24 to 39 ms; 0.60 to 0.76 s |
| from their start to the next commit, after `kill -9` | 0.56 to 1.27 s |

## What was not foreseen

Kill a whole cluster and wipe one of the root's voters. The root waits for that voter, and only the root can record that it was replaced. We thought that an empty disk
should never need an operator. So any replica whose watchers had found nothing excused a voter that was replaced or lost, and the root also one at whose address a blank disk
asked for its name.

That was wrong, and against rule 8. A review stopped one of three nodes, took an image of the second, and committed up to version 7. It then started the first with its volume
unmounted, the second from the image, and the third. The only watcher left had been away, and the namespace served version 2. Had the volume been mounted again, its replicas, the only
copy, would have been deleted as those of a replaced disk. Such a folder is now kept.

No check on one node tells this from a harmless wipe, so after a crash only `node rm` excuses such a voter. It had to learn to do so for a node that is running again, on a new or
rebuilt disk, and to leave it running. The automatic excuse remains after a clean stop, where the counter is exact. Tickets cannot say that a whole cluster stopped cleanly, so
the stop leaves a record that names up to seven witnesses. The next start removes it, and tells each of them of itself. A majority must know of no later run, and one that was wiped counts
against it. Watchers alone would not do: a node may have two, and one wipe would then take the majority. In a cluster of three it does, and rightly, since the review's
sequence with an image of a clean stop looks just like one wiped disk.

One older test killed two nodes and then crashed a third. When all three were voters of the root it hung, in just the wait that rule 8 names. It now brings
the first two back as well.

## What a review found

Twice we had used a new incarnation as the easy way out, and both times it threw away what was sound.

- A store that had lost its `segments` folder made the whole node unfit, and the root admitted it while another voter was down, since down is not lost. That voter
  was dead, and the group was left with one of three for good. Such a store now keeps its incarnation and reports a crash, and the root counts only voters that are up.
  So a blank disk may wait longer than before. One older test had relied on the admission, and now expects the wait.
- A start whose holders were written off became a new incarnation if its groups could spare it. Nobody asked the packs, which are shortest of shards just then. It now stays held.

The ticket also outlived a run from an earlier image, which has no ticket to show and so is not held. The right disk was then proven, though that run may have voted.
A holder now drops the ticket when any other run calls. Such a run used to call only its watchers, who can be a minority of the holders, so every start now calls
those that it would choose as holders. A run that reaches fewer than half of them still goes unnoticed.

## What is left

Entry 31 has since replaced the ticket, and deals with the first and the third of these.

- A run that ends before most witnesses have saved its start, normally a fraction of a second, is unknown to them. If it voted, an image of the stop before it still counts as clean.
- A clean stop of the whole cluster leaves no tickets, so every store is checked afterwards, and a voter that does not return is waited for.
- A node whose holders are mostly away stays held, and takes no shards, until they return, are removed or are written off.
- A copy made file by file while the node stops could hold the ticket and lack the last writes. Nothing here would notice.
- The operator's word lives in memory. If the root's nodes restart before they have recorded it, `node rm` must be run again.
