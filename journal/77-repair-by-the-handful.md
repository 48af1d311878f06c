# Repair by the handful, and a zone that is only away

**The problem.** Three destroyed stores are 2 million shards. A one-core store rebuilt 40 small stripes a second, so a cell of 36 needed 20 minutes at best. A page of 128 needs, in the order of their IDs,
lay on every copyset and went to every store, so hardly any two jobs shared a request. And the budget charged each job for seven requests, shared or not.

**The change.** Needs come by layout and lane, so a batch goes to one worker and lies on one set of stores. The worker takes 32 at a time, with one read of each store and one write. The budget charges for
the requests that are made, and 16 KiB for each shard. `BenchmarkLoss`, with twelve stores and one thread for all, one run of each side by side:

| | µs a stripe, all nodes | stripes a second |
| --- | --- | --- |
| before | 717 | 295 |
| now | 414 | 1,407 |

At 300 a second, that is an eighth of a store's core. Choosing a lane for each batch would also have sent it to one worker, but a copyset would then split further with each repair.

**A wrong first try.** A handful took only the room that running jobs had left, so each one cut the next short. On twelve nodes, 33,000 packs and 55 seconds of re-coding took 37,000 reads. A handful now begins whole. On 36 nodes, 21,000 packs and
73 seconds of re-coding took 14,600 together. The first of those runs says nothing of latency. The machine's load was 250, and p99 was 1 s before the loss and 15 s after it.

**The leader is now the limit.** 33 stores could send 10,000 replacements a second, which is most of a core to plan, apply and collect after. A leader therefore charges itself its planning time, and
60 µs more for each pack, against a fifth of a core. The 60 is a guess with slack: applying takes 14 to 19. That came to 2,550 packs a second. An entry has 32 replacements, where it had 128.

**A zone that is cut off** takes two or three shards of every stripe, so all are due at once, and nearly all that work is in vain.

| option | |
| --- | --- |
| repair at full speed | every store and leader works at its budget, just when each carries a third more |
| count a zone as one loss, and wait | breaks the promise that two losses are repaired at once |
| **rank them after other losses, at a tenth of the pace** | 250 packs a second, measured; one count calls it off |

Eight stores down in a zone make an outage. Disks do not fail like that within ten minutes.

**One budget, two queues.** Re-coding now comes out of repair's budget, up to half of it. One queue for both was set aside on paper. Behind a repair of minutes, re-coding would fall behind and a commit that waits
for mending would wait for the budget too. With a place and memory of its own in that queue, it would be a second queue under another name.

**Found on the way.** Killing three neighbours of a stripe's copyset, in three zones, destroyed two young packs. Triples are dealt from the same shuffles as stripes, so those three were also a set of copies.
That is beyond what three copies promise, but a test of three losses must take two from one zone.
