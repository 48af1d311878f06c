# Bug 09. A paused node and a copy of its folder both voted

**How it showed.** A node was given up for dead, and a copy of its folder started. The copy made commits with the leader. The original woke, and made a second majority
with a voter that lacked them.

**Cause.** Recovery takes the process before it for dead, and nothing made it so. A message named the disk, and not the process.

**Fix** (`consensus/starts.go`). Each start has a number, which every batch of Raft messages carries. A host keeps the latest of each peer, and drops the batches of an earlier one.
To the group an overtaken process is then just what recovery assumes: one that has crashed.

- Whoever helps to end a recovery has heard the new number, in a probe or with the entry that vouches. Newcomers hear it with their snapshot and their promotion, and replicas in recovery with each answer.
- A host whose batches are dropped is told so. It takes a higher number, and all its replicas begin recovery. So an old image needs no right number of its own,
  and a node goes on after a copy has run for a moment.
- The numbers are saved in `meta.starts` as soon as they change. A batch that brings a new one is held until then, or voters that crashed would forget a recovery that they had helped
  (`TestRecoveryEndsOnlyOnceThoseWhoHelpHaveSavedItsNumber`). A host whose disk hangs still answers, and saves the numbers before it resumes (`TestHostThatHungRemembersTheStartThatItAnswered`).
- A save that fails lets the batch go, or a cluster whose disks are full could never restart to make room. To be fooled, all the voters that knew of the copy must have such disks, restart, and then be reached by
  the original alone. `TestVoterOnAFullDiskHelpsARecoveryThatItCannotRemember` shows the forgetting as an expected failure.

A group with one voter has nobody to drop anything, so two copies of that voter are two groups until a watcher finds one of them behind.
Only a second voter could change that. `TestTwoCopiesOfALoneVoterAreTwoGroups` shows it as an expected failure.

**Tests.** `TestProcessThatWasPausedDoesNotVoteBesideACopyOfItsDisk` (three ways) and `TestNewcomerDoesNotVoteWithAProcessThatACopyHasOvertaken` each elect a leader that lacks commits without the fix.
`TestProcessGoesOnOnceTheCopyThatOvertookItHasStopped` guards the way back.

**Cost.** Ten bytes a batch, a new small file, and a write of it on each peer when a node starts, which its recovery waits for. A copy that is started beside a running node can send that node's replicas through recovery.
A build without numbers is still heard, and is not fenced.

**What the awaited save costs.** A voter whose syncs hang answers no peer that has restarted, until they return or its disk counts as hung, after a minute. In a group of three, that peer's recovery waits as long.
