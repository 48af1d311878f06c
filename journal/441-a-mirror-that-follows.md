# 441. A mirror that follows, and its promotion

**The problem.** A second site could be copied once, and never brought up to date. Its finish needed the source, so it was of no use just
when the source was gone. [Entry 275](275-mirrors.md) has the copy, whose steps each round repeats.

## Decisions

**All state lies in the mirror's header.** The program can then be started anywhere, `status` needs no word from it, and a forced promotion
has what it needs. A round is recorded by compare-and-swap on the last round's ID, which a recovery of the mirror changes. That covers a
recovery which loses idempotency keys that the round has brought, and two runs at once. It takes the place of the finish's witness.

**A round begins with a barrier.** The source names its head once its backup has all up to there, by the wait that snapshots use. The open
branches are listed before that, so a branch is dropped only after its merge has come.

**The source holds later versions.** A pin keeps one version, and the feed needs all that follow it. Without `holds_later`, a source with a
short retention makes the mirror skip, and a skip lets all older versions expire in the mirror: the copy would lose its history to the
source's retention. The hold lasts for an hour without progress, so a mirror that is stuck cannot fill its source's disks.
Both this hold and the mirror's own only put expiry off, which `model/history.pml` already lets happen at any pace.

[443](443-a-mirror-keeps-its-history-across-a-skip.md) has since replaced the choice in this table.

| after versions have expired all the same | verdict |
| --- | --- |
| Skip, as a first copy does. | It loses history that only the mirror has. It is done only where the mirror's own retention [would have let that go](bug-skip-trusts-a-raised-retention.md). |
| Leave a gap, as a recovery does. | It would lose nothing and need no operator, and is the better end. But files' versions would lie within the gap, which logs, the feed and expiry do not expect, and gaps are a list in the header. It was not built. |
| **Stop, and say so.** | No confirmed data is lost, which comes before needing no operator. |

**The mirror's own retention waits for names.** A snapshot comes after its version. So each round says from which version on nothing may
expire: the head of 30 to 60 s ago, or the source's oldest. To hold all that the source keeps would miss no snapshot, but would make the
mirror's retention mean nothing beside a source that keeps all. A snapshot that comes too late takes its name, and is a health problem.

**Branches are updated in place.** To begin one anew for each write would lose all of it if the source died halfway. A branch's row says at
which moment it was last whole, and whether a part has come since, which a forced promotion reports.

**A promotion has two steps.** Only the running program knows where the source is. If it finished the mirror on request, a `promote` that
had timed out could take effect later. So it only prepares the finish, and whoever asked sends it.

**A forced promotion needs no new numbers.** A mirror's ID has had its place since its creation. Its gap is a `Recovery` that is mirrored
and not complete, which reads as lost.

**What failed.** At first a round that had put the branches off still moved the moment that the mirror reports as level. A test found a forced
promotion that claimed writes to a branch which it lacked. That moment is now the start of the last round that brought the branches too.

## Beside a hot namespace

`hot.json` ran for 45 s with a tenth of its data, on two clusters of six nodes in memory. A proxy put 80 ms between the program and the source.
Each way was run once, on a machine of 32 cores that other work kept full, so the source's own rate differs.

| how the feed is read | the source's versions a second | the mirror's, meanwhile | lag |
| --- | --- | --- | --- |
| a page after another | 10,600 | 6,000 | 35 s after a minute, and growing |
| eight spans of 500 versions at once | 8,500 | 7,500 | at most 26 s, and level within 9 s of the load's end |

So it has not been shown to keep within 60 s at the full rate for long. The imports are still sent one after another, and are the next to look at.

## How it meets the rest

| with | what happens |
| --- | --- |
| expiry | See above. A promoted mirror keeps its own retention. |
| branches and transactions | Branches follow, and read after the promotion. One that cannot be read holds up nothing, and is named. Transactions do not come. |
| a repeated request | Idempotency keys come with each round. A promotion succeeds again. |
| a copy | It arrives as files, whose blocks the mirror has already. |
| a name that is used again | The mirror is bound to its source's ID, and stops if that is deleted. |
| quotas, a full disk | A round fails, is tried again, and shows as trouble. A source without room for the hold is read without one. |
| limited access keys | The source's key must read the whole namespace. |
| mirrors | A mirror that follows cannot itself be followed, since it does not tell its ended branches. |
| backup and recovery | See the barrier. A source that has lost the mirror's head stops it. |
| a mixed cluster | Both clusters need level 3, which is checked before anything is made. |
