# A cheaper commit

The aim was 500 µs of server CPU for each commit of `publish.json`. **It was not reached.** A commit went from 1,517 µs to 1,229, and one of `hot.json` from 714 to 523.
[What was built](../docs/design/commit.md#batches) removes no step of a commit: we looked for a piece of work that could go whole, and found none above a twentieth.

## Where it went

One profile of all twelve nodes under `publish.json`, after 50 s, by the goroutine that did the work. It is from eight cores, at a third of the load and with a beat of 20 ms.

| | share |
| --- | --- |
| applying, on three replicas: commits 12%, expiry and swaps 3%, entering the memtable 3% | 19% |
| the HTTP server, TLS and the gateway, reads included | 21% |
| links between nodes, with the decoding that their goroutines do | 15% |
| stores: appending 7%, reading 3%, trash 2%, zeros 1%, tidying and scrubbing 1% | 14% |
| Raft's loop 7%, and its log 3% | 10% |
| Go's scheduler 5%, and its collector 2% | 7% |
| writing back 3%, queries 2%, re-coding's workers and planning 2%, lists of garbage 1%, digests 1% | 9% |

**Go's profile leaves a tenth out.** It summed to less than the processes had used. The kernel's figures for each thread showed the rest: the runtime's monitor thread, which no profile samples, took 166 µs of 1,508
and made 14 of a commit's 33 context switches. It sleeps for 20 µs at a time whenever the process has woken, and a wake-up costs a virtual machine about 12 µs.

## Each step

Single runs of `publish.json` at load 1, by the command of [entry 66](66-one-machine.md), on quiet virtual machines of 32 cores. "Waited" is how long the cores waited for the host, which spoils a run.

| machine | | µs a commit | p99, ms | waited, s |
| --- | --- | --- | --- | --- |
| first | as it was | 1,704 | 291 | 214 |
| first | timers 1 ms slack | 1,231 | 28 | 3 |
| first | the same, with 2 processors a node and not 6 | 1,260 | 280 | 59 |
| first | the same, with 1: only 7,000 commits a second | 1,257 | 8,741 | 30 |
| first | 2 processors, slack, and the compiler's profile | 1,164 | 60 | 15 |
| first | the same, and huge pages | 1,059 | 43 | 6 |
| second | all that was kept | 1,184 | 29 | 4 |
| second | the same without huge pages | 1,269 | 27 | 5 |
| second | the same with direct system calls | 1,391 | 37 | 46 |

The first row flatters the slack: the monitor thread itself fell from 101 µs to 30. We kept half a millisecond, at which it takes about 55. At 40 commits a second the median stayed at 4.2 to 4.3 ms.
[Entry 63](63-tails-on-small-machines.md) had found nothing in huge pages, on other machines. Here they gave 7 and 9%, and page faults fell from 4 a commit to 0.1.
The lean path and the recycled buffers were not measured alone. What they remove was about 5 and 3% of this profile, and the former 10% of `hot.json`'s.

## Before and after

146ef3d took turns with ead20bb, on a third machine, whose host was busy: in each run the cores waited 90 to 410 s. The newer commit has other work too, such as the index of layouts and fewer zeros in stores,
and was measured with the two trials of [entry 83](83-cold-rows.md).

| at load 1 | holds | p50, ms | p99, ms | µs a commit | the same, in seconds 24 to 34 |
| --- | --- | --- | --- | --- | --- |
| `publish.json`, before | 0 of 3 | 44; 22; 20 | 357; 62; 69 | 1,658; 1,516; 1,517 | 1,702; 1,590; 1,576 |
| `publish.json`, after | 3 of 3 | 21; 16; 17 | 49.9; 34; 38 | 1,262; 1,168; 1,229 | 1,329; 1,259; 1,313 |
| `hot.json`, before | 3 of 3 | 16; 15; 14 | 43; 43; 41 | 770; 714; 692 | 760; 720; 710 |
| `hot.json`, after | 3 of 3 | 14; 14; 14 | 27; 27; 27 | 523; 508; 539 | 530; 510; 560 |

## Beside etcd

`--find-max --data 0.2 --duration 30s` at db02320, on a fourth machine with a calm host, and three members of etcd as in entry 13. Each search was made once, and **each was cut off by our own time limit**
before it had narrowed to 7%. A search keeps one cluster, so its later trials have more data than the runs above, and the upkeep that the overloaded trials left.

| commits a second | held for 30 s | the next that failed | held for 5 s | ratio of those that held, and its bounds |
| --- | --- | --- | --- | --- |
| `publish.json` | 6,909 | 10,717 | 16,370 | **8.7** (7.8 to 13.5) |
| etcd | 791 | 883 | 1,023 | |
| `hot.json` | 17,873 | 19,969 | 29,506 | **7.1** (6.2 to 7.9) |
| etcd | 2,534 | 2,862 | 3,716 | |

So ten times is not shown for the one, and missed for the other. On new clusters on the second machine, `hot.json` held 18,624 with a p99 of 49.9 ms, and `publish.json` failed at 15,045, worst in its
last ten seconds, when all upkeep runs. Why it fails there was not found out.

## Not kept

- **Direct system calls for sockets**, which do not wake the monitor thread. Syncs and timers wake it anyway: `hot.json` took 508 µs with them and 491 without.
- **Fewer processors for each node.** They make fewer context switches, 6 a commit against 9, but the tail grows.
- **Another HTTP library**, on paper. Streams, interim replies, peers' links and S3 all rest on `net/http`, and would have had to move for the same gain that the lean path gives.
- **A layer in memory over a store's index**, on paper. The index is 5%, and half could be saved only where shards die within seconds, as they do with the timers of `varve dev` alone.
- **A second log in each store, for stripes**, on paper. Segments of copies would die whole, and a fifth of the disk's writes would go, but only 2 or 3% of the CPU.
- **`default.pgo`.** The tests build the server with several sets of flags, and each would compile everything again, for 150 s of CPU.

## What is left

A third is the kernel's: nine context switches, five writes and half a sync for each commit. By our count the 2,500 reads a second make half of the messages. The rest is about a thousand allocations and the misses of the
processor's cache that come with them, in no one place. A longer beat would cut the first, and cost latency.
