# 31. Recorded runs: one rule in the place of the ticket

> **Superseded** by [entry 42](42-every-start-is-a-recovery.md), which deleted this fast path.

Entry 23 left four gaps. Two could give a wrong answer, and tests now show both on the code of that time: after commit 5, the namespace said that its head was 3.

- A run voted before most witnesses of its stop had saved its start. An image of that stop then still counted as clean.
- A run from an older image reached only its own group. The newer disk, put back, still had a good ticket.

Two needed an operator after a clean stop of the whole cluster: a wiped disk among three nodes, and a voter that never returned.

The first design, commit 1ad04c5, claimed to close all four, and lost: a review had it give stale answers in three ways. It is described as it was, up to "What a review found".

## The choice

All four come from a run that promises something before anyone who will be asked knows of it. The first two options were considered only on paper.

| option | why not |
| --- | --- |
| Hold every run until a majority of a fixed panel has saved it | A restart after a crash would wait for nodes that its groups do not need: three of seven down would stop it. And an old image knows an old panel, so the panel would need a protocol for changing it. |
| Only the group records the run | A group of three needs both others to record and then one to ask, or the reverse. A voter that never returns is still waited for. |
| The group records a run that goes through probation, the stop's witnesses one that skips it, and a start that would skip it asks both | Built. |

Probation already needs every other voter, or a majority without the replica, so to have those nodes save the run costs one sync and no other node. A proven start asks
voters that make a majority with it, which Raft needs anyway. The two sets always meet. So every start now goes on probation, and the proof only shortens it.

Shards have no group. A store takes none until one of the seven members that joined just before it has saved its run, or the root has its report of a crash. Maps of all ages
agree on those members, and a start asks them all. One answer that shows a strange run, however late, has the store checked. We considered having every start checked,
but `ok-to-stop` would then wait for the roll call after each step of a rolling restart.

## What became of the ticket

It is gone, and so is the start that was held for it. The record of a stop does its work, also when the witnesses have stopped too.

The ticket lived in memory, so no old disk of a holder could bring it back. Most of that is kept: a witness counts only if it has not crashed since it last heard from the node, and
an image that was taken while it ran is a crash. What is given up is a witness that is put back to an image of its own *clean stop*. That cannot be kept if groups are to go on without a voter that never returns,
since a stop of the whole cluster leaves nothing but disks. To do harm it takes the node's own disk put back, the witness's too, every other witness that recorded the run silent
until a majority has answered, a fellow voter that never heard of the run, and the one with the commits away.

## Three nodes

One witness of two is enough to do without a voter that is *lost*: any run that voted was recorded by the one that is left.

It is not enough for one that is *silent*. If it were, B could go on with C, unknown to A. B's stopped image, started beside A while C is cut off, would then see just what it sees after
a clean stop that C did not survive. `runs.pml` finds the loss with `NO_MAJORITY`. So two of three wait for the third, and `status` says why.

The same argument leaves one wiped disk. With B away, A may stop and start again on C's word alone, as it always could. If three nodes are stopped one after another, that is how the second
stops, and if the last is then wiped nobody can say that the two did not go on. We tried to treat a node that had just said goodbye as a witness still. An older test, which stops
two of three and starts one of them again, then waited for ever, and we took that back.

## What was wrong

The model found two mistakes, both in a stop that comes while replicas are still on probation. Such a stop should not cost the proof, or a cluster that is started by halves and stopped again would count as crashed.

- We let it name new witnesses once half of the old had confirmed. But the other half could then excuse a lost voter for the old image. It takes a majority.
- A witness that had crashed, and so did not count, had heard from the node by then, and counted the next time. Such a stop is no longer clean.

Two of our own tests asked for too much at first. They put the right disk back after an old image had left its counter with a watcher, and expected a keeper that had crashed
to go on without a voter that was found unfit. Both are waits that entry 23 describes.

## What a review found

We had claimed that the two sets "always meet", that a witness which has crashed does not count, and that an image of a witness's clean stop could do harm only with five other things gone wrong.
Each was wrong, and each now has a test in `internal/node/forgotten_runs_test.go` in which 1ad04c5 answers with an old head.

- **The sets do not meet once members change.** Two voters record a run, one is replaced, and its successor acquits the image. To count only the disk's own voters is not enough, as a test in
  `internal/consensus` shows: a group can grow to five, have a run recorded by three others, and shrink to the same three again. So an answer now lists the changes in its log since the asker's, and those who agree
  must be a majority of every set. A stored index of the last change would also work when that log has been cut; we considered it only on paper.
- **One clean restart washed a witness clean**, whether it had lost its ledger or was an image of itself running. Being firsthand is now kept with each entry, and comes back only when that node is heard from.
- **Two disks from one backup lost commits.** A backup of a stopped cluster is the most ordinary image there is. We gave the gain back: rule 8 promises to need no operator only as long as the nodes return.
  A stop now notes the run in which each witness and fellow voter saw it, and only that very run can vouch. That is the ticket's rule again, without the hold. After a stop of the whole cluster
  a silent voter is waited for and every store is checked, as in entry 23.

On paper it found three more. A late answer that showed another run left acquitted replicas voting; the node now starts again, on probation. Voters that had crashed, or could not save, counted towards acquittal.
And a replica that ended probation just before the proof came kept its floor, and could wait for a dead holder; the proof now lifts it, unless the log has changed meanwhile.
It also showed that a disk which had hung came back as after a crash, so that its group waited for a voter that was away. The process never died, so replicas that were settled now go on (entry 33).

We had also lowered the witnesses that excuse a lost voter from a majority to half, for the sake of three nodes, and changed a test to fit. It is a majority again, or one of two. Otherwise the excuse asks more than in entry 23:
the witnesses must be firsthand, and so must a majority of the group. The one other difference is a stop that just half of the witnesses saw, which names one fewer.

For that excuse to be wrong, one voter must be lost and two more disks must go back to images of clean stops: the node's own, and that of a node which recorded its later run. Every other node that recorded the run must
be silent, or have gone back too. In a cluster of three that is every disk. `runs.pml` finds it with `WIPED_AND_TWO_IMAGES`, and nothing with one image fewer.

A second review showed one more, with a single image. A run may found a new namespace's replica with no probation, and so with no record. The image of the stop before it made that replica anew,
and did without a wiped voter on the strength of that stop: the head was 1 after commit 3. The excuse now holds only for replicas that were on the disk, as acquittal always did. The model has no founding, and could not have found it.

A unit test then failed once in `make test`, with a start "proven" beside a witness that could not save. Under stress it failed often, and each time the stop had named only the other witness. A stop asked each node once, and its call to one that had
just restarted failed at once, as if that node were away. So the proof was sound, but a rolling restart could lose witnesses for no reason. A stop now tries five times in 200 ms, and the test is unchanged. With 96 copies of the package's tests on eight cores, others
failed too, by stops that went unseen within their second; we reran with 24 copies, which all passed.

**We had then made it wait too much,** and an older test, which nobody had run since, said so: a voter that stays stopped while the logs are cut, and two voters that both restart cleanly while the third is away, all waited for the third.
We changed the system and not that test. The index of the last change of members is now stored, so a cut log says that there was none. And a fellow voter that has restarted counts if its own start is proven. That gives a little back:
two disks that go back are believed if *both* their later runs were hidden from most of their witnesses. In entry 23 one such disk was enough. A review added that the proof must be of the very run that answered first.
The stored index has no new format number, since no data of an earlier build is supported yet.

**That rule went in with no model, and had a hole.** A stop on probation forgot which run had answered first. A fellow voter's old image answers while it is pending, and records the asker. It is then found out, but stays firsthand for the asker,
whom it has heard from. Both stop cleanly, the voter's next run is proven, and it acquits the asker's image, though its own later run was never hidden. It takes two disks that go back, but less than we had said.
Such a stop now bars each node that has answered from a new run and does not stand, until a stop that is settled. `runs.pml` loses a promise without that (`NO_FIRST_RUN_KEPT`), and `stands_test.go` failed before the change.
The largest search grew from 5.5 to 7.4 million states. We also tried a model in which such a voter need not have saved the asker's run, and it held; the code still asks for that, and only a test shows it.

## What is left

- A proven start makes a replica that it had not made before its stop on full probation, since another run may have made it with no record. If another founder is dead by then, the group waits.
- A voter whose disk fails or hangs cannot save a run, and its groups go on without that. It may later forget the run, but only by a crash, after which its word does not count.
- A voter that stays stopped through a change of members, and until its fellows have cut their logs past its own is not acquitted, and does without no lost voter.
- A store's run may be known to one neighbour only, while the root is down. If that disk is lost too, a newer disk that is put back is not checked until the slow roll call of all stores.
- The model has one group, one change of members that all learn of at once, and no shards. The rest rests on argument and on tests.

A review of the last three commits found no wrong answer, and two waits. A voter that the map marks down was not asked again once it had answered "pending", so the root,
which alone could mark it up, never heard its proof. It is asked now (`TestTheRootHearsTheLateProofOfAVoterThatItHasMarkedDown`, which failed three runs of four before). The
other wait stays, and is in the architecture: a fellow that restarts twice while a start is pending.
