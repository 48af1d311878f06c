# `verify` met rot and reported nothing

Found at de1d3e55 by an independent tester (a model) of suspected losses.

**How it showed.** `verify` read a rotten copy of a small file, and two times in three nothing repaired it before the next scrub.

**Cause.** After a wrong hash, `ReadMany` began again with `Read`, which drew a copy at random. `Read` had a smaller form of the same: its second try, with checksums, goes round a store that is slow, and then never learns what that had given.

**Fix.** Both go on in `readAgain`. That begins with the shards that gave the wrong bytes, and also has their stores check the range, in a call that outlasts the read.
To blame those shards outright would be wrong for a stripe, where only one of several is bad.

**Cost.** One more message to each of those stores, after a wrong hash.

**Test.** `TestReadManyBlamesTheCopyThatGaveItWrongBytes` in `internal/storage/packs`.
