# Bug 6. A file that changes during its upload is published half old and half new

**How it showed.** A checkpoint was replaced by a rename during `put` or `sync`. They exited 0, and published the old file's skipped blocks with the new one's sent blocks.
Resumed uploads and Python did the same. So did a file rewritten in place, which `limits.md` admitted.

**Cause.** A file is opened by name for each reading, and nothing compared one reading with another.

**Fix.** Every byte is read twice, and all of the first reading comes before any of the second. If they agree, the file held those bytes in between.

- The Go client holds whatever it sends against the hashes that it took first (`client/recheck.go`). For a `Rechecked` source, as all of the command line's files are,
  it always hashes first, and also reads the skipped blocks again.
- Python takes a CRC of each 256 KiB before anything else, and holds every later reading to those (`_sources.py`). That covers paths, open files, mappings and arrays.
- Both also look at the file's size and time after each read, which finds a writer that pauses during the upload.

Inode and time alone would not do: a write through a mapping need not change the time.

**Tests.** `TestAFileThatChangesDuringItsUploadIsNotPublished` (six kinds of upload, three kinds of change), `TestBytesThatDifferFromTheirFirstReadingAreNotPublished`,
and the first two in `python/tests/test_mishaps.py`.

**Cost.** One more reading of each file, and more hashing. With 512 MiB in the page cache, one node and four cores, in two runs each:

| `put` | before | after | the command's CPU |
| --- | --- | --- | --- |
| new data | 1.5, 1.0 s | 1.3, 1.3 s | 1.2 → 2.0 s |
| `--send-all` | 0.7, 0.7 s | 1.2, 1.1 s | 0.7 → 1.5 s |
| all blocks known | 0.19, 0.19 s | 0.36, 0.28 s | 0.5 → 0.9 s |

Python was not measured. A file that changes more often than it takes to upload can no longer be published. Standard input is still read once.
