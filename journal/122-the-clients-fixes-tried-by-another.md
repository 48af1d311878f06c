# 122. The clients' fixes, tried by another

**The problem.** Entries 105 to 110 each claim a whole kind of bug, on every client. Their tests are their authors' own, and two of the rules take something away from programs that worked.

**How we looked.** 112 short programs ran against one real cluster, each under the library of format 4.10 and under the new one, and the two outputs and listings were compared.
They used pandas, pyarrow, xarray, Zarr, dask, h5py, numpy, joblib, process pools, and fsspec's caches, `dir::` and `zip`. A difference that no changelog entry named was a find, and so was a wrong result that both shared.
The command line and the console were tried by hand and by reading.

| what happened | new | the rule now |
| --- | --- | --- |
| A task of a process pool dropped its file, and the job exited with 0. Format 4.10 had published it. | yes | The worker raises the loss in place of sending its result. |
| `with fsspec.open("zip://a::varve://…", "wb")` and pandas' `to_csv` of such a URL lost the archive, though loudly. | yes | The archive is closed with the last member that the URL names. |
| Writes outlived the abort of a transaction of `filecache::`, `blockcache::` and `dir::`. | no | Theirs is the transaction of the file system beneath. |
| So did `touch`, `write_text`, `put`, `cp`, `mv` and `rm` in that of `simplecache::`. | no | The first two are held back, and the others are refused. |
| A cache's file that was closed after the abort of `fs.transaction` was published. | no | It belongs to the transaction in which it was opened. |
| A cache's `get("a[1]", "out")` made a folder `out`, and its `get` of two files to one name kept one. | no | It is the file system's own `get`. fsspec's kept no copy either. |
| `fs.rm(fs.glob("d/**"))` raised, since the list names folders. | yes | A folder is refused only if a file would stay in it. |
| A missing name failed a recursive `cat` or `cp`, whatever `on_error` said. | yes | The name stays in the list, and fails where `on_error` is asked. |
| The console's log of a folder without its slash, or of a typo, had "No commits". Compare took a change of type for one of bytes. | no | Both are as at the command line. |
| A branch that had deleted a folder looked clean in Compare, though its merge would stop at a colleague's new file there. | no | A branch that is behind says what is not marked, and links to the others' changes. |

**Telling a pool.** No pool looks at its workers' status, and `Pool` kills them at its end.

| option | result |
| --- | --- |
| End the worker at once | Not built: `Pool.map` waits for ever for a worker that has died. |
| Leave a note for the parent's exit handler | Not built: the parent may never have imported the library. |
| Raise from `ForkingPickler.dumps` | It worked for `Pool` and `ProcessPoolExecutor`. joblib has a pickler of its own, and still exited with 0. |
| Raise from `Connection.send_bytes`, in the worker's main thread | All three fail the task, and the worker goes on. Chosen. |

**Why `simplecache::` keeps its own transaction.** It hides uncommitted files from those who share the cache's folder, and can hold back writes to a branch. The transaction beneath does neither.

**What stays.** The destructor of pyarrow's buffered or compressed stream publishes a half, if the exception that abandoned it is caught. Format 4.10 guessed one form of that from the bytecode.
"A close while an exception propagates" cannot be the rule: the traceback holds the stream until the handler has ended, so by its `close` Python has no exception to show.
To refuse every close that comes from C++ would refuse `write_dataset` too. A `with` block and a job that dies are safe, and now have a test.
`to_netcdf(URL)` crashes on `memory://` just as here, in both libraries, since xarray opens the file as text. pandas' `to_parquet` into a chained `zip` never says which member is the last, and fails loudly.

**What held.** Go and Python agreed on eight kinds of link and on the types of odd names. Repeated syncs to a branch met no false conflict. An absent path was an error in each command that we tried.
A config and a CA file read alike in both clients in every form that an editor gives them, and JSON that is none was refused with its cause. Datasets, Zarr stores and dask's writers behaved as before, and a Zarr array under `z[1]` no longer deletes the chunks of `z1`.
One wrong guess: that `sync --delete` would remove a file whose name had only changed its case. It deletes before it fetches.

**The replaced tests.** Three had become weaker. That of a revocation took any failure behind a cut for a refusal, and now wants 403 on both sides of the cut.
Nothing checked any more that a path's second loss is named too, or a writer that fails in another thread. The test of `filecache::`'s transaction now expects a conflict where it expected an upload at once; the other write survives in both.
