# 126. The list of promises loses its diary, and its changed rows are audited

**The problem.** [The list](../lab/promise-check/promise-list.md) ended in 90 lines on past runs, and on what the documents of five earlier commits had said against it. Much of that had been fixed, so a reader
could not tell what is true today. Fixes had also begun to edit those tables, which made them untrue of the past.

| option | result |
| --- | --- |
| Keep the tables up to date | They would repeat [the known issues](../README.md#known-issues) and [the limits](../docs/limits.md), and drift from them. |
| Delete them | The record of which promise each old limit broke would go. |
| Move them here, and leave the latest verdict | Chosen. f68191e has them as they were before the edits. |

P1 to P57 came from the documents at c3c69dd, P58 to P100 from those at 97a8a78, P101 to P115 from those at 8a9f8f0, P116 to P126 from those at c2b5526, and P127 to P139 from those of format 5.10.

## The rows that changed for format 5.10

Each was compared word by word with f68191e, and the checker's own changes with them.

| rows | change | finding |
| --- | --- | --- |
| P68, P74, P96, P101, P123 | They promise more. | Sound. |
| P15, P29 | A successor's versions go on, and its name rests. | Decided ([102](102-freed-names-rest.md)). The checker gained two checks for it. |
| P28, P75, P124 | A snapshot can be made twice for one version. A later branch needs its ID. | Decided ([103](103-a-later-branch-needs-its-id.md)). |
| P25, P80 | Zarr's chunks conflict with their metadata. A link out of the folder needs a flag. | Decided: each refuses what published a wrong result. |
| P38 | Under three meta nodes need `--single-voter`. | Decided. |
| P39, P103 | A removal is pending until `node rm`. | Decided. |
| P89, P109 | Only 4.10 is taken over. | Decided. P109 had lost its "only", though no run checks it. That is back. |
| P36 | It had gained "One that lacks a voter needs half of its notaries too". | Too wide: it would excuse notaries that all lie in the lost zone. It now applies only where more than one node or zone is away. |
| P94 | Two old disks of five that are their own notaries are safe only while no voter is silent. | Weaker than at f68191e, which waited. It is the price of passing over a silent voter. The row had also left out the commoner case, an old voter beside an old notary, and now has it. |

What follows is the text that was moved.

## The check before format 5.10

At 9aa2a55, with the seeds 8501 to 8506: 321,607 calls, and each of the 74 kinds of fault once. All six runs passed, with only the known breaches below.
Two small fixes to the servers came after it: `ok-to-stop` asks about fewer groups' room, and a node's word that it is short of room ends with its process.

| verdict | promises |
| --- | --- |
| broken | P57: a gateway that was cut off from all took a revoked key ([open](bug-new-revoked-while-cut-off.md)). P36: a group waited with one voter away and another restarted ([open](bug-new-emptied-beside-rolled-back.md)). P37: a replica that restarted in an outage served no snapshot ([open](bug-new-admitted-limits.md)), and once as the next section says. |
| not covered by the runs | P90, P109, P112, P114 to P126 |
| held | the other 107, some of them checked only in part. |

"Held" means that this load and these faults showed no breach. The [known issues](../README.md#known-issues) break some of those too, in ways that the run does not try.

Before that, at 539d911, one of the seeds 8201 to 8206 failed on P28: a gateway that was cut off with a replaced replica listed a removed snapshot. That has [since been narrowed](bug-21-removed-snapshot.md), and 8205 then passed.
At c2b5526 the seeds 8401 to 8403 passed (443,630 calls), with the same breaches as above. P109, P112, P114 and P115 held there by hand, on real processes, as did parts of P116, P117 and P119.
Testers of that commit broke P14, P18, P32, P37, P40, P45, P51, P75, P76, P77, P87, P91, P113, P124 and P126 by hand, among others. The journal has each case, and the known issues what is left of it.

## Where the documents contradict a promise

A promise stays on the list whatever a document says. The documents at c3c69dd said these, some of which have since gone:

| the documents say | against |
| --- | --- |
| A group with one voter away or wiped, and another restarted after a crash, waits for `node rm`; so does one that lacks a voter after a stop of the whole cluster, and in three rarer cases (README; promises.md, "Not promised"). | P2, P36, P39, P41 |
| An unfit node whose replica is needed waits for ever beside a voter that never returns; two replicas that differ stay so; a learner that cannot keep pace is never replaced; a group of one cannot be rebuilt. | P39, P41 |
| A replica on probation serves no snapshot. | P37 |
| An answer may be wrong if two disks go back to images of clean stops, or if rows go wrong under a good checksum. | P1, P11, P13, P16 |
| A gateway and a replica that are cut off go on serving a deleted namespace's numbered versions under a name that was given again. | P29 |
| In the seconds before a dead node is marked down, another voter of its groups may give up its replica. | P1, P39, P47 |
| A large one-request copy, move or delete is a `conflict` if anyone commits to its source meanwhile (architecture, "Transactions and large commits"). | P22 |
| While a pack is half repaired, `stat` may name a node twice. | P9 |
| A write of over 1,000 files to a transaction may be applied in part. | P20 (it says `unknown`, so only in spirit) |
| Admission has no fair shares, and the hot namespace is "not claimed yet"; a slow upload keeps its gateway's lease open. | P48, P55, P56 |
| A query that needs over 10 s fails; in a cluster of hundreds the scans for repair may never end; `status` has no code for a full disk under the log. | P36, P41, P45 |
| Protection is "fitted to a small cluster" at creation, with only a note. | P2, P10 |
| A key may be forgotten after `--keep-keys-for`, if the owner sets it. | P18 |
| A snapshot that holds both `a` and `a/b` cannot be downloaded as a folder. | P2, P32 |
| There is no authentication and no TLS. | P57 |

Those at 97a8a78 withdrew or weakened these too. Many in both tables have since been fixed; the [known issues](../README.md#known-issues) have those that are left.

| the documents say | against |
| --- | --- |
| A group with one voter away waits when another restarts, now also after a clean stop (journal 42; recovery). So it does for a voter whose disk hangs, and, while the root is down, for one that is back empty (limits, "Old disks"). | P36, P38, P39, P51 |
| A group of three with one disk emptied and another rolled back unseen goes on, and can lose commits, where it used to wait (journal 42). | P1, P11, P95 |
| An image from before a change of members can take a removed voter for its group (limits, "Old disks"). | P1, P11, P94 |
| A replica that is recovering serves no snapshot, and every start is now a recovery (README). | P37 |
| A transaction that lost stays open, and may yet appear if it chooses a side (branches). P26 still holds for one that does not; P74 covers the rest. | P25, P26 |
| A change to a large folder of a branch may be acknowledged, and then not be carried out (branches). | P14, P20, P23 |
| An S3 write whose reply was lost, unless it comes from one of AWS's SDKs other than those for C++ and Rust, may make two versions when it is sent again, and a conditional one may be refused because of itself (limits, "S3"). | P18, P67 |
| A URL presigned by version 2 listed the whole bucket (since fixed), and signatures go by the wall clock (limits, "S3"). | P52, P72 |
| A gateway that cannot reach the root goes on taking revoked keys. A copy of a console's cookie outlives signing out (limits). | P57, P61, P84 |
| A file that is written to during its upload may be published part old and part new. | P32 |
| A link that another program makes during a download may be followed, by Python anywhere (limits). | P32, P80 |
| A key may hold nearly all of a namespace's staging room, and a stalled download its memory for a minute (limits, "Admission"). | P56, P81, P83 |
| For `--down-after` from a node's death health is `ok`, and a node that only some gateways cannot reach is never marked down (limits, "Operating"). | P45 |
| After a restart, on starved machines, a group has given no answer for 38 s (limits, "Speed"). | P36, P38 |
| While nodes are away, an upload of a small file's bytes turns its stripe into three or four copies, until it is re-coded. It survives no fewer further losses (protection). The run checks P49 only on files that are not uploaded again. | P49 |

The README's known issues at 8a9f8f0 add these.

| the documents say | against |
| --- | --- |
| A commit is acknowledged if its pack is lost while the stores' last answer is on its way (loss-in-flight). | P3, P8 |
| An error in reading the log that lasts two minutes counts as an emptied disk; a copy of a lone voter can answer beside its group (long-read-error, 09). | P1, P11, P90, P94 |
| `ok-to-stop` misses a shard that is lost after it was read (lost-after-reading). | P40 |
| A replica that was given up goes on serving a removed snapshot (21). | P28, P103 |
| A bucket that took a used name under format 2.10 takes its predecessor's version IDs (old-successor). | P29, P105 |
| A large copy from `~1` counts back from where it began, and a date among versions of format 2.10 can name too old a one (large-counts-back-early, old-dates). | P23, P99 |
| Expired URLs are taken if most clocks are behind (presigned-by-the-clock). | P52, P72 |
| A client with no key, no ID and no authority's file cannot tell a second cluster from its own (27). | P50 |
| A large commit can use up the room for deleting, and a full voter can be deaf to peers that restart (53, no-room-for-starts). | P38, P51, P102 |
| One key can take nearly all staging room, and an upload just under the cap is never told `full` (one-key-takes-all, just-under-the-cap). | P81, P82 |
| From 2.10 to 3.10 all nodes must stop together. | P89 |

Of those, old-successor, large-counts-back-early, old-dates and just-under-the-cap have since been fixed. The known issues of format 4.10 add these.

| the documents say | against |
| --- | --- |
| A large copy, one from `~N`, or one to a branch, whose source is replaced after its question, may rely on the reading for another commit (late-source, since fixed). | P3, P104 |
| A large write to a branch may take over the reading for an equal one whose client has left it (left-reading, since fixed). | P3, P104 |
| A map that has gone wrong is believed if it comes from a root replica that is alone, or from a node's own copy (wrong-root). | P21, P44, P58 |
| A log with a long queue answers no vote once something else has filled its disk (queue-fills-last-segment). | P36, P51 |
| Deleting files can use up the reserve, if the room that is kept for it is not there (what is left of 53). | P51, P102 |
| While stores are very busy, a large write to a branch, and the writers behind a rollback, wait for up to 5 minutes (long-questions). | P35, P98 |
| A large commit from `~1` or today's date may never succeed in a busy folder (large-from-a-moving-ref). | P98 |
| One job can take nearly all staging room, a few keys all holds, and one key all of a node's connections (one-job-takes-all, several-keys-take-all, one-keys-connections-take-all). | P81, P115 |
| A raise can leave a file's chosen scheme weak, and only `put` and `sync` heal a multipart file (chosen-scheme-stays, since fixed; parts-do-not-heal). | P87, P91 |
| A namespace whose majority is gone for good blocks drains, and a replaced machine can shut out a last copy (majority-gone-for-good, replaced-elsewhere). | P37, P46 |
| A replica stays on a disk that is low on room, and a root does not shrink out of one zone (low-replica-stays, root-never-shrinks). | P36, P51 |
| The name that `fsspec.open_local` gives can be missing (open-local-name-gone). | P77 |
| From 3.10 to 4.10 all nodes must stop together. | P89 |
