# 105. Only `close` publishes a file

**The problem.** A file that was written through fsspec and never closed was published when Python dropped it, unless the library guessed that an exception had cut it short.
It guessed from the bytecode that the caller was running. A test showed nine halves that were published, one of them a failed `pickle.dump` over a good checkpoint, and three whole files that were lost by jobs
which exited with 0. [The earlier entry](bug-new-fsspec-half-files.md) shows why no guess can be right: a whole file and a half can make the same calls.

**Why the rule was rejected twice, and what has changed.** To publish only at `close` lost the files of programs such as `json.dump(x, fs.open(p, "w"))`, with a warning and status 0, because a finalizer cannot raise.
The objection was to the silence. The loss can be made loud without the finalizer: it is noted, the next call raises it, a transaction refuses to commit, and the process exits with 1.
The status stays 1 if the error is caught, since libraries catch too much. fsspec's own `exists` on a cache turned that very error into `False` in the first test that we wrote, so the caches' three questions now pass errors on.

**Whose `close` is it?**

| closed by | how that is known | what happens |
| --- | --- | --- |
| the finalizer of Python's text or buffered wrapper | it calls `_dealloc_warn` first | nothing |
| a `__del__`, or the finalizer of a subclass of `io.IOBase` | that frame is on the stack, and was not when the file was opened | nothing |
| anything, while a new exception is handled | `sys.exc_info` | discarded, and the exception goes on |
| anything else | | published |

The first design discarded the file at a finalizer's `close`. Doing nothing is simpler and saves more: `with fs.open(p, "wb") as f: io.TextIOWrapper(f).write(…)` is published by its block, and a file that nobody holds is dropped by its own finalizer next.
The order of finalizers in a cycle no longer matters, so the caches' sweeper and its table of open handles went, with `dis` and all the flags for a file's soundness.

**Exiting with 1.**

| option | result |
| --- | --- |
| `sys.exit(1)` in an exit handler | Python ignores it. |
| `os._exit(1)` there | It skips the handlers that were registered earlier, and loses what the job's unclosed local files still buffer. It is kept for systems without the next. |
| give C's `exit` a handler, `_exit(1)`, through `__cxa_atexit` | Python finishes all its own work first. Chosen. A job's own failing status becomes 1, since no exit handler can see it. |

A worker of `multiprocessing` runs no exit handlers, so it gets a finalizer of that module. On Python 3.13 it runs both, and at first exited with 0, since the handler had cleared the list that the finalizer read.

**What went wrong on the way.** `open_files` stops at the first file whose `close` raises, so a job that handled its exception properly was failed for the other files. They are now discarded with it.
fsspec's `zip` file system closes the file beneath only from `__del__`, so its `close` now does that.

**Real libraries.** Over 30 ways to write, each directly and through `simplecache::`: pandas (CSV in eight compressions, JSON, pickle, Parquet, Feather, Excel, Stata), pyarrow's tables and datasets, dask, xarray with Zarr, h5netcdf and scipy, h5py,
numpy, joblib, Pillow and rasterio. None drops a file that it has opened itself. Three things do not work. `fsspec.open("zip://a::varve://…", "wb", zip={"mode": "w"})` leaves the archive to a finalizer, and now fails loudly.
h5py reads back from a large file, which the local file of a cache refuses in the mode `wb`. And `to_netcdf(URL)` opens its file as text, so it fails on `memory://` too.

[Entry 122](122-the-clients-fixes-tried-by-another.md) has since mended the chained `zip`, and tasks in a pool.

**The boundary.** The destructor of pyarrow's buffered or compressed stream calls `close` from C++ just as its writer would. Nothing tells the two apart, so it publishes.

**Two more of the file system's bugs.** HDF5 calls `truncate` on any file that can seek, and the error killed Python. The file now has `truncate`, and `read`, which HDF5 needs once its cache is full.
And a write to a branch inside `fs.transaction` outlived the abort. It is refused, and so is one to another transaction.

**Tests.** `python/tests/test_dropped.py` drops some twenty kinds of writer in three ways, and ends jobs in eight.
