# 383. Slow stores, and gateways that are cut off

The budget for substitutes has been replaced by that of [385](385-going-round-machines-that-stall.md).

## A slow store

On separate machines the stores' stage had a median of 6.4 ms and a p99 of 26 ([359](359-where-the-time-goes.md)). A shard went to a substitute after 10 ms and three times what the first receipts took. That is about 22 ms there, so the p99 was the time-out plus one more trip.

A busy writer with cores to spare now waits 2 ms and twice that time. Where all stores are uneven, that would only add writes and garbage. So it goes back to the longer wait while more than one write in 25 has had a substitute.
An entry whose packs are stored also waits only a beat for the rest of its batch, and no longer 20 ms.

To write a spare shard with every pack, and take the first receipts, would cut the tail further. It would add a third to the bytes of copies, and a stripe's shards cannot stand in for each other.

**Neither change has been timed by itself**, since one machine's stores are not slow one at a time. With both, on separate machines whose hosts were noisier, the stage had a median of 5.0 ms and still a p99 of 27.
Publishes of full blocks had a p99 of 228 ms there, and 131 before. The time-out does not explain that. It is near TCP's least wait before it sends again, so lost packets in the larger bursts are the next thing to count.

## A gateway that is cut one way

It says that it is at work, so a job waits a quarter of a second and then asks another. The job avoided it for 0.2 s, doubling each time, and went back whenever a probe had any answer. By arithmetic, that is seven slow operations for each of its jobs in the first 25 s.

Now the probe asks `/readyz`, which fails once no watcher has answered the node for `--down-after`. Until then, a gateway that is overtaken twice in a row while it says that it is at work is avoided for 5 s. One stall still costs a gateway its jobs for under half a second.
On a simulated clock a job tries such a gateway once if it says that it is not ready, and at most three times in a thousand publishes if it does not say so. The first slow operation of each job remains, so the worst second's p99 is still a quarter of a second.
This was not run on real processes under a cut.
