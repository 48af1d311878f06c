# 316. Two trials on garbage collection, without results

**The problem.** A batch waits for three replicas and up to nine stores, so most commits meet some node's garbage collection. With collections put off, the p99 at 40,000 commits a second fell from 76 ms to 42 ([244](244-the-tail-in-the-steady-state.md)).

Two trials were written, which switch their ways by the wall clock within one run. **Their results were lost, and it is not known whether they ran to the end.** What follows is from reading them. The first is on the branch `speed-try`, and the second in the history of `main`.

| commit | way | the hope | against it |
| --- | --- | --- | --- |
| "Try collecting without idle markers, and on all nodes at once" | have the runtime begin one of its periodic collections, in which no idle processor marks | marking takes fewer cores from the other nodes | it writes a private variable of Go's runtime, and needs the linker's check turned off |
| the same | all nodes collect at the same moment, every 4 s | commits meet one collection in place of twelve | if that one delays over 40 ms of the 4 s, it is still the p99; and a fixed period bounds no garbage |
| "Try three ways to take the heap off a commit's path, by turns" | no idle markers, when a collection is due | as above | as above, and the heap goes unwatched for 0.6 s |
| the same | begin 3 ms before the gateways' beat | the first pause falls between two batches | marking may outlast a beat, and the second pause falls anywhere |
| the same | touch the heap's pages ahead | no page fault on a commit's way | it [was removed](242-page-faults-ahead-of-the-heap.md) once: up to 48 MiB more, and no gain shown |

## The choice

None is kept, and none was timed again. Each either depends on the runtime's insides or lets the heap grow further, where [journal 296](296-a-small-heaps-garbage.md) had just bounded it.
The machine's time went to [the figures of the code as it is](315-the-figures-a-fourth-time.md). So these ways are neither shown to help nor shown to fail.

Before trying them again, run five minutes at load 4.15 on a quiet host. Load 3.8 holds there without them.
