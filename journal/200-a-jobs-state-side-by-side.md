# 200. A job's state side by side

## The problem

The generator took 170 to 200 µs a commit, against an aim of 70, and 6 GiB after five minutes at 20,000 commits a second. `perf`, with the kernel's stacks, gave this on 16 saturated cores at 10,900 a second:

| µs a commit | |
| --- | --- |
| the kernel: sending 26, receiving 7, the look at an idle socket 3 | 36 |
| Go's scheduler, its poller and its monitor thread | 16 |
| TLS and package net | 17 |
| new connections ([202](202-jobs-that-stay-home.md)) | 20 |
| the client's own logic and encoding | 69 |
| the ledger 16, the report 6, the schedule 7, and the rest | 54 |

Functions that take a lock and change two fields cost 2 µs. A line of a job's state costs 0.4 to 1 µs on a loaded virtual machine, and each pointer that is followed waits for the one before.
One processor with a core of its own, never idle, still took 253 µs on a crowded host. So neither cold code nor lines that move between cores are the main cost.

## The roofline

A commit is 1.3 to 1.4 requests, each on a socket of its own. The first three rows are what any Go program pays for that here: **about 70 µs, which is the whole aim**.
The cost model's generator does little more. It copies its bytes from one megabyte of noise, checks no answer, keeps no ledger, and has no retries, hedges or time limits.

## What was done

- **Fetch together.** `base/prefetch` asks for a whole object, or a set of them, at once. A connection knows where its TLS state, its keys and its poller's record lie, by reflection. It asks for them, and for its goroutine's stack, just before a system call, which hides the wait.
- **No pointers on the way.** The client holds its gateways, its pool and its last namespace by value. Its maps of exceptions are nil while empty. A connection keeps the text of its usual headers.
- **`recvfrom` and `sendto`**, without telling the scheduler, in the client as in the nodes. The monitor thread's 4.6 µs went, and so did 3 in the kernel's layer of files.
- **A time limit whose timer is left running**, and whose context takes one hook without allocating.
- **The report counts 512 operations at a time:** from 5.5 µs to about 2.
- **The ledger** links each path's writes from the newest, 32 bytes each, outside Go's heap. Ending a publish fell from 7.1 µs to 3.4.
  Twelve million commits of two files, which is five minutes at 40,000 a second, take **1.0 GiB**. Most of the 6 GiB had been garbage that the collector allowed in proportion to the ledger.
  No check was dropped, and a path's history now reaches back 1,024 writes, where it was 512 to 1,024.
- Bodies of up to 192 KiB go through the client's own pool.

## What it gained

Three clusters of three nodes ran at the same time on 16 cores, so that all met the same noise. Each had 3,900 commits a second, for 9 s.

| | µs a commit | allocations |
| --- | --- | --- |
| before | 281 | 68 |
| all but fetching together, and the larger bodies | 250 | 44 |
| and fetching together | 239 | 47 |

On 32 quiet cores, at 26,200 commits a second against one cluster, it went from **184 µs and 55 allocations to 158 and 33**, in runs of 5 s. Other runs gave 136 to 156, and 137 at 37,600 a second. **The aim of 70 is missed.**

With 5 processors in place of 10 it took 123 µs against 148, with the same tail. That is still not the default: at 40,000 a second it keeps five busy, and so needs most of the ten.

## Wrong guesses, and what is left

- Fetching together was expected to give a quarter. It gave 4 to 8%, and its instructions take 4.5 µs themselves.
- Extra acknowledgements showed as 6 µs at the door, but only in runs that had fallen behind. In a healthy run the door sends 0.03 for each request. The client sends 0.74, of which about 0.55 cannot be avoided at a job's rate.
- A commit still leaves 3 KB of garbage, in some 30 allocations. To use an attempt's state again would need a proof that no timer, hedge or transport still holds it.
