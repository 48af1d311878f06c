# Bug. The repeat of a keyed put was full

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** A `put -r --key` of small files took most of a quota. Its repeat said that nothing was applied.

**Cause.** Room is checked before the key, and small files are always sent.

**Fix.** After `full`, the Go client sends the changes again with all blocks named and no bytes, on a condition that cannot hold. The log looks at the key first.

**Other ways, and wrong guesses.** A digest of the command, as `sync` has, would not match the keys that earlier puts have used.

**Cost.** The files are hashed once more after such a refusal. A stream that can be read only once [took another fix](bug-keyed-repeat-is-still-full-for-a-pipe-and-python.md).

**Test.** `TestAKeyedPutOfSmallFilesIsReplayedAtAFullQuota`.
