# `verify` passed a lost file of zeros

Found at de1d3e55 by an independent tester (a model) of suspected losses.

**How it showed.** A small file of zeros lost all its copies. `cat` said `damaged`, and `verify` said that every hash matched.

**Cause.** `ReadMany` cleared each buffer, let the stores fill what they could, and took a matching hash for a read that had worked. So it was too for a stripe whose lost shards held only zeros, and for every caller: `get -r`, mirrors and re-coding.

**Fix.** `GetMany` says which ranges a store gave. A block counts as read only if all its bytes came and its hash matches. To fill the buffer with another pattern would only have moved the fault to files of that pattern.

**Cost.** None; the buffers are no longer cleared.

**Test.** `TestReadManyTakesNoLostBlockOfZerosForRead` in `internal/storage/packs`.
