# Bug. A download gave a file's name to another's bytes

**How it showed.** Each of these ended without an error, in `get`, `sync` and Python's `download` alike.

- A version held `a` and also a file with the name of `a`'s partial file, as it does once another tool has uploaded a folder in mid-download. That file was missing afterwards, or `a` had its bytes.
- A partial file was deleted during its download, or a cache cleared, and a second download began. The first then renamed the second's unfinished file.
- A partial file had a second hard link, as after `cp -al`. Going on in it rewrote the finished file of the other folder.

Three lesser ones lay beside them. The command line gave its mode and time to a file with which another download had replaced the one that it was hashing.
`sync --delete` could never make a file of a folder in which an earlier try had left a partial file or an empty folder. And Python's second download of one link to a folder followed the first, and wrote into that folder.

**Cause.** A partial file's name is the same each time. Its lock keeps other downloads out of the file, but not others from its name.

**Fix.** Files that are named like partial ones come last, each under a random name. A download checks that its partial file still has its name before it renames or removes that, and does not go on in one with two links.
A file counts as there only if it is still the one that was hashed. `sync --delete` clears a folder that is to become a file. Python replaces a link by a link, as `get` does, unless the name ends in `/`.

**Tests.** `internal/cli/partials_test.go` and `python/tests/test_partials.py`. Each of these cases failed without its fix.

**Cost.** Two `stat` calls or so for each file. One that is named like a partial file does not resume. The checks are by name, so a deletion and a new download that both fall between a check and the next system call would still pass.
