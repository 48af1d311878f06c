# An answered conflict on an array covered later chunks too

Found at de1d3e55 by an independent tester (a model) of the core.

**How it showed.** A branch gave an array a new type, and answered a conflict on its `zarr.json`. A job then committed a chunk of the old type, and the merge succeeded.

**Cause.** An answer dropped the array's guard for good.

**Fix.** From level 2 on the guard stays, and passes over only what had been committed when the conflict was listed.

**Cost.** A branch that changes an array's metadata cannot be merged while jobs keep writing its chunks.

**Tests.** `TestAnAnsweredConflictOnAnArrayCoversNoLaterChunk`, and the seeded histories.
