# Upkeep by the byte

Upkeep added 12 messages and 1.5 syncs to a commit at full load, and over 100 messages when namespaces only trickled. All runs below had 12 nodes, `--data 0.1` and 55 seconds,
on a machine with a load average between 10 and 330. The counts can be trusted; times hardly can.

## Where it went

Calls and entries a second in `publish.json --load 0.2`, about 1,900 commits a second, counted by kind over 15 seconds:

| | before | after |
| --- | --- | --- |
| questions about shards | 4,238 | 106 |
| lists of garbage | 467 | 128 |
| entries that only open, renew or end a lease | 245 | under 3 |
| entries that only expire versions | 368 | 7 to 15 |
| batches sent to workers | 123 | 22 to 33 |
| reads for those | 767 | 151 to 177 |

At `--load 0.025`, 249 commits a second, a commit took 20.6 messages and 6.4 syncs. With nothing to expire or re-code it took 19.1 and 5.9, of which lists,
the sweep and leases still were about 1.5 messages. 3% of publishes waited for a lease to open. In `hot.json` at 9,700 commits a second, upkeep's calls add up to about
0.2 messages and 0.06 syncs a commit, and its functions to about 60 µs of the profile.

`publish.json --load 0.5` took 4.5 messages, 0.83 syncs and 1,629 µs a commit, and 4.1, 0.70 and 1,337 with nothing to expire or re-code. Neither run held. After two minutes at `--load 0.4`,
upkeep's functions came to about 200 µs a commit. So the aim of 100 µs is met in the hot namespace and missed here, where a commit has two blocks and leaves five shards. No part is over a seventh of it.
At 16,800 commits a second, all that the machine gave of `hot.json --load 2`, upkeep ended 1.3 s behind.

## Choices

**Leases ride.** Renewing all of a gateway's leases in one message at each tick would also share messages, but it pays for idle namespaces for ever. A lease that is
not used now simply ends.

**Replicas prove what they push.** The state machine's own list would do for rule 5. But both words would then come from one piece of code, and the second word is there to catch the
first one's mistakes. So each replica looks the shards up in its rows, as it did when it was asked. That costs a read for each pack.

**A count stands in for the question.** Shards of failed writes are known only to their stores. Sending each store the names to keep would prove the rest garbage, but a bug there
would erase data. A count can at worst leave garbage to the sweep. Asking about every lease, in one message for each node, stayed on paper: it still looks up every shard.

**The survey is local.** It used to be a fresh read, with a round of its own. A stale one only wastes a move.

## What was guessed wrong

- Counts were thought to agree nearly always. Once writes passed over a slow store after 10 ms, the questions were back at 1,000 to 1,400 a second on the busy machine. A pack now carries the
  sends that it passed over, and upkeep's own writes wait 100 ms. That left 84 a second, at twice the rate of commits.
- The first paced round of re-coding could find a copy due to the millisecond and not yet in its survey, and tried again at once. In the simulation no time passes in such a loop, and 26 of 41 seeds ran out of memory.
- A sweep that was always slow would have left lost lists for minutes after a fault. It turns brisk on news of any node.
- With 5,000 idle namespaces, repair's two polls of them all took 1% of a core on each node. They now see only those that need something.
