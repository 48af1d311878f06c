# 197. A turn of Raft

## The problem

Raft's loop took 99 µs a commit on 16 saturated cores, against a budget of 25. With its library it made 100 of a commit's 333 allocations.
One group's round is 15 visits on three replicas. Each asked Raft three times whether it had anything ready, and found the group's memory cold, since the loop seldom keeps its core from one turn to the next.

**The roofline** is the number of rounds. With a beat of 16 ms, 200 groups make at most 12,500 a second, or one for five commits at 60,000.

## What changed

- Raft is asked only after it has been given something. Sums and echoes do not go near it.
- Requests, syncs and outcomes are the loop's tasks themselves, and need no closures.
- Received batches come from the generated code's pool, which replaced a decoder written by hand.
- A command, its entry and its result lie in recycled buffers, and are decoded in place. Of six new copies of a command, three are left: one on each replica.
- A turn asks for the memory of all its replicas before it visits the first.

| | before | after |
| --- | --- | --- |
| allocations a commit in `consensus`, `host`, `route`, their messages and timers, at 11,000 to 12,000 a second | 59 | 39 |
| a large turn's median time for each message, with prefetching switched each second | 4 µs | 3 µs |
| the loop's share of the servers' CPU | 8.7% | 8.9%, and 9.3% later |

So the loop has only kept pace with the other layers, which got cheaper meanwhile: about 85 µs of 914. The changes were not timed apart, but for the prefetching.

## What binds it

Of the loop's 9.3%, the library is about 3, and writes to sockets 1.7. No other part has 1. The library still makes about 70 allocations a commit at 12,000 a second, six `Ready`s for each round.
Those go by the round, so by arithmetic they fall to 30 at 60,000.

| option | why not |
| --- | --- |
| Release 3.6, whose messages hold values | Reads no longer depend on the release. It might save three quarters of those allocations, and an estimated 5 µs at 40,000 a second. But it is the older line, and rests on a protobuf package that is no longer kept. |
| A Raft of our own | At most 3%, for the one part whose faults nobody else would find. |
| A link's reader runs the turn itself | It would save an estimated 3 µs. A turn may read the disk for a follower, and a hung disk would then silence the link. |
| No checksum on frames under TLS | 1%. It also covers the time that a frame waits in memory. |
