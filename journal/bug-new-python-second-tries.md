# New bug. Python calls that were repeated, refused or overtaken gave wrong answers

Five were found by reading, and each was then reproduced.

- **A `put` of an open file that failed left the file at its end.** A caller who repeated it, as the errors advise, published an empty file. The position is now put back if the write fails. A pipe has none.
- **`fs.walk` took `Denied` for an empty folder**, since that is an `OSError`, and in inner folders even with `on_error="raise"`. With a key that was revoked meanwhile it just ended. It now raises.
- **A second `fs.start_transaction()` dropped the open transaction**, whose writes were never committed. It now raises `Invalid`, as a nested `with` does.
- **A thread's write that met the end of `fs.transaction`** began a transaction that nobody committed, and returned. It is now refused, or made by itself if the end came first.
- **An append on a branch looked at the file twice**, for its condition and for its bytes. If it was changed between the two, and later changed back, the append brought the undone bytes back. It now looks once.

**Tests.** `python/tests/test_second_tries.py`.

**Cost.** `walk` raises where it used to leave out what the key may not list.
