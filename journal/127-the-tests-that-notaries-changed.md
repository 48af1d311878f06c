# 127. The tests that notaries changed

## The problem

[Notaries](../docs/design/metadata.md#notaries) have a price: a group that lacks a voter and most of its notaries stops, although it has a majority.
Some fault tests then failed, and their clusters were changed. That hides what the system now does under the first workload, so each was put back and run.

| test | what had been changed | the first workload now |
| --- | --- | --- |
| `NodesAreMarkedDownEvenIfMostWatchersDie…` | Five of ten nodes became gateways only. | Fails after 30 s. Three of the root's five voters are left, and none of its notaries. |
| `LostNamesTheFilesOfSilentStores…` | Three spare nodes were added. | Fails after 30 s. Two of three voters are left, and no other meta node or store. |
| `AfterAPowerCutEveryGroupGoesOn…` | Zones `abca` became `abcd`. | Goes on without the voter in a, and waits for the one in b. |
| `TwoImagesFromTheSameBackup…LoseNoCommit` | Zones `abca` became `abcabc`. | Loses nothing, whichever zone has the keeper. |
| `crashBesideADeadVoter` in `test/promises` | The restart was moved to the fault's end, to reach a floor of refusals. | Is back, and every group must go on. The late restart is a fault of its own. |

Each first workload is a test again, beside the changed one.

## Could the first two go on?

- **Other notaries.** In both, only a bare majority of the voters is alive. A rule that lets those decide leaves the decision on no other disk, so a restart could not pass over as many voters.
  A root of five that is its own notaries does go on. But it waits after a power cut from which two voters do not return, and bears one old disk less. That is the likelier fault.
- **`lost` from any replica**, as `status` counts. A replica may lack the last commits, and nothing that is alive can tell. The list would end with success and leave files out, and the operator uploads again what it lists.
  Format 4.10 refused it without a majority too. It stays a fresh read.

So the tests assert the new promise: `unavailable` within 30 s, the cause in `status`, a snapshot that still lists, and every commit there when the nodes return.

## What that found

- **An idle group that had stopped was not named.** Only a replica with a note out reported a wait. Under the second workload `status` said `GROUP_DEGRADED`, with the remedy "Nothing", for 30 s.
  It now tells the nodes who is away, and each compares that with its groups' voters and notaries. To wake every group instead would make each `status` in an outage cost an election for each namespace.
- **A group that had not stopped was named.** A replica in recovery published whoever had not answered yet, from its first probe on, and `status` asks as soon as any node is down.
  With n1 dead and one restart it said "(root) for n1 and n4 and n5", and advised `node rm` for all three. Two of them were alive.
  A wait is now early until a voter has been silent for 2 s, or 8 s where the notaries may still answer, and `status` leaves those out. `node rm` and the admission of a new disk still see them at once.
- **`ok-to-stop` counted a notary that cannot write.** A flag for "the last save failed" would not do, since a sound group never has one save. Each notary now saves its file for the question.
  Such a notary is still not replaced: that needs a mark in the map.
- **Any wait for a destroyed node excused a random run's floors**, and the early waits were among them. Now it takes a second lost disk, or a cluster of four nodes at most. Any other wait is counted as unexplained.
  This is still wider than the rule in a large cluster, where one more lost disk is not enough to stop a group.

## A wrong guess

Four nodes in three zones were expected to lose a commit to two images from one backup, as four in four zones do. They cannot under that workload.
After the full stop they go on only without the voter in zone a. The keeper is then b or c, which is a notary too, and is waited for.
