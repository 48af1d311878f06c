# A refusal that was lost

We took admission out of the overload scenario to see the test fail. It did, but one job also got `unavailable` from a gateway that was healthy: its connection had been reset.

A large publish asks first (`Expect: 100-continue`), and is told to go on, since the gateway must read its first change before it sets room aside. If there is none, the answer is
`overloaded` while the body is on its way. When net/http leaves a body unread it waits half a second before it closes, so that the reset does not overtake the reply.
It omits that for a request that asked first. Go's client drops a reply when its write fails, so it took the gateway for dead, missed the time to retry, and sent the bytes again.

Four jobs each made 100 publishes of 4 MiB to a namespace whose staging was full, with no time for retries, on a crowded machine:

| | attempts | reset | publishes that ended as `unavailable` |
| --- | --- | --- | --- |
| before, one run | 546 | 189 | 43 of 400 |
| after, two runs | 800 | 0 | 0 of 800 |

The server now waits for these requests too, whatever the door and the error. We did not try reading the body to its end, which would take the very bytes that are being refused.
The cost is a connection that stays for half a second, and a client that sends without listening waits as long.

The scenario had not shown it, since a client prefers any answer that it has had to a later silence.

## What found nothing

- Every buffer of both pools was written over as it was given back, and the tests of the doors, the gateway, packs, the store, upkeep, the transport and whole nodes were run under the race detector.
- 60 connections sent 20,000 requests to the lean path and net/http: pipelined, cut at random, chunked, and at the edges of each limit and timer. Each got its own reply.
