# 120. A door with few allocations

## The problem

At 5,800 commits a second, the door made 137 allocations a commit, and took 172 µs. That counts the lean path, `api`, `access` and TLS, and not the gateway behind them. The whole commit was to make 100.

The roofline is three system calls for each of 1.3 requests (a read, a write, and a read that finds nothing) and AES. Those took about 30 µs a commit in the same profiles.

## What was done

| before, for each request | now |
| --- | --- |
| three deadlines moved, and two timers | One timer, for a slow sender, a client that leaves, and `102 Processing`. A deadline moves only once it has passed. |
| two maps of headers, a request, its two copies, a URL and a body | The maps are used again. The rest is one allocation, and the head's text another. |
| `context.WithCancel`, and values on top of it | A context that is made only if somebody waits for it, and two small ones. |
| a 32 KiB buffer, held while the commit waits | It goes back as soon as the body has been read. |
| Basic authentication decoded | The header's SHA-256 finds the access key. Whether that is revoked, and its rights, are looked up in the map each time, as before. |
| each part of a publish copied, and decoded into new messages | Decoded from the buffer, into an arena that is never reset. |
| unknown fields found through the descriptors, for 7 µs a commit | A flat table. |

All but the last row were measured together, since each alone is below the noise: **22 allocations and 109 µs**, from one profile of 8 s each. Of the 22, six are the map of a file's metadata, and two went with the last row.

## Choices

**The request itself is not used again.** Work may outlive its handler and keep the context, and a closure that kept the request would then see another caller's. One allocation of about 600 bytes rules that out.
For the same reason the arena is never reset: the pipeline may keep what it is given, and the garbage collector frees it.

**No event loop.** It would save the read that finds nothing, and a goroutine's stack. It would need its own TLS plumbing, and a second set of handlers, and would not run on simulated time. Not built.

**Pools gain less than was expected.** What another core used last costs 250 ns a line ([119](119-the-generator-and-the-client.md)), which is more than a small allocation. Allocations fell six times, and CPU by a third.

## A bug on the way

A late download never said `102 Processing`. The old wrapper stopped its timer as soon as a handler touched the headers, and a download sets `Cache-Control` first. Its client then took the gateway for silent, and hedged without limit.
The announcement now belongs to `lean`, for both of its paths.
