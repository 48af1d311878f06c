# Bug C2. Garbage was still on the disks a minute after the load had stopped

**How it showed.** `TestPromisesHoldWhileNodesFailUnderLoad` missed `collected` on slow hosts. No record of those runs was left, so these causes come from reading the code.
Each of the first four has a test that fails without its fix. Which of them those runs met is not known.

1. After two of a namespace's replicas have failed, each store sweeps it once. It asked any replica, and one that had just restarted said to keep what it had yet to let go again. That sweep now asks the leader.
   `TestAStaleReplicaDoesNotEndTheDoubtOfANamespace`.
2. A store counts a lease's shards from its own start. A shard whose receipt its crash had lost was not in that count, so the tally could agree by chance. A lease that a sweep has found open is now always asked about.
   `TestNoTallyAccountsForAShardFromBeforeARestart`.
3. What is missed waits for the slow sweep, which rested three times as long as a pass took: a round of about a minute for 7,000 shards under `varve dev`. A store of up to 16,384 shards now rests for one life of a lease.
   `TestOnlyALargeStoreRestsLongBetweenSweeps`.
4. A swap that got no answer in time counted as failed, and doubled the rest before the next round, up to 20 s. Mostly it had been applied. It now leaves the usual rest. `TestASwapInDoubtDoesNotLengthenTheRest`.
5. The check took as final an audit that ended after its deadline, though it had begun before. The last now begins at the deadline, which is the same: no rest, and no audit of the usual length, runs past it.
6. The check took two equal looks for rest, and judged the bytes by them. In the one failure of which there is a record, a namespace was so judged 12 s into its 60, and had exactly the bytes that it needed at its next look, after 33 s.
   Another was still releasing bytes, with pauses of up to 6 s. `test/promises` now judges the look at the deadline, which makes each of its runs up to a minute longer. What held those bytes is told in [a later entry](bug-new-collection-creeps-on-a-slow-log.md).

**Cost.** Leaders, and not followers, answer the sweep that follows a double failure, and it waits for a majority. A small store asks up to four times as many questions at rest. No format changed.
