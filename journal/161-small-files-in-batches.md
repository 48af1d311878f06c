# 161. Small files come back in batches

## The problem

`get -r` made a `Stat` and a GET for each file, eight at a time. 100,000 files took 124 s, where `put -r` took 21, and a `sync` down with nothing to do took 61 s.

## The design

`ReadFiles` is an ordinary method: up to 1,000 paths in, about 4 MiB out. One query finds them all, and each store is asked once.

| choice | why |
| --- | --- |
| Paths, and no prefix | The client fetches only what is chosen and lacking. The listing has hashes and metadata, so a file that is there costs no request. |
| A bounded reply, and no stream | It has the doors' limits and the clients' retries as they are, and works in JSON. Several at once hide the round trip. |
| A file's own error is only a final one | A reply ends before a file that is merely unavailable. As the first of the next request it fails that, which the client retries elsewhere. |
| `cp -r` reads a few batches ahead of its upload | Memory stays bounded, and an upload that begins again fetches again. |

## Numbers

100,000 files of 2,000 bytes in memory, twelve nodes on 16 quiet cores, one run. "Before" is the measurement of f68191e, so the servers' other gains are in the difference too.

| | before | now |
| --- | --- | --- |
| `put -r`; `sync` up with nothing to do | 21 s; 2.5 s | 9.6 s; 2.5 s |
| `get -r` | 124 s | 3.0 s |
| `sync` down with nothing to do | 61 s | 1.0 s |
| `verify` | | 1.1 s |
| `cp -r` to another namespace | 20 s for 5,000 | 4.8 s |
| Python's `upload` | 62 s | 15.6 s |
| Python's `download`; of files that are there | ; 11 s for 5,000 | 13.6 s; 6.2 s |
| 1,000 files at 30 ms a round trip, on a busy machine: `get -r`; Python; fsspec | 9.4 s | 0.35; 0.41; 0.50 s |

## Python

Its download is within twice `put -r`, but 4.5 times `get -r`, and 6 times `sync` when nothing is to do. One interpreter binds it: 12.4 of the 13.6 s are its own CPU.
The profile is flat. JSON and base64 take about a fifth, and the system calls that keep a partial file safe about a third.

Threads that work on small files hand the interpreter's lock on at every system call. They now take turns, a batch at a time, and stop waiting after 0.2 s, for a slow file system.
On a busy machine, that alone took an upload's CPU from 182 to 125 µs a file, and a download's from 187 to 122.

The cyclic collector was a suspect. Without it a download took 126 µs in place of 129, so it stays on. A binary reply and several processes were not tried.

## What went wrong

- Listings first gave etags too, to spare a large file its `Stat`. The model of listings refused that, rightly: the documents say that they have none.
- A batch kept its local folder open during its request. If the folder was replaced by a link meanwhile, nothing went through the link, but the error did not name it. It is now entered again.
