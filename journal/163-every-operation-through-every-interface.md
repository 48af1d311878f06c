# 163. Every operation through every interface

## The problem

The workloads time only the Go client. `make bench` times 25 operations through the command line, Go, Python, fsspec and boto3, checks every answer, and sorts its rows by the worst cell over the best.

## What it found

All on a busy machine, so trust the counts and the large ratios.

| row | cause | before | after |
| --- | --- | --- | --- |
| boto3's upload of a small file, at 30 ms a round trip | The door stopped reading at the chunks' trailer, so **the server closed the connection after every object**. | 110 ms | 73 ms |
| fsspec's copy of small files to another namespace | A `Stat` and a GET for each. It now reads batches, and reads them again to send them, which bounds its memory. | 13.9 s for 2,000 | 0.9 s for 1,000, at 30 ms |
| fsspec's `get` | A request for each file, and two for each folder. | 4.6 s for 2,000 | 0.5 s for 1,000, at 30 ms |

Its worst rows are still folders through S3, which has a request and a commit for each object. The command line pays for a process and a handshake, and fsspec's copy of one file makes six requests.

## DuckDB

Two columns of 80 Parquet files of 1.5 MB, in a snapshot.

| | DuckDB 1.5.6 | DuckDB 2.0.1 |
| --- | --- | --- |
| before | 13.5 s; 10,809 requests; 8,646 calls of `info` | 14.3 s; 3,486 requests |
| an open file answers `size` and `modified`, and keeps its last few extents | 3.6 s; 1,405; none | 15.3 s; 3,130 |
| reading ahead backwards too (dropped) | 4.9 s; 1,465 | 12.9 s; 3,217 |
| one fetch at a time for a file's small reads | 5.3 s; 1,508 | 3.3 s; 582 |
| `size` and `modified` ask again, and a file keeps its last four aligned blocks (chosen) | 12.7 s; 10,253; 8,646 | 2.6 s; 809 |

**The older DuckDB is as slow as it was.** It asks for the size at every read. In "python: move small files in batches" an open file of a snapshot answered that by itself, and was confirmed once a second.
But `size` then outlasted a removed snapshot by that second, which breaks P78, and no cache that spares the question can avoid it. So it was taken out. With that DuckDB, use the S3 door.

The newer one was guessed to read backwards. In fact it reads one open file from dozens of threads at once, and each fetched its own megabyte ahead.
To keep the last few extents depended on the threads' order, and its test failed with 17 fetches for 1.5 MB. Aligned blocks take 3 in any order.
