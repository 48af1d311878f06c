# 313. The promises after the last fixes

Nothing acknowledged was lost and no read was wrong, in any run of this code. The last whole check failed on two bounds of time, which are not mended.
Disks were files in memory. The four parts of a whole check shared 16 cores, and the machine's load average was between 130 and 180 whenever it was looked at during the first.

## The check's four weaknesses

[Entry 282](282-the-promises-after-slow-nodes.md) called them mended. Each was so only in part.

| weakness | what was left of it | now |
| --- | --- | --- |
| Every node is revived. | Healing (P41) was judged only once all ran again. | `healed_beside_dead` keeps a voter away until groups and packs are whole. With `--repair-after 1h` it fails. All nodes still run between faults and for the last read-back. |
| One commit counts as going on. | That still held beside dead machines (P127). | It takes eleven there too. |
| A node that `ok-to-stop` refuses is skipped. | `upgrade_in_turn` did that silently. | A refusal that lasts a minute breaks P40. |
| P55 is judged far below its rate. | It was called inconclusive, and never judged. | It is judged, in a run of its own. |

The check's own list of numbers lacked nine rows, and is now read from the page. The page lacked three promises, which are P205 to P207. P150 is now marked "only", since this check never had it.

The merge that missed a conflict in entry 282 had been found by chance, so it got a fault, `came_and_went`. The first version **passed on 360ffa48, which has the bug**.
It used a namespace of the load, where an open transaction can keep the deletion. In a namespace of its own, it fails on 360ffa48 and passes on this code.

## The runs

| build | seed | faults | calls | result |
| --- | --- | --- | --- | --- |
| ff3690b3 | 31301 | 23 | 161,837 | pass, with the known breach of P37 |
| | 31302 | 22 | 136,673 | pass |
| | 31303 | 22 | 122,799 | **fail**: P127, by a wrong probe |
| | 31304 | 22 | 140,500 | inconclusive: P55 at 5,622 a second |
| | 31311 | `hot_at_rate` | 15,233 | inconclusive: 8,786 |
| 11f1de2a | 31312 | that, and `full_batches` at load 1 | 34,649 | inconclusive: 8,839 |
| 89dfbfb6, after the last fix | 31331 | 23 | 148,221 | pass, with the known breach of P37 |
| | 31332 | 22 | 144,199 | **fail**: P185 |
| | 31333 | 22 | 130,561 | pass |
| | 31334 | 22 | 141,461 | **fail**: P187. P55 reached only 2,724 |
| | 31341 | `hot_at_rate` | 15,474 | pass, at 13,261 |

Every lie of the self-test was caught. P90 was reached only at ff3690b3, since `missing_folder` later drew a folder that may be taken for damage.
`full_batches` peaked at 2,188 and 1,560 commits a second in the whole checks, and at 5,087 in seed 31312. So no fault fell on a load near what the cluster can carry.

**P55.** Two runs alone ended near 8,800, with no refusal. A job waits for its answer, so 800 jobs cannot send 10,000 a second once a commit takes 80 ms, and admission begins at 120.
The fault now has twice the jobs and rate. Of 21,000 that fell due each second, 13,261 were committed and none was refused. Early refusal is shown by `hot`, with larger commits: 784 of them, and no change of leader.

**The wrong probe.** The stricter P127 asked the root too for ten more answers in 20 s, by way of `status`. One namespace had lost two disks of three, and a status waits 3 s for such a group, as the limits say.
The root created and deleted namespaces throughout, each in under 2 s. The probe now asks for one status, as before, and eleven listings of keys, which need the root's fresh word. The replacement was reviewed.

## Slow nodes that were not named

Both breaches fell within one minute, in two runs on the same cores. Both faults had held in the first whole check, the leader's in 3.0 s.

- A leader that ran for a tenth of the time marked itself after about 10 s, with stalls of 152 ms, and handed over 50 ms later. It was last seen to lead after 9.4 s, where P185 allows 5.
- A gateway that was throttled in the same way was not named within 30 s (P187).

Commits and reads went on in time in both. A node is marked only if its delay is three times that of most peers, so these had to stall for under about 50 ms.
With 48 nodes on 16 cores they probably did not, and P186 then forbids the mark. **That is an inference**: no log has the peers' delays. The check was not changed, and the faults were not run again.

## Old data and old programs

These ran before the last four fixes, none of which touches a format. The release f68191e ran its README and tutorial, and stored 3,001 files of 196 MiB with a snapshot, a branch, an open transaction and a limited key.
After a clean stop, the new build opened that cluster. All 46 logs, listings, citations and downloads were as before, by either command line.
An idempotency key gave its old version, the transaction and the branch committed, the key kept just its rights, and seven audits were clean.
The 46 shell lines of those two pages, and the README's Python, then ran again with the old clients and with the new.

`make demo` and today's README work in a clean clone of 89dfbfb6 (P100).

## The manual

One sentence was too wide: the operator's guide had snapshots read while any one replica runs, though one that has restarted serves none. Every test that the manual names exists.
