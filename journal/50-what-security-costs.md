# 50. What security costs

All of this was measured on a machine with a load average of 150 to 270, so it is CPU time, and rough.

## A commit

Ten nodes, `publish.json` at load 0.15 and data 0.02 for 20 s, in turn with and without a token:

| run | token | syncs a commit | CPU a commit |
| --- | --- | --- | --- |
| 1 | yes | 2.93 | 2,430 µs |
| 2 | no | 1.83 | 1,951 µs |
| 3 | yes | 2.02 | 2,123 µs |
| 4 | no | 1.94 | 1,948 µs |

The first had the machine at its least busy, and formed smaller batches. The other three put the cost at 9%. A profile of all ten nodes in a fifth run gave TLS about 5%, without the system calls
that plain TCP makes too: 2.2% in the cipher and 0.4% in handshakes. Checking keys took 0.2%. It follows the number of writes, so it falls as batches grow.

Checking one request takes 0.9 to 1.2 µs (`BenchmarkCheckingARequest`). It took 1.8 µs, and ten allocations in place of two, while each request derived its secret anew.

## A link

`BenchmarkSending`, both ends in one process over loopback, user and system time, in three runs each:

| writes of | TCP | the library's TLS | with records gathered |
| --- | --- | --- | --- |
| 256 bytes, a round trip | 6.9 to 7.3 µs | 8.5 to 8.7 µs | 8.5 to 9.1 µs |
| 64 KiB, a GiB | 0.24 to 0.26 s | 0.83 to 0.87 s | 0.79 to 0.84 s |
| 1 MiB, a GiB | 0.25 to 0.30 s | 0.78 to 0.87 s | 0.83 to 0.96 s |

So a small message costs under a microsecond more, and a GiB about 0.3 s more at each end.

Go's TLS makes a system call for each record of 16 KiB. `trust/conn.go` gathers up to 128 KiB into one, and reads ahead likewise. We expected that to show here, and it does not: a call on loopback is cheap.
It stays because on the one-core machines a write costs tens of microseconds, whatever its size. **That gain has not been measured.** If it is not there either, the file should go.
