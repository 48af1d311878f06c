# 306. Old groups that still run, a mirror that is finished twice, and limited keys

**The question.** Entries 180, 230 and 280 had tried recoveries beside *paused* replicas on real processes, and beside running ones only in the simulation. Nobody had finished a mirror twice, or tried odd refs with limited keys.
These trials ran at 7eb2d903 on twelve processes, with cuts by `nft`, and a writer and a fresh reader at every gateway, on both sides of each cut.

## Recovery beside an old group

Each run recovered twice, and the cut ended 12 s after each recovery.

| cut off, and running | the old side afterwards | in the end |
| --- | --- | --- |
| two voters of three | acknowledged nothing, and answered no fresh read | None of 1,646 commits was lost, as the reports said. |
| all three | went on committing and reading, until 0.3 s after the cut | Those commits are lost. The snapshot's removal there stayed `unknown`. Every file that was kept reads, and the audit is clean. |
| all three, and a keeper of the backup, with two copies of each block | the same, and it could collect garbage too | The recovery was refused without `--force`. With it, 45 files that it had kept were gone. `status` said `PACKS_LOST`. |

No number was given twice, and no refused write applied. The last two rows are outside the faults that count, since the operator's word was false.
But the page of guarantees had it that the old replicas need their notaries, and named only the lost commits. It now also has the stale reads and the erased shards.

**One wrong error.** For 10 s after such a cut, the old side's gateways called good writes `invalid`: "the request ID is from the future". They made the IDs themselves, from the logged time that they had last heard, which was the old era's.
It showed in three runs of three, and takes an old group that has run on for a minute.

## A mirror that is finished twice

A mirror was stopped at version 3 of 5, and its group cut off, with two voters or all three. One side was told to finish there. The other was recovered, and given two runs of `mirror create` at once. After the cut, the finish came again for both heads.
In a third trial the first finish met a stalled backup, and the root had to be recovered too.

Each time the old side acknowledged no write, and one of the two runs finished while the other was told so. All of over 600 later commits were kept, in one range of numbers, and the citation was the source's.

## Limited keys

Another lab's key, a reader's and no key made about 13,000 requests at the API, S3 and the console. They named an open transaction or a multipart upload in 15 spellings, as a ref, a bucket, a version ID, the source of a copy and the start of a feed;
and another namespace by its ID and by `..`. None saw a byte or a name that it may not. The admin's key, as a control, saw them at all three doors.

## Two builds, and old programs

The release f68191e ran its own README and tutorial, and then went to this build by `kill -9` in four steps, which the manual forbids. Commits stopped only while the cluster was split six to six.
None of 1,543 was lost, and no read was stale. Logs, listings, citations and a branch's changes were as before. All 47 commands of those two pages then ran again with either command line.

## Fuzzing

Sixteen fuzzers of new or rewritten code ran for up to 150 s each, on a crowded machine, so those of a whole node tried only hundreds of inputs. None found a fault of the product.
That of Raft's messages crashed itself, on editing a map of messages, and is mended.

The backup's records and the reader of text files had no fuzzer. Throw-away ones found nothing in a minute each.

The arena's fuzzer found one difference. In a packed field whose last number runs past the field's end, the generated code reads on into the next field, and the arena refuses. No encoder makes that, and to refuse is right, so it was left.

## Slow disks

After [entry 309](309-a-hand-over-among-slow-disks.md), the promise check delayed the syncs of all of a group's voters by 1.7 s six times, four of them with five voters. P36 held (e28af2c3, seed 30601, 88,607 calls).

## The documents

The list lacked six promises, which are now P181 and P200 to P204. Five statements were out of date: that Python ignores a namespace's gateways, that a transaction's listing may mix states,
that format 1 cannot bring its history, that `status` dials every node, and that a restart always waits for an absent voter. Three switches lacked their reasons.
