# 282. The promises after the work on slow and idle nodes

The check ran at 360ffa48, on 16 shared cores, at a load average of 200 to 400. Disks were files in memory.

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
