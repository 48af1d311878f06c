# With an older fsspec, no append through a cache succeeded

Found by: an independent tester (a model) of public bug reports.

**How it showed.** The only writer got `Conflict` for ever.

**Cause.** Those releases fetch no file before an append.

**Fix.** [The library fetches it](bug-filecache-with-compression-crashes.md). They also left files of `open_files` in the mode `r+` unclosed, and it closes those.

**Cost.** None.

**Test.** `TestTheOldestAndTheNewestFsspec` in `test/python`.
