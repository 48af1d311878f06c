# Two Zarr jobs both committed over empty chunks

Found at de1d3e55 by an independent tester (a model) of Python and fsspec, as `zarr-jobs-both-commit-over-empty-chunks`.

**How it showed.** Two transactions each assigned the whole of a sparse array. Both committed, and it read as a blend.

**Cause.** Zarr writes a chunk of fill values by deleting its path. If that was absent, the log kept no intent, so nothing could contest it.

**Fix.** From level 2 on, a `missing_ok` deletion in a transaction or a branch always leaves an intent. One without `missing_ok` is still `not_found`, and so applies nothing.
If the deleter commits first it has changed nothing, and the writer commits too. The result is then that of the two in turn, so no tombstone is made for it.

**Cost.** An intent for each empty chunk, until the commit.

**Tests.** `TestToDeleteAnAbsentPathIsAWriteThatCanConflict`, and the seeded histories.
