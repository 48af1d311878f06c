# 67. Resuming transfers, and refs that move

A trial as a new user found that an interrupted 2 GiB `put` sent everything again, and that an interrupted `get` kept nothing.

## Uploads

The namespace knows a block only while something names it, and a publish named its blocks at the very end.

| option | why not |
| --- | --- |
| A file on the client that lists what was sent | The blocks would be collected all the same, and the file can be lost or stale. |
| Write the files into a transaction, and commit that | Conditions and idempotency keys would mean something else than in a plain put, and one large file is still one write. |
| Write each block as a scratch file into a side transaction | Two rows for each block. And a put into the user's own transaction would then escape the limit on staged bytes, since blocks that are only named do not count. |
| **Let a transaction hold blocks that no file names** | Chosen. The state machine already did so for the packs of very large files, and is unchanged; the gateway gained one flag. |

Only the last was built. The commit itself is the same request as before, with more blocks left out.

Cut off at 40 of 80 MiB, with 4 MiB blocks, the repeat of a `put` moved 55% of the bytes for one file and 54% for 2,560 files. A `get` moved 50% and 55%.

The price is that little may be in flight. On twelve nodes on one busy machine, two runs each, in seconds:

| | `--send-all`: one stream, no hashing first | resumable |
| --- | --- | --- |
| 512 MiB, one block in flight | 1.26, 0.93 | 3.69, 1.66 |
| 2 GiB, two | 4.74, 3.79 | 5.47, 6.73 |

So the Go library resumes only when it is asked to, and the command line asks.

## Downloads

Resuming by whole blocks would lose up to four blocks of 64 MiB, an eighth of 2 GiB. A block is written in order and a hole reads as zeros, so its last byte that
is not zero shows where to go on. That is only a guess, and the block's hash checks it. No record of progress is kept, so none can be wrong.

## Refs

`~1` and dates are resolved by the state machine, so every door and client has them. They were nearly wrong: the gateway took every ref but the head and a transaction for
one that any replica may answer, however stale. `names.IsMoving` now says which refs need a fresh read and must be pinned. A date has the shape of a snapshot's name, so
no snapshot may be named like one.

## Times, modes and links

They are ordinary metadata, so copies, moves and S3 keep them with no new field. A time changes whenever a job makes its files again, which would have turned a safe
retry into "the same key with other contents", and listed every file in a diff. So both leave `mtime` out.
