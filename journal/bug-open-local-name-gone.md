# The name from `fsspec.open_local` could be missing

Found by: the author (a model) of [the fix to unfinished copies](bug-new-cache-unfinished-copy.md#still-open).

**How it showed.** It was gone while a neighbour fetched the file again, and if a write had overtaken its download.

**Cause.** An old copy was removed before the download, since `filecache::` notes the new one before it has it. An overtaken download was removed at the end of its call.

**Fix.** An old copy keeps its name until the new one replaces it. A hard link marks that very file as no copy any more, for every process. An overtaken download stays until the process ends, if it was for `open_local`.

**What else was weighed.** A name of its own for each `open_local` would not outlive the process, which programs rely on.

**Cost.** A copy still goes where there are no hard links, or if a write through the same cache, or one beside its `cat`, overtakes a later download. At first any overtaken download took it: a tester (a model) missed the name in up to 9 of 700 calls beside a writer, and the same script now misses none of 972. That race has no test of its own.

**Test.** `TestALocalNameFromACacheIsThereWhenItIsNeeded`.
