# 265. The busiest namespaces on separate machines

## The question

The target's namespace 0 makes 5,200 commits a second over 150,000 cold files, and its hot one 10,000. No run on separate machines has given an ordinary namespace more than 1,330,
and a home of two cores then held 1,700 ([entry 69](69-a-hundred-machines.md)). On 32 cores a replica borrows idle cores, and a message costs a tenth of what it does between machines, so that cannot tell:

1. Do replicas of two cores hold either namespace for five minutes, the hot one beside 16 GiB of abandoned uploads? If not, do four?
2. What does each role use of its machine, the network included? That sizes the run of the whole target.

The smallest set that can tell is one home and one cell: 36 stores of one core, four gateways of four, three meta nodes of two, and two generators of four. That is 66 cores.

The first run added a third, for the same machines: its median was 28 ms with nothing half busy. Is that the beat, which doubles because distance looks like a queue?

## The runs

Both are single runs of 300 s at 3dcccea4. A round trip took 2 ms and a sync 0.3, and the hosts withheld next to nothing. The machines were held for 20 minutes, or 22 core-hours.

| | `busiest.json`: namespace 0 | `staging.json`: the hot one, beside abandoned uploads |
| --- | --- | --- |
| commits a second | 5,097 | 5,316 from one generator of two |
| p50; p99 of its publishes, ms | 28; 45 | 29; 87, and 29; 83 for the neighbours |
| other p99s | `full-blocks` 52, copies 68, reads 37 | |
| cores of the leader's machine; of its process | 0.81; 0.47 | 0.88; 0.55 |
| a follower's | 0.50; 0.37 | 0.57; 0.43 |
| all gateways' | 3.1; 1.3 | 3.7; 1.5 |
| all stores' | 4.6; 2.1 | 4.7; 2.1 |
| most memory of a replica | 1.2 GiB | 2.2 GiB |

**Replicas of two cores carry either with over half to spare**, so four were not tried. We had expected them to be the limit. The network costs a gateway more than its own process does.

**Neither run holds.** In the first, only `full-blocks` missed, with 98.7% on time. One generator had a single job of that group, and a p99 of 62 ms. The other had two, and 43. So its publishes waited for each other in the generator.

In the second, a second's p99 was either about 40 ms or 80 to 130 while staging filled. After that, when most uploads were refused, it was mostly 40 to 60. The likely cause is that 64 MiB pass through the hot home's own gateways
and stores in one burst, but that was not shown. At the end 14 GiB were staged.

**A median of 28 ms on idle machines is waiting**: half a beat of 16 ms, four round trips, and the pauses of links and leader. [Entry 266](266-the-target.md#a-shorter-beat) tried a shorter beat.

## What went wrong

The trials of the beat needed a second start of the cluster, which had not been rehearsed, and failed on a file left by the first. That wasted six minutes. Then the machines were given up before we saw that the generators' folders
had been too large to fetch. So of `staging.json` only one generator's summary is left, and its count of wrong answers is lost.

The processes' usage also showed that the first guess at the target's size, 230 gateways and 40 homes, was more than twice too large.
