# 324. The 23 contradictions

A reader (a model) of de1d3e55's documents listed 23 places where they promised less than the brief, or contradicted each other. Another model has held each against this build's documents, journal and tests, by reading.
"Open" means a broken promise that has a line in the README's known issues.

| | the contradiction | now |
| --- | --- | --- |
| C1 | Acknowledged commits could go with no operator and no error. | Fixed from four machines on ([old-voter-old-notary](bug-old-voter-old-notary.md)). On three, [no rule can](bug-two-faulty-disks-of-three-machines.md). Nor can one tell a lone voter's image from its restart. Open: `commit-before-the-first-naming` and its neighbours, while the README lists them. |
| C2 | A group with its majority could stop, or go minutes without a leader. | The election is [fixed](bug-election-without-notaries.md). The stop is [the price of C1](bug-majority-without-notaries.md), by a proof. |
| C3 | One lost replica could need an operator. | The README says that a cluster of under eight waits for each machine after a power cut; going on is C1. A restarted replica [serves its snapshots](bug-restarted-in-an-outage.md), but on three machines, which is open. |
| C4 | A commit could name bytes that were lost already. | [Fixed](bug-copy-names-rot.md): every byte is read. |
| C5 | The cap of 16 GiB does not bound staging by default. | Both cannot hold: a commit of any size is staged whole, and a job that dies is like one that pauses. P53 and P153 have the exception, and `--hard-cap` ends it. The table of bounds in `docs/design/commit.md` lacked it, and now has it. What has stalled [no longer passes the cap](bug-dead-jobs-with-an-open-part-pile-past-the-cap.md). |
| C6 | A keyed retry could be `full`, or apply again in a mirror. | Fixed [at a full quota](bug-keyed-transaction-through-http-is-full-when-repeated.md), and [in mirrors](bug-keyed-write-applies-again-in-a-mirror.md). Open below level 2. |
| C7 | A citation could change its meaning. | [No snapshot is lost without `--force`](bug-recovery-loses-snapshots.md), which `docs/citing.md` now says. Open: `mirror-gives-a-name-again`, `mirror-strangers-meet`. |
| C8 | The brief's load is not shown under faults. | Open: `zone-cut-never-catches-up`. It needs many machines, and `docs/scale.md` says that the size has not run again. |
| C9 | A gateway on an old disk took a revoked key, or did not. | [Fixed](bug-old-gateway-takes-an-unheard-gateways-word.md). The changelog's sentence is of de1d3e55, and was too wide there. |
| C10 | Backups are of every namespace, or not on three nodes. | Settled earlier. |
| C11 | `root recover` is refused while a majority answers, and is also the way out for a root that has one. | The first is true without `--force`. The manual now says so. |
| C12 | `ok-to-stop` says yes only if no pack becomes unreadable, or a file may not read. | Shards that are gone are [found](bug-ok-to-stop-false-yes.md). Rot that nothing has met, in so many shards of one pack that it has no margin, is not; a shard can also rot just after any answer. The manual now says what is checked. |
| C13 | A zone's loss never stops a group, or can after a move. | [Fixed](bug-zone-lost-after-a-move.md). Four machines in three zones stop by C2. |
| C14 | Two old disks of five are borne, or only one beside a silent voter. | Every page now has one rule: on four or more machines, two faulty disks cost no commit in silence. |
| C15 | Upgrades roll across formats, or do not. | Settled earlier. |
| C16 | A full cluster deletes, or refuses even `ns rm`. | The promise stands, and [53](bug-53-full-cluster.md) is its bug. |
| C17 | A new machine waits if its joining is unsafe, or takes the name of a last copy. | [Fixed](bug-new-replaced-elsewhere.md). |
| C18 | Only a presigned URL goes by the time of day. | Settled earlier. |
| C19 | The S3 door promises what S3 does, with many differences. | A proxy's copy [applies once](bug-s3-resend-applies-twice.md). The guarantees now name the differences, and the hour for which a call is remembered. No SDK's default retries last so long. |
| C20 | Never delete in a node's folder, but a drill does. | Settled earlier. |
| C21 | An hour, or 55 minutes; about 2 s, or 30. | P37 and P60 say a full hour. P187 promises about 2 s. A test on simulated time demands 4 s at most; 30 s is when the check on shared cores gives up. |
| C22 | A write with no condition never conflicts, but some do. | Settled earlier. |
| C23 | An inventory check reads each shard's start, or a sample. | [Fixed](bug-inventory-samples.md): it reads each. |

## A lead

Mirrors of formats 2.10 to 4.10 list other conflicts than their source. Those releases do not tell a branch's moves, conditions and deleted folders, which P176 excepts and the command says. Nothing was changed.

## Where the promises end

A row of that table needs a proof, or an attempt that failed. These had neither, and are now only open bugs:

| what went | the design that its reason overlooked | bug |
| --- | --- | --- |
| Wrong rows on a replica that has no other to ask | Check them against a digest that a majority agreed on earlier. | `unaided-leader-believed`, `spoiled-map-spreads` |
| Copies of a lone voter on two or three machines | A witness on another machine. | `lone-voter-copies` |
| A removed node, or a copied disk's original, that serves removed snapshots | The removal waits until that node's trust has ended. | `original-serves-removed` |
| A namespace that is recovered beside its running replicas, while the root is on the operator's side | A lease from the root, which the recovery waits out. | `recover-beside-running` |

One row is new: [a keyed job that cannot see what its first run saw](bug-keyed-job-that-deletes-is-not-replayed.md).

## Skips

`TestAMirrorsLogHasADeletionThatItsSourceExpiresBeforeTheEnd` skipped when it "missed a race". The mirror took its source's retention at the finish, and could then expire the version itself. The source now lifts it first.
The test of downloads skipped if another's sync had cleaned its file, and now writes that again. `test/cases` skipped a script that could not set its race up, and now fails it; the one such script waits for its first commit.
The other skips since de1d3e55 are for what a machine lacks: root, `cachestat`, a file system with a page cache, or a pandas that takes an old fsspec.
