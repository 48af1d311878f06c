# 144. A cheaper beat of Raft

## The problem

Raft's loop and log took 203 µs a commit, against a budget of 25. Messages and syncs were shared by all groups already. What is left goes by the **round**: one group's entries in one beat.
With 200 namespaces and a beat of 4 ms, there were nearly as many rounds as commits.

A round costs about 90 µs over three replicas, nearly all of it in misses of the cache. It made 295 allocations, and about 150 of those are in the Raft library, whose messages have a pointer for every number.
So the roofline with this library is the number of rounds: 200 groups in every beat of 12 ms make 17,000 a second, which at 60,000 commits is 25 µs each.

## What was changed

1. **News of a commit gets no answer.** Raft sends it as an empty append, and the answer went through the follower's log, back to the leader, and into Raft again. To Raft the missing answer is a lost message.
   After three heartbeats an empty append is answered again, so a lost acknowledgement is still found.
2. **A commit index alone is no write.** It goes with the group's next entries, or at the tick. It was never synced sooner than that.
3. **The leader's beat grows with its load**, from 4 ms to 12 at 64 requests a beat. Messages are decoded into one allocation, and those that are sent are used again.
4. **A voter that keeps overtaking the notaries is waited for longer.** It was late after 10 to 20 ms, which a sound one often is on a busy machine. Each note has a file written and synced on other nodes.
   While most notes turn out needless, the wait grows, up to 25 to 50 ms. It shrinks again within 6 s.

## What each gained

| change | measured by | before | after |
| --- | --- | --- | --- |
| 1, 2 and the allocations | `BenchmarkBeat`: allocations a round, with the test's machine and the tables, which changed too | 295 | 230 |
| the same | its CPU, three runs on busy cores | 95, 77, 90 µs | 95, 95, 70 µs |
| the leader's beat at 40% of the new length, which is about the old; at 100% | 32 cores, 23,000 a second, switched within each of two runs: writes a second | 37,400; 44,200 | 32,200; 30,600 |
| | the servers' cores | 21.3; 19.6 | 19.7; 18.7 |
| at 100%; at 150% | the servers' cores | 19.7; 18.7 | 20.6; 18.0 |
| 4 | 16 cores, 12,500 a second: calls to notaries a second | 306 | under 210, where the list ended |

In the calm part of the second run the median was 20 ms at 40%, 28 at 100% and 37 at 150%. So the longer beat buys about 5% of the CPU with 8 ms. The other parts stalled whatever the setting, while the host withheld two or three cores.

## Not done

| option | why not |
| --- | --- |
| An older release of the library, whose messages hold values | It might save 40 allocations a commit at full load, and an estimated 10 µs. But the backing of reads rests on how this release asks for them. |
| Fewer threads for each node: 2 for 4 on 16 cores, 3 or 4 for 6 on 32 | It took 5 to 8% less CPU in four trials, two of them overloaded. But the leader of a hot namespace needs the threads. |
| `SCHED_BATCH`, or pinning each node to 4 or 8 cores | No difference beyond the noise. |
