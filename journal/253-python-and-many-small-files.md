# 253. Python's download of very many small files

**The problem.** 100,000 files of 2,000 bytes took Python 4.5 times as long as `get -r` ([161](161-small-files-in-batches.md)). Within twice is needed, which is about 65 µs a file.

**The roofline** of one interpreter is near that. The listing takes 13 µs a file, JSON, base64 and SHA-256 about 15, and the kernel about 20 for the file and the socket.

| twelve nodes on 16 cores, all in memory | seconds | again, with the files there |
| --- | --- | --- |
| `get -r` | 3.3; 3.6; 3.9; 3.0 | |
| Python before | 13.8 | 6.4 |
| with unnamed files, and fewer objects | 9.7 | 5.1 |
| and four further interpreters | 6.2; 6.7 | 5.3; 5.8 |

- **Unnamed files.** A partial file takes 14 system calls, since another download may lock, remove or rename it. One from `O_TMPFILE` takes 7: nobody else can meet it, and a failure leaves nothing.
  It serves in a folder that was empty or absent, which has nothing to compare or take up. After any error, such as a name that is taken, the files go the usual way.
- **Fewer objects.** A reply's files are no longer decoded into records with dates, and the search for names that look alike keeps a list only where it finds two.
- **Further interpreters**, one for each 8,000 files and at most one for each worker. Each gets batches through a pipe, and says only "done". Whatever it does not say that of, the caller does itself,
  and so meets any error with its usual type and text. They keep to the caller's cluster and namespace. None is started on one core, or where `sys.executable` is some other program.
  Pickling a file cost the caller 9 µs by default, and so is now a flat tuple.

| set aside | why |
| --- | --- |
| `multiprocessing` | It runs the caller's main module again, or forks beside its threads. |
| A binary reply | Parsing it in Python would cost about half of the 13 µs that it saves. Not built. |
| Stopping the cyclic collector | It takes 1 s, mostly during the listing, but it is the caller's. |

What is left is the listing, 2 to 3 s, which must end before the first file is saved: a download saves nothing if two of its files would land on one name.
