# 38. Scenarios: how others lost data

Eleven failures were to be named tests ([scenarios](../test/scenarios/README.md)). The question for each was whether a test that we had
was really that story, and whether it would notice the bug. We read excerpts of the reports. Those of SeaweedFS #7700, Amoro #2925 and
Ceph's pull request 4752 could not be found, so there we went by their neighbours (SeaweedFS #7730, Amoro #915, Ceph #55042).

Six were there already, and moved from `test/endtoend` with their checks unchanged. What the two packages share became `test/scene`. Five were not:

- Collection was raced against a staged reference, and repair against collection, but never all three at once.
- Replies were lost, but nobody cleaned up afterwards.
- Re-coding lost its worker or its leader at each step, but its shards always arrived, which is just what they did not do for SeaweedFS.
- No store ever started with every replica out of reach, which is MinIO's case.
- Logs were damaged one at a time, never on two of the only three replicas that had a commit. Whole nodes lost unsynced writes only in tests of probation.

## Each with its bug put in

Each bug was put into a copy of the source, and its scenario run once.

| scenario | bug | how it failed |
| --- | --- | --- |
| staged reference | a staged file holds no reference | the replicas stop: a block is named and has no row |
| | repair skips packs that no version names | 975 of 1,080 shards after 90 s |
| two stores die | a failed send counts as a receipt | the block lies on both dead nodes; a publish with eight stores succeeds |
| clean-up | the gateway orders its shards erased when in doubt | a committed shard is in the trash |
| | aborting a committed transaction succeeds | the abort is not refused |
| uncommitted | an open lease protects nothing | the slow upload's shards are purged |
| | the gate lets an ended lease pass | purged shards are published |
| clock | logged time follows the wall clock | outcomes are forgotten early, and what is due never expires |
| stale root | a lease that a replica has not heard of counts as ended | it condemns six committed shards |
| source | copies are ordered erased however the coding went | a copy is in the trash |
| | a failed send counts as a receipt | the unfinished stripe is never given up |
| late delete | a purge takes the store's other shards of that size, as if named by hash | the new upload's shards are gone, in both orders |
| unreachable | no first word means erase | a shard is in the trash |
| | no second word means purge | a shard has left the trash |
| | a silent store lacks its shards | shards are marked faulty |
| lost reply | outcomes are not looked up | the retry conflicts with itself, or makes a second version |
| acknowledged | no sync of the log; of a small shard; of a large one | `not_found`; `damaged`; `damaged` |
| | no probation after a crash | `not_found`, and version 2 is made twice |
| | that, and a damaged log passes for a torn one | the same, with a flipped bit too |

"No probation" survived at first. The scenario cut two logs short or flipped a bit, and both are seen as damage, so the nodes set their replicas
aside and never came to vote. It now blanks the logs' ends in place of the cut, which no node can tell from a torn write.
Three bugs only put a shard into the trash, from where a second replica's word would have restored it. The tests object to that already.

## Runs that failed

All were the new tests' own mistakes.

- The test of unreachable replicas sent an order to a node that was still starting. Then three runs waited in vain for the garbage of a second namespace,
  which shows that the collectors run. Our first guess, that it went too fast to be seen, was wrong. It seems that the test had restarted that namespace's replicas beside a dead one,
  which leaves them on probation. It no longer restarts them.
- A group of five with two cut off had no leader. Its namespace had been made just after a restart, so a third replica was on probation, as rule 8 wants.
  Repeating that set-up 240 times gave three such waits, each with a replica on probation on the larger side. Tapped scenes now wait for probation to end.
- The test of lost power first gave `init` three endpoints, where it takes one.
- The re-coding test once had a copy on a store that it killed, since no trap sees what a gateway sends to itself.

## Two findings from a recorded run

**A repeated large commit left its spill open.** The gateway stages the pieces again, and the log answers the request's ID from its record
without looking at the new spill. That held its base and its bytes for a lease's life, a minute by default. A key under a new ID did not do this.
The gateway could abort the spill, but not while the answer is "still landing", when it cannot tell whose spill lands. So the log ends any spill that is
open and not waiting once its commit has been answered.

**Repair called a collected pack damaged.** With a trash of 1 ms, a leader warned that five packs could not be repaired: `damaged: 3 shards of a 3x pack are missing or corrupt`.
Their rank was that of whole packs which owe a shard to a new node, and one had joined 5 s before. The namespace kept 12 versions and made about 25 a second.
The three nodes that had just been destroyed were not the cause: silence gives `unavailable`, and they shared a zone, which never holds all three copies.
None of 214 surveys counted a lost pack, no call was answered `damaged`, and the warning never came again, as it would have for a pack that was still named.
The log does not name the packs, so that is inference; but a pack that is collected between a leader's scan and its worker's read does give that failure, in a test.
The leader now asks its rows about any pack that a worker could not read. If one of its shards may be erased, the need was out of date and is no failure. A pack that is really lost is still called damaged.
