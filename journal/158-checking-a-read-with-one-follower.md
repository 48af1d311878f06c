# 158. Checking a read with one follower

## The problem

A small read cost the servers 1,022 µs, on `workloads/reads.json` at 10,000 a second. Its roofline is 25: the client's round trip, three rows on two replicas, one `pread` and a hash.
Both followers answered every query. Each of the three replicas gave it a goroutine, two contexts and a hand-off to a worker, and encoded its answer a second time, by reflection, for the sum.
The store then sent a piece of 16 KiB, with its checksums, for a file of 2.

## What changed

- The leader asks the voter on the next node above its own, so all its groups' motions share a message. It asks the others if that one is 25 ms late, has no opinion, or differs. A node that was late is not asked first.
- A voter that is asked late has often applied more. If its sum still matches, that counts, as it always did. If not, the read begins again with all voters at once.
- Nothing waits on a goroutine: `ViewAt` calls back with the rows at an entry.
- The generated encoding serves for the sum, unless the answer has a map of several entries. A test walks the schema, so a new map cannot be missed.
- A query's header, files, blocks and answer lie in pooled memory.
- A whole small block is fetched without checksums, from the gateway's own node if that has a copy. After a wrong hash it is fetched again with them, so the right shard is still blamed.

## Numbers

Twelve nodes on 16 cores, data in memory, one run of 10 s each. Other layers changed between the rows, so only the direction is each change's own.
Runs this short include the jobs' TLS handshakes, a tenth of the third row's profile.

| `reads.json` | offered | µs a read | p99 |
| --- | --- | --- | --- |
| at the start | 10,000/s | 1,022 | 444 ms, beside the preload's re-coding |
| calls sent by the beat, and nothing of this entry | 10,000/s | 1,011 | 19 ms |
| one follower, with entries [159](159-sharing-a-query.md) and [160](160-a-cache-that-always-asks.md) | 30,000/s | 324 | 1,048 ms |
| pooled queries, bare blocks | 30,000/s | 268 | 45 ms |

One follower was not measured by itself at an equal rate. With it alone, `cited.json` saturated at 25,900 a second and 347 µs.

## What binds it

Fresh reads that are spread over 200 namespaces miss the aim of 150 µs. Few share a query, so nearly each pays for a round of ReadIndex, a motion, two lookups and a call to a store.
No one part is large. In the third row's profile the queries took 36 µs, the client's system calls 29, the gateway's query 26, the scheduler 24, the links' writes 20, Raft's loop 18 and the store 15.
Each runs just after a wake-up, with a cold cache.

## Set aside, unbuilt

| idea | why not |
| --- | --- |
| One round for all of a group's queries | A frame and a view are now so cheap that it would save only what the gateway's sharing does. |
| The follower's opinion in place of ReadIndex | It changes the rule for fresh reads, notaries included. Beside commits both rounds ride on messages that are sent anyway. |
| A follower that answers from where it is | If the leader's rows had missed a write, a follower that is behind would agree with them. |

## Wrong guesses

- Every answer was first sent from the link's goroutine. That copies pages of 4 MiB on the link that carries heartbeats, and three tests of slow queries failed. Only small lookups are sent so now.
- Only followers that were known to have caught up were first asked alone. Just after an election none is, so both were asked. It is now a rank.
