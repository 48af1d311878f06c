# 187. What is left of applying

## The problem

On `publish.json`, with 12 nodes on 16 cores, applying took 28% of the servers' CPU. Half of that was in the tables, and the other half was spread over a hundred functions, none above 3%.
The same code takes about 25 µs a commit in `BenchmarkLife/busy`, and two to four times that in a node. A node applies an entry of two commits and turns to something else, so each line of code and of state is fetched again.
The roofline of [130](130-applying-without-allocating.md) stands: 12 µs on a replica.

## What was done

Shares are of applying, from profiles of 8 s near saturation. They were taken while the tables and the rows of packs changed too, so each is given against the total of the first profile, scaled by the commits done.

| change | before | after |
| --- | --- | --- |
| A batch's result is a list of version numbers. It was two messages for each commit, made, hashed, sent and decoded. | 114 MB allocated in 8 s | 48 MB, for a quarter more commits |
| The index of requests keeps 8 bytes for each, in one array for a span. It was a map of spans, and in each a map of 24-byte IDs. | 2.3% | 1.2% |
| The gate reads the stores from one flat array, and not from a map of messages. | 3.7% | 1.7% |
| A replica looks at the node's four lists of groups only when its own state has changed. | 2.4% | 0.6% |
| A batch and the files that it reads are decoded in memory that is used again. Expiry reads history in place. | 262 MB allocated in 8 s | 50 MB, for a tenth fewer commits |
| The header, the settings and the requests' slots are fetched while the entry is decoded. | not timed by itself | |

In the benchmark, where all of this is warm, the first three together with a plan without a map took an entry of `hottest` from 964 to 903 µs, and left `busy` as it was (35 and 37 µs). The last two took them from 595 to 582, and from 32.7 to 31.6.

With [186](186-dead-files-in-history.md), the hashed tables and flat rows of packs, applying fell from 28% of the servers' CPU to 18%. That is still about 170 µs a commit over three replicas, on 16 busy cores at 12,500 a second. **The budget of 70 is missed.**
Most of it goes by the entry, and an entry then holds under two commits.

## What failed

The scratch memory comes from a `sync.Pool`, so a node has one for each processor, and each might be cold. Four ways took turns every 96 ms within one run (the commit "Try one scratch for a node, and fetching it early, in turn with the pool"):

| | CPU in `Apply` |
| --- | --- |
| the pool | 1.57 s |
| the pool, with the scratch and its slabs fetched ahead | 1.80 s |
| the scratch that the node used last | 1.70 s |
| that, fetched ahead | 1.73 s |

The machine was crowded, and the samples are few. Neither gains, so the misses are probably those of code.

## Set aside

- **Flat entries, applied by a second machine for plain commits.** Decoding is 8% of applying, which is 1.5% of a commit. The conditions, the gate and the outcomes would be written twice.
- **One row for an entry's outcomes and history, and the lease's count in the header.** A row costs about 0.3 µs in the hashed tables. Outcomes and history have different lives, and quotas read the lease. At most 4% of applying.
- **One table of requests.** As in 130: level 0's three tables must stay, so it would be a fourth.
