# 119. What the generator and the Go client cost

## The problem

The generator shares the machine with the servers. It took 244 µs and 88 allocations a commit at 5,800 commits a second, which at 60,000 would be half of 32 cores. The aim was 70 µs, with every check kept,
the public client, and each job on its own connections. **That aim is missed.** It takes 166 µs at 28,000 a second, and 52 to 56 allocations.

## The roofline

A commit of `publish.json` is about 1.3 requests. Each needs a write, a read, and a read that finds the idle socket open. On loopback the writer also pays for delivery. In the leanest run below the kernel took 34 µs a commit,
and AES and making the content 5 µs. So about 40 µs is the floor with sockets of its own for each job.

## What binds it

The profile is flat: outside the kernel no function has more than 2%. One that only takes a lock and updates two fields of the job's client cost 0.7 µs a commit. That is one miss of the cache. A small program measured those on the same virtual machine:

| a dependent read | small pages | huge pages |
| --- | --- | --- |
| within 4 MiB | 163 ns | 178 ns |
| within 32 MiB | 343 ns | 208 ns |
| within 256 MiB | 462 ns | 208 ns |

A line that another core has just written took 250 ns, for seven pairs of cores in eight.

A job acts twelve times a second, and waits 15 ms for each answer. So its client, TLS state, socket and stack are cold twice in each operation, and are often taken up by another core. By those prices an operation waits for memory
two or three hundred times. **The first guess, that allocations were the cost, was wrong:** a third fewer gave about a tenth.

## What was tried

A first step, "client: make small requests without net/http's types", wrote requests and read plain heads by hand, made the watchdog's context and timer only when needed, and recycled bodies. Two more were tried with it and removed, since three runs showed no gain:
"client: read and write the pool's sockets without telling the scheduler" and "load: keep one context and timer for each job". **The figures of all three were lost**, and were not measured again. "Before" below includes the first step.

Against a responder that keeps only labels and versions, at 18,400 commits a second, on eight cores of its own. One run of 5 s each; each row includes those above it. The same program gave 161, 181 and 199 µs within minutes, so only the counts are sure.

| | allocations | µs, 8 processors | µs, 3 processors |
| --- | --- | --- | --- |
| before | 83 | 161 | 144 |
| the goroutine that rested last takes the next arrival, in place of one for each job | 83 | 171 | 150 |
| the ledger without maps; parts encoded, and commits translated, in memory that is used again | 60 | 153 | 139 |
| one context and timer for many operations (the removed idea, now pooled) | 52 | 156 | 129 |
| arrivals released once a millisecond (not kept) | 52 | 174 | 119 |

On a cluster of 12 nodes and 32 quiet cores, at 17,300 commits a second, two runs of 6 s:

| | µs a commit | p99 of publishes |
| --- | --- | --- |
| before | 242, 233 | 32, 30 ms |
| the three kept steps | 203, 218 | 30, 28 |
| and the heap touched before the timed part | 223, 218 | 28, 28 |
| and huge pages | 205, 203 | 28, 27 |
| and 5 processors in place of 10 (not kept) | 166, 178 | 28, 28 |

- **Huge pages alone** first showed nothing (184 and 179 µs, against 181 and 199), and made the tail worse (80 and 58 ms, against 22 and 41). Each first touch then clears 2 MiB while jobs wait. So the heap is touched beforehand.
- **Fewer processors** are the largest gain, since waking threads was a fifth of the cost. But the gain is there only while the machine has cores to spare. With too few the generator falls behind and spoils the run:
  with 2 it did 12,000 of 18,400 a second. `GOMAXPROCS` is there for whoever knows the load.
- **Releasing arrivals by the millisecond** also bunches what the servers get, which would ease the workload.
- **Giving an arrival to the job that rested last** would keep four jobs in five unused, and the rest warm at both ends. That too eases the workload, and was not built.

What is left is an event loop that keeps each job on one core, with its state side by side. That would no longer be the public client.
