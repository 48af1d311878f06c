# 412. Maintenance

**Problem.** Every stripe has two shards in each of four zones, so a zone's restart set off repair after `--down-after`: by arithmetic, 20 TB for each hour away. Its replicas were replaced after a minute.

**Choice.** A mark on the node's record, which only puts work off. The node is marked down as usual, so the gate and consensus do not know of it, and no model changed. Four places read it: declaring a node dead, a pack's need, replacing a replica, and placing new shards or replicas.
A pause of all repair, as Ceph's `noout`, would have been simpler. But a disk that died meanwhile would wait too, and somebody must remember to end it.

- **Admission.** The root does not know packs, so the gateway asks `ok-to-stop` about the nodes together with all that are in maintenance. The root takes the command only if no other node's fate has changed since, and maintenance is a fate. So of two operators one is judged anew. The root checks the majorities itself too.
- **New packs.** The answer must stay true while the nodes are still up. So a new pack gets no more shards on them than it can lose, and repair gives them none. To give them nothing at all would have put every write off its copyset for the whole time.
- **The end.** Meta nodes time it on their monotonic clocks. But a rolling restart restarts those too, so one that did not see it begin also goes by the time of day. That can only end it sooner.
- **`--end`** waits up to 5 s for down marks to clear. `/readyz` can answer a moment before that, and a zone's repair would begin in between.
- **A refusal** was first `unavailable`, which the client retries. Each took 15 s, and ran the check again and again. It is now a `conflict`, as a drain's is.

| with | what happens |
| --- | --- |
| a large commit whose pack is short | Upkeep mends that pack at once, as before. |
| a repeated or late request | It names the epoch that it saw, and the record has that of its last change. |
| a name that is used again, a new disk | The new incarnation is in no maintenance. |
| backups and notaries | A notary that is down is replaced as usual, since commits wait for it and it holds only notes. A keeper gets no stand-in while the other works: a snapshot would have waited for that one's base. The root records the snapshot instead, as it does where one keeper is left. If that takes over 3 s, a stand-in is taken after all. A keeper that the log has outrun meanwhile still needs a new base. |
| limited access keys | It is for operators alone. |
| a mixed cluster | It is refused below level 3, so the upgrade from 120cca21 cannot use it. |
| expiry, quotas, mirrors, a full disk | Nothing. |

## A rolling restart

100 processes on one machine: 12 meta nodes, 8 gateways and 80 stores in four zones, with `--down-after 6s` and repair and replacement after 10 s. Each zone was stopped for 25 s, while three clients wrote and read back files of 2 KB and 1.5 MB.
None of 2,206 requests failed, no shard was moved, and every group ended on the nodes that it began on. The first zone was admitted in 1 s, and the others after 15 to 21 s, once the leases from before the last restart had ended. That is one run, with a light load.

`TestScaleARollingRestartOfAHundredNodesMovesNothingAndFailsNoRequest`, behind the tag `long`, now does the same with eight clients that also take snapshots. In its one run 5,492 files were written and read back with no failure,
the slowest in 3.4 s, and nothing moved.

**Limit.** `ok-to-stop` reads the packs that have no margin. In four zones that is a quarter of the stripes, for any one zone.
