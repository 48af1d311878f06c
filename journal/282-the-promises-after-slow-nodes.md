# 282. The promises after the work on slow and idle nodes

The check ran at 360ffa48, on 16 shared cores, at a load average of 200 to 400. Disks were files in memory.

| seed | faults | calls | result |
| --- | --- | --- | --- |
| 28201 | 21 | 123,605 | pass |
| 28202 | 21 | 131,373 | **fail**: P25 and P75 once, and P36. P55 was offered only 1,299 commits a second, so it is inconclusive |
| 28203 | 21 | 106,253 | pass |
| 28204 | 20 | 114,646 | pass, with the known breach of P37 |

Every lie of the self-test was caught. `full_batches` reached only 2,172 commits a second. The README's commands (P100) were left out, and nothing was run again after the later fixes.

## Two breaches

Neither is mended, and the check was not changed to excuse them. Both are known issues.

**A merge missed a conflict (P25, P75).** A snapshot kept version 30 of a namespace that retains eight. `d/a` was created at 42 and deleted at 44. At about 59 a branch began at 30, wrote `d/a`, and was merged as 66.
The deletion had expired before the branch began, so nothing told of it. [Entry 84](84-conflicts-and-branches.md) chose that, and f68191e has the same rule, but the manual never said so. No file was overwritten.

**A group made no commit for 36 s (P36, and so P122).** All its five voters had syncs of 1.7 s. For 50 s, commits took 5 to 10 s. Then its leader handed over, "since its disk is full or slow, or it has much to apply", to a voter that was as slow.
The gap followed, and two more hand-overs. Three probes each got nine of their ten commits in time. Reads went on for most of it.
The rule is `handOverIfSick`, which has not changed since 3dcccea4, and not the new marks. Why the leader seemed so much worse than its followers, and why the successor took so long, was not traced. Nor is it known whether that is new.

## Four new faults

The four weaknesses of the earlier check had been mended: some nodes stay dead, going on takes eleven commits, P55 is inconclusive under its rate, and a lasting refusal by `ok-to-stop` is a breach.
But it had no slow node and nothing for the backup. Seed 28211 met these, with 24,966 calls, and passed.

| fault | what happened |
| --- | --- |
| `limping_leader` runs for a tenth of the time | It was last seen to lead after 1.4 s, and not again in 20 s (P185). No read through it was stale. |
| `limping_store` has syncs of 0.7 s | It was named, and work went on (P187, which is new). |
| `limping_gateway` runs for a tenth of the time | The same. |
| `cut_from_backups` leaves a group's replicas alone together | They committed (P161). A snapshot was `unknown`, and was neither read nor listed until the cut ended (P162). |

No link was slowed, since this kernel has no `netem`.

## What reading found

A leader that fails to name notaries reports the group as lacking them, and looks again after a second. If the fit nodes had changed just then, it looked only at the groups that it still hosted.
One that had left would stay `GROUP_DEGRADED` until that node restarted. It now looks at both. The window is too narrow to aim at with real processes, so only a unit test covers it.

| guess that was wrong | why |
| --- | --- |
| A sleeping Raft loop counts ticks too fast, and ends a lease or trust early. | The loop's ticks decide only when to ask, elect or give up. It sleeps only while no group is awake. |
| `ok-to-stop` goes by a report that a watcher kept, or lacks one that it lost. | Each is made after the question, and the gateway calls every node whose report is missing. |
| Fewer pings carry the rollback counter less often. | It has calls of its own. |
| A read joins a query that has left with the reads' beat. | That goes through `takeHeld` too, which closes it under the lock. |
| A writer stays with a copyset whose store drains. | Any new map ends the stay. |
| Admission's aim rises with its own queue. | It is bounded at 2.5 times the target. |

## The documents

Two old rows have changed since 3dcccea4. P161 is stricter. P162 now also covers removals and seals, but excepts a namespace that no store can back up; [entry 270](270-what-waits-for-the-backup.md) has the reason.
Slow stores and gateways, and the status of a large cluster, had no row, and are now P187 and P190.
The regrouped manual had lost the size from which `auto` stripes a block, and the room that a backup takes. Both are back.
