# With an older fsspec, a cache published after an abort

Found by: an independent tester (a model) of public bug reports.

**How it showed.** With 2024.12.0, a half was published over the good file.

**Cause.** There a cache gives the `protocol` of what it wraps, and so passed for the file system itself.

**Fix.** The class is asked. The tests of fsspec also run with the oldest and the newest release.

**What else was weighed.** To raise the least version would break installations that work.

**Cost.** Those tests run three times.

**Test.** `TestTheOldestAndTheNewestFsspec` in `test/python`.
