# The busiest namespaces on separate machines

## The question

The target's namespace 0 makes 5,200 commits a second over 150,000 cold files, and its hot one 10,000. No run on separate machines has given an ordinary namespace more than 1,330,
and a home of two cores then held 1,700 ([entry 69](69-a-hundred-machines.md)). On 32 cores a replica borrows idle cores, and a message costs a tenth of what it does between machines, so that cannot tell:

1. Do replicas of two cores hold either namespace for five minutes, the hot one beside 16 GiB of abandoned uploads? If not, do four?
2. What does each role use of its machine, the network included? That sizes the run of the whole target.

The smallest set that can tell is one home and one cell: 36 stores of one core, four gateways of four, three meta nodes of two, and two generators of four. That is 66 cores.

The first run added a third, for the same machines: its median was 28 ms with nothing half busy. Is that the beat, which doubles because distance looks like a queue?
