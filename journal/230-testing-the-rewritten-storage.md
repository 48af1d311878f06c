# 230. Testing the rewritten storage, backup and quotas

The tables, the rows of history and packs, the stores' index, backup and quotas were all new since the release f68191e. They were read line by line by a tester who wrote none of them, and then run under faults.

## What was found

| fault | how it showed | cause | fix |
| --- | --- | --- | --- |
| Old replicas acknowledged a commit 12 s after the recovery, and it was lost. | Seed 3000024026 at 52f9eabc, one of 30. | All three were cut off together, so they needed no notary. As the cut healed, a fenced store gave them the fourth receipt. Before there was a backup, one voter always was among the fenced. | A store refuses a lease of an ended era. A gateway drops such a lease, or its writes would fail until that grew stale. |
| While a backup stalled, `Settle` said `unknown` of every commit. So did a client that waits for a large one, since it asks in that way. | Reading, then a test. | `Settle` might tell of a snapshot, so all its answers waited for the last change of snapshots to be backed up. | A snapshot's outcome is marked, and only that waits. |
| A keeper with a bad sector in a file of entries counted as current, and no recovery could use it. | Reading, then a test. | The leader sent the entries again, but only a base removes a file, and a recovery refuses a backup with an unreadable one. | The keeper says so, and gets a base. |
| `varve lost` could leave out a snapshot's file. | Reading, then a test. | Its pages took the dead files before the history, and expiry moves a pinned file from the second to the first. | The pages follow the files. |

The first fix only adds a refusal by a store, so no model has changed. Three old replicas that are cut off together still acknowledge what needs no other store: [no design prevents that](../docs/guarantees.md#where-the-promises-end).

## What held

On twelve processes, with 16 MiB for the tables, so that rows were evicted all the time:

- The release wrote 65,000 files, and was killed at 800 commits a second. This build went on under the same load, through four kills of one node and one of all. No answer was wrong, every snapshot listed and verified as before, and no digest differed.
- One of those namespaces then lost all its replicas three times, under load: wiped, beside a rotten backup; paused, and resumed after the recovery; and with every node killed during the recovery. Every snapshot came back, no file was lost, and the audits were clean.
  The generator, which knows of no recovery, counted 77 wrong answers. They were not matched with the commits that were reported lost; the simulation does that.
- Blocks of 8 MiB were overwritten six times a second while eight stores were killed, with over 100 files in their temporary folders. Every read was right.

`TestWhatTheLastReleaseStoredStaysRight…` keeps a small form of the first two, and checks every retained version against a model.
Power cuts were tried only in the simulation, and an upgrade on a full disk not at all.

## Two reports

**A stream that outgrew the cap was once told `overloaded`.** The message was not kept, and 14 runs on one crowded core did not show it. Making a store lose one piece's packs gives just that answer, at 20 MiB of 30.
They are written again, and both copies are staged. A store that is 100 ms late now has the same effect. The answer is true, since another try might fit. So the test now judges only a stream that was not written again, and another has this case.

**A repeated write can be `full`.** That breaks no promise: the error is not `settled`, so it speaks of its own attempt alone. `varve put --key` answers rightly. It is among [the known issues](../README.md#known-issues).

## A wrong guess

A leader gives an entry's buffer back when its proposal times out, while a stalled disk has yet to write the entry. That looked like a way to log other bytes under a good checksum. But Raft's library copies them.
Its authors want to drop that copy, so `TestALeaderWhoseDiskHasStalled…` stays. It fails if the bytes are shared.
