# 422. Reading from Python

**The problem.** From 20 ms away, fsspec streamed at 39 MB/s, since it asked for each MiB by itself, and `cat_ranges` waited for each range in turn. `client.open` had the opposite fault:
it asked for all the rest at each seek, so the next seek had to drop the connection, and took 15 ms.

**One stream for both.** After a hop it asks for what the caller wants. Each request that follows on is eight times what has been read since, and from 4 MiB all the rest. A short hop forwards reads past, and a short rest is drained, so that the connection is kept.
A small read of a large file through fsspec fetches 128 KiB, and no longer 1 MiB. Several streams at once for one file were not built: Python's TLS takes the interpreter's lock for each 16 KiB.

**`cat_ranges`** settles versions on the caller's thread, and fetches on 32. It was then bound by the interpreter, where half of a request's cost was `http.client` reading the reply's head as an e-mail's.
The usual head is now read directly, which took 500 ranges from 0.67 to 0.83 s down to 0.49 to 0.55, on a crowded machine. Ranges that lie close together are not joined.

**Writes.** Only `upload` and fsspec skipped stored blocks, and only from 32 MiB. Now every write of 4 MiB does. New data pays a first reading, on four threads, and three questions.

**The figures** are from `lab/bench/reads.py`, with a file of 1 GiB and three runs each in turn. Only the first column is from a quiet machine, and it is from before the change to the heads. The others had a load of over 150 on 32 cores, so only their ratios count.

| fsspec; s3fs | near, quiet | near, crowded | 20 ms away, crowded |
| --- | --- | --- | --- |
| streaming, MB/s | 754, 765, 754; 357, 367, 351 | 658, 597, 649; 314, 149, 233 | 172, 159, 271; 89, 94, 138 |
| ranges of 64 KiB, a second | 988, 1,205, 1,130; 583, 652, 602 | 478, 493, 527; 195, 211, 198 | 997, 1,105, 951; 247, 293, 262 |
| a seek and 4 KiB, a second | 450, 575, 509; 8, 10, 8 | 108, 114, 58; 3, 3, 3 | 43, 42, 42; 5, 6, 6 |

So twice s3fs's rate is met but for streaming from afar, which had 1.7 to 2.0 times and needs a quiet run. s3fs had its default cache, which fetches 50 MiB at each seek.

## Again, ahead of other work

With priority over a load of 300, streaming from 20 ms away had 568, 564 and 572 MB/s, and s3fs in turn 241, 259 and 263. That is 2.2 to 2.4 times, and the stream's code had not changed.

| the client's CPU, s a GiB, six runs | before | after | |
| --- | --- | --- | --- |
| A bare loop over Python's TLS, for a floor | 0.92 to 1.20 | | Through a memory BIO, which saves system calls, three runs had 1.06 to 1.27. |
| Streaming, with four layers of Python taken from around each record | 1.33 to 1.57 | 1.14 to 1.44 | Not kept: the medians are 1.42 and 1.40. |
| A whole file of 256 MiB, gathered in a `BytesIO` and not joined | 3.22 to 3.51 | 2.17 to 2.68 | Kept. It touches half as much new memory, and needs half as much. |
