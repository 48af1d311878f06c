# 121. A home for the commit

No file owned a commit. A publish went through `publish.go`, `upload.go`, `confirm.go`, `batch.go` and `request.go`, all of which reached into one `Gateway`
of some thirty fields that reads used too. In `meta`, the client that finds a leader and the server that admits and stamps had their methods in the same files.
The path is about to be rewritten for speed, in several places at once, so it was cut first, with no change of behaviour.

## The cuts

| package | owns | the work that it makes separate |
| --- | --- | --- |
| `metadata/route` | finding a leader, retries, doubt, the kinds of message | one envelope for each leader and beat |
| `metadata/host` | admitting, stamping, cross-checks, a leader's duties | followers that push their sums |
| `gateway/commit` | `pipeline.go`: bind, store or verify, batch, propose, reply | a lone commit as a batch of one; one verifier |
| `gateway/upload` | blocks, packs, the spool, a lease's budget | an upload that does not allocate |
| `gateway/read` | downloads and listings | batched reads |
| `gateway/bind` | which namespace and version a request means; asking it | |
| `gateway/admit` | the queues, the memory, and the records of requests | one function that admits |

## Options

| option | why not |
| --- | --- |
| Only `commit`, `upload` and `read`, as planned | Reads and commits both look names up, ask, hold versions and borrow from the same buffers. Left in `gateway`, that is a cycle of imports, or an interface with one implementation. In `commit`, a read would depend on the write path. Hence `bind` and `admit`. |
| `Gateway` forwards to its parts, or embeds them | No door would change, but nobody could tell from a call where it goes. Doors say `gateway.Commits.Begin` and `gateway.Reads.Open`. |
| The batcher in a package of its own | It needs a publish's evidence and its doubt, and the next change merges the two paths. Only laying small blocks into packs went to `upload`, since that read an upload's buffer. |
| Each package takes its tests | 31 of the gateway's 32 files of tests share a rig, and most stop a publish between two stages, which only the inside of `commit` can. So they are there, those of reads and uploads too, and the rig joins the parts itself. Likewise those that need three replicas are in `host`, those of retries too. |

## What it cost

- Allocations under the gateway's frames, for 1,000 publishes of 4 KiB one after another, with every allocation profiled: 118.7 each before and 118.7 after, in two runs of each. No goroutine or channel was added. Speed was not measured.
- The same 184 tests. Those that reached across what is now a border use `Upload.Drain` and `Upload.Lease`, `Client.Leader` and `Client.Outlasted`, or ask the namespace, and a few time-outs are exported for tests alone.
- One knot is left. A fresh read leaves with the next batch, so `bind` needs the batcher, which is made after it. `commit.New` hands it over with `PiggybackOn`. One envelope for each leader would end that.

A wrong guess was that `meta` would part by whole files, but for `withdraw.go`. Five more had both halves, and the client and the server also share the sum of an answer and the test of its shape. Those are in `route`.
