# A node did not start while the name of its `formats` file gave an I/O error

Found by: an independent tester (a model) of the core, as a lead. It came with level 2, and was never released.

**Cause.** A record that cannot be read is written anew. With a bad inode the rename fails too, and recording the level took that for fatal.

**Fix.** The node goes on. Its identity has the level as well, in a format that an earlier build refuses.

**Test.** `TestANodeStartsThoughItsRecordOfFormatsCanNeitherBeReadNorReplaced`.
