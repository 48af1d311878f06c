# 145. Writing to a link without a hand-off

## The problem

Each connection had a goroutine that wrote for it, so that no sender would ever wait for a socket. At 5,900 commits a second Go's scheduler took 14% of the servers' CPU, half of it in `futex`.
To make a goroutine runnable, Go wakes another thread, and on a virtual machine that costs about as much as the write itself.

## Options

| option | decided |
| --- | --- |
| The sender writes, with a short deadline | Not possible. A TLS connection is broken for good once a write has timed out. |
| One writer for all links | Not built. One peer that has stopped reading would hold up the rest. |
| **The sender encrypts, and offers the records to the socket** | Chosen. What the socket does not take at once stays beneath TLS, and the link's writer is woken to send it. So is it for more than one chunk. |

Sockets never block, so on Linux they are also read and written by raw system calls, of which the scheduler does not hear. That holds for the doors' connections too.
With the race detector the usual calls are kept, since they tell it that a read follows its write.

A connection that has no descriptor still uses the writer. That is a node's link to itself, and every link of the simulation, which therefore does not test this path. The tests with real processes do.

## What it gained

One run of each, on 16 cores, at 5,880 commits a second.

| | before | after |
| --- | --- | --- |
| CPU a commit | 1,527 µs | 1,459 µs |
| `futex`, as a share of it | 7.3% | 6.0% |
| writing to links | 8.7% | 8.9% |
| a small publish, median | 13.4 ms | 12.8 ms |

The total is at the edge of the noise. The guess had been 8%. Most wake-ups turned out to be at the receiver: a process that has gone idle, and then the hand-off from the link's reader.
Those go away by themselves as the load rises. At 14,000 a second `futex` is 1.7%, and the whole scheduler 45 µs a commit.
