# 51. S3 from a library, on the node's own port

**The problem.** S3's signatures, chunked bodies, checksums and errors are many small rules, and a maintained library should hold them. versitygw v1.8.0 has them all.
But it comes as a server, on fasthttp, and Varve's port, TLS, time-outs and simulated network are those of `net/http`.

| option | for | against |
| --- | --- | --- |
| versitygw's server, with Varve as its backend (read, not built) | Routing and parsing come too. | It opens a port of its own, and its TLS option takes a type from an internal package. It sets no time-outs, and reads an XML body whole. It has its own accounts and ACLs, and links about 60 modules. |
| **Its packages under a `net/http` handler** | One port, one TLS rule, one guard and one patience for both doors. The door can refuse every header that it does not know. | The routing table and the handlers are ours. It adds 20 modules to `go.mod`. |
| All our own (not built) | No dependency. | Every rule of signature version 4 to get right, and to keep right. |

The library reads a request through a fiber context, so the door copies the headers into one. The body never passes through fasthttp.

**What the library lets through.** Reading its decoder of signed chunks showed three things, which `chunks.go` guards against and `test/s3` sends:

- It checks a chunk's signature when it meets the next chunk's header. A body whose last chunk is changed, and whose closing chunk is left off, ends with no error.
- A chunk of size -1 makes it panic, which would have cost the gateway a buffer for good.
- The decoder of unsigned chunks gathers a line of any length.

It also takes a presigned URL that begins at any time in the future, and refuses version 2 URLs, which boto3 makes unless told otherwise. The door has a few lines for each.

**Guessed wrong.**

- XML was bounded by its bytes and its tags. 96 documents of 600,000 attributes each then took a node to 553 MiB, where the test allows 512. With attributes counted too, and a body read into one buffer, it is 335 MiB.
- `aws s3 sync` passed, but once took 65 s in place of 5. Go's server sends no `100 Continue` for an empty body, and botocore then misreads the next reply on that connection
  and waits a minute. The door now sends it, and the tests' clients may not retry.
- A request without an ID first asked the namespace for its logged time, and every S3 write is such a request. A gateway now remembers the time for ten seconds.
- The door first refused a request from another time as S3 does, with 403 `RequestTimeTooSkewed`. Seed 2 of `make faults` moved a gateway's clock, and sound clients were told that they were at fault,
  which ends a job. No other node's clock can settle it, since all may be wrong. The answer is now a 503 that gives both times. That costs the SDKs which would have set their own clock by the 403.
