# 64. Python: one rule for doubt, and what fsspec must not be told

**The problem.** The labs' jobs are Python, and reach Varve through libraries that were written for S3. The client has to keep rule 9 as Go's does, survive `fork`, and install
beside any version of TensorFlow or boto3.

## Doubt

Go's client has two rules: a small write is sent again under the same ID, and an upload is settled. Python has only the second. Each ID is sent once, and doubt always goes to `Settle`.
A request that was lost on its way then costs three requests instead of two, and a late one cannot be hedged. In return no flag is carried from one attempt to the next, and the whole
of it is the class `Write`. Six deliberate bugs were put into it and its neighbours by hand, to see that the tests can fail: no `Settle`, any refusal ends the doubt, a proxy's error
page is a refusal, a read is not pinned, an expired version is a missing file, and a forked child keeps its parent's connections. The last was not caught, since the test's parent had
no idle connection at the fork. A test of its own now catches it.

## What it stands on

| for | chosen | instead of | why |
| --- | --- | --- | --- |
| HTTP | a socket, and the standard library's parser | urllib3, requests | It must know whether a byte can have left, wait for `100 Continue`, hear a refusal during a body, and probe a silent gateway without giving up on the request. |
| protobuf | JSON, and 100 lines for a publish's parts | the protobuf package | Generated code wants a runtime of its own age, which a job's frameworks also pin. |
| CRC32C | google-crc32c, 22,000 MiB/s in cache | pure Python, 7 MiB/s | It has wheels, and falls back to the slow way by itself. |
| fsspec | its synchronous base | its asynchronous one | That one's event loop does not survive a fork. Zarr wraps a synchronous file system in threads. |

Only the CRC's alternative was measured. Two runs against ten nodes on one busy machine, with TLS:

| | rate | the client's CPU |
| --- | --- | --- |
| put 1 KiB, one thread | 355, 424 a second | 440 µs each |
| read 1 KiB, one thread | 669, 782 a second | 360 µs each |
| four files of 64 MiB up, 1 worker | 437, 445 MiB/s | 1.6 ms a MiB |
| the same, 4 workers | 488, 463 MiB/s | 2.0 ms a MiB |
| down, 1 worker | 404, 440 MiB/s | 1.1 ms a MiB |
| the same, 4 workers | 438, 408 MiB/s | 3.3 ms a MiB |

Workers were expected to gain, and on loopback they do not: they cost CPU, most likely in handing over the interpreter's lock for each 16 KiB record of TLS. They stay, for networks on which
one connection gives 50 MiB/s. That gain is unmeasured.

## What fsspec must not be told

- Zarr takes `FileNotFoundError` for a chunk of fill values. Had every `not_found` become one, an expired version or an ended transaction would read as a cube of NaN. So only an
  error that names a path does.
- fsspec's `exists` answers no to any exception, and its `mv` deletes the source folder, with whatever arrived after the listing. Both are replaced.
- Its transaction uploads files one by one at the end. Ours is one of Varve's, begun at the first read, so that a read, a change and a write cannot undo somebody else's commit.

**A wrong guess.** At first a file that was collected without being closed was dropped, since it might be half of one. But `fs.open(…, compression="gzip")` never closes the file
beneath it, and would have lost all that it wrote. Now collection closes it, as with any Python file.
