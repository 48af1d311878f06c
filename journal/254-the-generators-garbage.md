# 254. The generator's garbage

**The problem.** At 40,000 commits a second, the only seconds with a p99 over 50 ms were those of the generator's own collections, one in ten. The gateways did not see them.
And the generator takes 122 µs a commit, against an aim of 70.

## Collecting early does nothing here

The nodes start their collections long before the heap is full, so that no goroutine has to help. The same was tried here ("lab: start the generator's collections early, so that no job has to help").

| a collection under load, on 16 cores | lasts, ms | CPU of jobs that help | of the collector's workers |
| --- | --- | --- | --- |
| left to the runtime, load 1.8 | 83; 60 | 206; 158 | 121; 115 |
| started early, load 1.5, on crowded cores | 110 | 386 | 198 |

The jobs' share is the same. The likely reason is that Go has a goroutine with any debt scan 64 KiB at least. Thousands of jobs, which each allocate a little, then owe more than there is to scan. It was taken out again.

## Less garbage

So a collection stops the jobs whatever is done, and can only be made rarer. More ballast would take memory that a run of five minutes lacks. A call left 3 KB:

| | bytes | now |
| --- | --- | --- |
| the watchdog, the hedges' state, and their timer | 550 | The client keeps one for its next call. |
| the reply's record | 400 | It is borrowed once the answer has come. |
| the text of the reply's head | 300 | A connection keeps the last. Those of one second's commits are the same. |
| the commit's options | 190 | They are encoded in the part's own room. |

[Entry 200](200-a-jobs-state-side-by-side.md) wanted a proof that nothing still holds an attempt's state. Another goroutine comes to know it in three ways: the hedge's timer, the watchdog's, or a context.
It is kept only if the first was stopped before it fired, and the other two were never made.

A commit now makes **25 allocations where it made 33**, and allocating takes 4.9% of the generator's CPU where it took 7.0. By the table, collections should come half as often.

**The CPU did not measurably fall**: 121 µs a commit at load 1.5 on 16 cores, against 123 at 1.8. The kernel, TLS and Go's scheduler are half of it.

## Set aside

Starting all arrivals of a millisecond together would spare the scheduler a part of its 18%. But the store would be sent batches that its users do not send.
