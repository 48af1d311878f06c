# A rotten inode outside the shards kept a node from starting

Found at 64c0ebd1 by an independent tester (a model) of the fixes to the stores.

**How it showed.** ext4 answered "Bad message" for one file of a store's index, and the node exited at every start. So it did for the log, the tables, the locks and the node's small records.

**Cause.** Such a name can be neither opened, removed nor replaced. Each part knows how to bear a damaged file, but does so by writing it anew or removing it.

**Fix.** One layer under the whole node, `internal/node/rotten.go`, gives the name a stand-in, `NAME.anew`, whose first content passes no checksum. So the file looks as if its bytes had rotted.
A mark, `NAME.rotten`, keeps the stand-in in use after an `fsck`, which may bring the old file back. Only if the stand-in has never been changed does the old file count again, since it may be a lone voter's only copy.

**Other ways, not built.** To rename the index's folder would not help the files in the node's own. To take such a file for absent would make a damaged record pass for one that was never written.

**Left.** [Some folders](bug-rotten-folder-stops-a-start.md) whose own inode has rotted still need an `fsck`. de1d3e55 does not know the stand-ins, and does not start on such a disk.

**Cost.** None on a sound disk. With a stand-in, two more look-ups of a name for each call by path, but for those on shards.

**Tests.** `internal/node/rotten_test.go`.
