# 201. Waking a door's connections by the beat

## The problem

A gateway has hundreds of connections, each used a dozen times a second. Every request woke a thread by an interrupt between cores, ran through cold code, and then waited 8 ms for its batch. Then came a read that found nothing.
On 16 saturated cores the door took about 135 µs a commit: 35 to send, 24 to receive, 12 for the head, 12 for the parts, 7 for the key, and the rest in small pieces. The scheduler came on top.

The roofline is one receive, one send and AES for each of 1.4 requests: about 45 µs here, since on loopback the sender also pays for delivery.

## Options

| option | |
| --- | --- |
| an event loop with handlers that never block | A second set of handlers, and a pipeline of callbacks. Not built. |
| a pool of workers | A worker waits 20 ms for its commit, so its stack is as cold as a connection's. Not built. |
| one goroutine writes a batch's answers | A send takes 17 µs, whoever makes it. Not built. |
| an arena for each request's parts, used again | It would be a dozen cold objects ([120](120-a-door-with-few-allocations.md)). Not built. |
| **a goroutine for each connection as before, woken by the door's own poller** | Nothing above the socket changes, and simulated connections need nothing. |

`base/socket` takes a descriptor away from Go's poller, and gives it to an epoll that is looked at every 2 ms while it is busy. Nobody sleeps in that epoll, so a request's arrival wakes nothing.
The ready connections are linked in chains of twelve. Each wakes the next as it starts, which Go then runs on the same thread, unless that takes long. Woken together, they would be spread over all threads.
Since the poller says when a socket has bytes, the empty read is gone.

A beat would ruin a client that asks again at once, so only a connection whose requests mostly come 20 ms apart is parked, and only among 32 or more. A write that has to wait, or a return to `net/http`, ends the parking.

## What it gained

Three clusters of three nodes at the same time on 16 cores, with 3,900 commits a second each. The figures are µs a commit.

| | servers | under the door, with the gateway's work | scheduler |
| --- | --- | --- | --- |
| before | 1,026 | 275 | 92 |
| `recvfrom` and `sendto` | 997 | 249 | 86 |
| and the poller, and fetching together | 928 | 238, with 22 for first-touched memory | 68 |

On 32 quiet cores at 26,500 commits a second, the servers took 650 and 692 µs without parking. With it they took 609 and 610, and 666 and 663 as the machine's first cluster, which pays for new memory.
The median publish took 12 to 13 ms without, and 13 to 14 with, or 20 in that first cluster.

It costs a parked request 1 ms on average. **The budget of 50 µs is missed.** What is left beside the kernel is flat: no function has 4 µs.

## Not kept

The same for the generator's end, with a beat of 1 ms ("client: try one poller for all of a process's connections"), took it from 136 µs to 122, and added 1.2 ms to the median. On 16 crowded cores it showed nothing.
Only a process with thousands of clients would gain, and the generator would no longer wait as a separate program does.
