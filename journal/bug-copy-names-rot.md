# A large copy was acknowledged on bytes that had rotted

Found by a model that read the documents and the journal. [Journal 154](154-what-a-copy-reads.md) had brought it back on purpose, for speed.

**How it showed.** A copy, move or rollback succeeded although a file past its first 64 MiB, or 128 packs, had rotted beyond its protection. It could so replace a sound file with a damaged one.

**Cause.** Of what a write only copied, the stores read only the beginning, unless it replaced bytes that no version kept.

**Fix.** They read it all again, in the leader's first question or in a gateway's reading for a branch. To spare the shards that were scrubbed lately would only shorten the time in which rot goes unseen.

**Cost.** A move takes time by its bytes again. Journal 154 reckoned eight hours for 100 TB; nothing was timed now. Its caller hears `in_progress` meanwhile.

**Tests.** `TestALargeWriteIsRefusedForAnyPackThatIsMissingOrRotten`. `TestNoLargeCommitIsPublishedOnRotInItsLastFile` and `TestALargeCopyIsRefusedIfItsLastFileHasRottedUnseen` are back,
and the tests of rollbacks, named writes and S3 that had been narrowed are as they were.
