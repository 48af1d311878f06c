# 262. Thin traffic

**The problem.** With 500 processes on one machine, at a twentieth of `tidewater.json`, a commit cost 5,200 µs beyond the idle cost. The aim was 1,730. **It is missed: the best run has 3,174.**

`scripts/many-nodes.sh /dev/shm` repeats the runs. Add `400 60 40 --down-after 10s --lease-life 1m --recode-after 10m --trash-for 1h` for the default timers, under which nothing is re-coded within a run.

## Where it goes

Writes to links were counted by the kind of their first frame, at 3,000 commits and 630 reads a second, after the changes below.

| for | messages a second, with answers |
| --- | --- |
| Raft: an append, its answer, the commit and the result's sum, for each of two followers | 16,900 |
| shards to three stores | 11,600 |
| proposals | 4,100 |
| reads: queries, their cross-checks, and the bytes | 4,900 |
| the counter that shows an old disk, from each node that has synced to its six watchers | 4,500 |
| orders to erase, and the stores' questions | 6,000 |
| re-coding, verifying and backup | 5,000 |
| watching, warm links, and comparing delays | 12,300 |

The 40 gateways sent 1,940 batches a second, so **a batch has 1.4 commits and costs 16 messages**. Nearly each wakes a process whose memory has left the cache, and all in a message costs 200 to 300 µs.
No function stands out: Go's scheduler has a fifth to a quarter, sockets a fifth, and applying commits about 5%. So the roofline of this protocol, for a commit that waits for no company, is above 2,200 µs here.

## The runs

Single runs. The 32 cores lay on a crowded host, which kept them waiting for a quarter to three quarters as long as they ran. So trust the counts, and not the times.

| build and timers | cores | messages a commit, with the idle ones | packets, without | µs with the idle cost | without |
| --- | --- | --- | --- | --- | --- |
| 3dcccea4, timers of `fleet.sh` | 32 | 27.4 | 33.8 | 6,747 | 3,295 |
| b0b65678, the same | 32 | 21.5 | 26.8 | 6,232 | 4,858 |
| 31899625, the same | 16 | 21.7 | 28.0 | 4,696 | 3,473 |
| b0b65678, default timers | 32 | 18.4 | 24.7 | 5,608 | 3,844 |
| a little later, default timers | 16 | 18.8 | 24.7 | 4,269 | 3,174 |
| b0b65678, `--beat 32ms` | 32 | 17.0 | | 6,212 | |
| b0b65678, 1,000 processes | 32 | 26.8 | | 7,280 | |

The last column rose since the idle cost that it leaves out fell by 6 cores, and the total by less: a node that is awake anyway pays little for its timers. The run with the long beat fell behind.
The last build of [journal 260](260-an-idle-node.md) was run only beside other heavy work. It got 9 cores and made 1,274 commits a second, which tells nothing. A second try was stopped for lack of memory.
No run held a p99 of 50 ms, and none had a failed operation, a wrong answer or an election. The 1,000 formed in 33 s, and in 53 s on 16 cores.

## What was changed

- **No sign of life is asked for after an answered call**, and watchers send half as much. On 46 nodes, which are one cell, that took 25.2 messages a commit to 20.9.
- **From 64 stores on, a gateway stays with a copyset** for 4 s or 1 MiB. Its links then carry a message every few beats, so TCP's acknowledgements ride along and its window stays open, and a lease's shards lie on few stores.
  Each stay is drawn by free space, so shares and the chance of loss are as before. It ends at once if a store lags. Its gain was **not measured by itself**: packets a commit did not fall on the 46 nodes, and fell by a fifth on the 500.
  One copyset for all gateways of a cell would share syncs too, but at full load would give three stores the work of 36.

## What was not

| option | would save | why not |
| --- | --- | --- |
| a longer beat while traffic is thin | a fifth of the messages, as measured above | every commit would wait, to spare machines that are idle |
| fewer homes while traffic is thin | most of Raft's messages | a rise of the load would wait for snapshots |
| telling only one follower of a commit at once | 2 messages of 16 | a result would wait for that one, and not for the quicker |
| a follower of three that takes an entry as committed once it and its leader have synced it | 4 of 16, and a round trip | it changes the rules of consensus, where a commit may also need notaries. It is the best next step, and needs its model first |
