# 117. A table's footer is compared with what it must be

**The problem.** One flipped bit, 12 bytes from the end of a table, made the node panic at every start. It is the number of the table's format, and turned 4 into 5.
Pebble then takes the blocks for columnar ones, finds no key schema, and panics. The footer of format 4 has no checksum, as [journal 28](28-digests-and-damage.md) notes.

| option | |
| --- | --- |
| Write format 6, whose footer has a checksum, as the store's index does | It does nothing for the tables that exist until each is compacted. And it brings columnar blocks, a change under every commit that would have to be measured. |
| Recover from the panic | It can come on one of Pebble's own goroutines. |
| **Compare the last 12 bytes with the one ending that our tables have** | Old tables and new alike, in the wrapper that already calls a short file damage. It costs one `Stat` when a file is opened. |

The rest of the footer needs no checksum. It is the kind of checksum, and two handles that lead to blocks which have one; and padding that nothing reads.

**How we know.** `TestAFlippedBitInATableOrTheManifestIsDamageOrChangesNoRow` flips every bit of the last 53 bytes, and one in each other byte, of two tables and the manifest. Each must be called damage,
by a read and by a scrub, or change no row. It takes 2.5 s. Without the fix it does not even panic cleanly: it hung until it was ended, ten minutes later.
A flip in the manifest can pass for its end, and so give the rows of an earlier flush. The tables cannot tell; the Raft log, which knows what was flushed, must.
`test/upgrade` does both to tables that f68191e wrote, on real processes.
