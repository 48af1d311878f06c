# Bug. A download was not on the disk when it succeeded

**Found by** a reader (a model) of the manual and the journal.

**How it showed.** After `get`, the kernel still had the files' pages unwritten, so a power cut could leave short files under their final names.

**Cause.** Nothing was synced.

**Fix.** Each file is synced before its rename, and so is one that was there already. Each folder on the way is synced once, at the end. So is a manifest.

**Other ways, and wrong guesses.** One `syncfs` at the end would wait for everybody's writes, and leave short files under final names until then.

**Cost.** One sync for each file and folder, eight at a time. It was not timed.

**Test.** `TestADownloadThatHasSucceededIsOnTheDisk`, which asks the kernel by `cachestat`. It does not cover folders.
