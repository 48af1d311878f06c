# Bug 09. A paused node and a copy of its folder both voted

**How it showed.** A node was given up for dead, and a copy of its folder started. The copy made commits with the leader. The original woke, and made a second majority
with a voter that lacked them.

**Cause.** Recovery takes the process before it for dead, and nothing made it so. A message named the disk, and not the process.

**Fix** (`consensus/starts.go`). Each start has a number, which every batch of Raft messages carries. A host keeps the latest of each peer, and drops the batches of an earlier one.
To the group an overtaken process is then just what recovery assumes: one that has crashed.

- Whoever helps to end a recovery has heard the new number, in a probe or with the entry that vouches. Newcomers hear it with their snapshot and their promotion, and replicas in recovery with each answer.
- A host whose batches are dropped is told so. It takes a higher number, and all its replicas begin recovery. So an old image needs no right number of its own,
  and a node goes on after a copy has run for a moment.
- The numbers are saved beside `meta` as soon as they change. A batch that brings a new one is held until then, or voters that crashed would forget a recovery that they had helped
  (`TestRecoveryEndsOnlyOnceThoseWhoHelpHaveSavedItsNumber`). A host whose disk hangs still answers, and saves the numbers before it resumes (`TestHostThatHungRemembersTheStartThatItAnswered`).
- At first a save that failed let the batch go, so that a cluster on full disks could restart, and such voters forgot the copy at their next start. Now the numbers are overwritten in place, in turn in
  `meta.starts-0` and `meta.starts-1`, which have 64 KiB each in advance (`TestVoterOnAFullDiskRemembersTheRecoveriesThatItHelps`). If even that fails the batch is dropped
  (`TestVoterThatCannotSaveAStartHelpsItOnlyOnceItCan`), and an I/O error stops the host as one in its log does. The old `meta.starts` is still read.

A group with one voter has nobody to drop anything, so two copies of that voter are two groups until a watcher finds one of them behind.
Whatever fenced the original would have to be asked before each answer, since a lease goes by a clock that a paused machine does not see run (rule 7). In a cluster of one there is nobody to ask.
In a cluster of two, the other node's silence looks the same whether it is dead or talking to the copy, and the group must go on while it is dead (P36). Only a third node changes that, and then the group has three voters.
`TestTwoCopiesOfALoneVoterAreTwoGroups` shows it as an expected failure.

**Tests.** `TestProcessThatWasPausedDoesNotVoteBesideACopyOfItsDisk` (three ways) and `TestNewcomerDoesNotVoteWithAProcessThatACopyHasOvertaken` each elect a leader that lacks commits without the fix.
`TestProcessGoesOnOnceTheCopyThatOvertookItHasStopped` guards the way back.

**Cost.** Ten bytes a batch, a new small file, and a write of it on each peer when a node starts, which its recovery waits for. A copy that is started beside a running node can send that node's replicas through recovery.
A build without numbers is still heard, and is not fenced.

**What the awaited save costs.** A voter whose syncs hang answers no peer that has restarted, until they return or its disk counts as hung, after a minute. In a group of three, that peer's recovery waits as long.

**What the kept room costs.** Two new files, 128 KiB, and three syncs at a start; a save takes one sync where it took two. On a file system that copies on write, or one that was full before the files were made,
a voter hears no restarted peer until it has room. An earlier build does not read the new files, and is told the numbers by its peers.

**Read errors and the record.** A bad sector cannot be overwritten in part, so one in either file failed the host at every start. Such a file is now made anew (`TestABadSectorInTheRecordOfStartsDoesNotFailEveryStart`).
A host that [runs without its log](bug-14-bad-sector.md) wrote an empty record over one that it could not read just then, and now leaves it (`TestAReadErrorThatPassesMakesAHostForgetNoStart`).
It also saved its own number only at a clean stop, so after a crash its peers could take it for an earlier start, and wait for it for good (`TestAHostThatCannotReadItsLogCountsOnAfterACrash`).

**Why a voter that cannot save stays deaf.** It may not even answer probes. If two such voters let a copy recover and then restart, they have forgotten it, and can recover through the original.
The copy with one and the original with the other are then two majorities.
The price ([`no-room-for-starts`](bug-no-room-for-starts.md), against P51) is an expected failure in `TestAGroupThatRestartsWaitsForAVoterThatHasNoRoomToSaveTheStarts`.
