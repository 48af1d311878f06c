# 339. `fs.transaction` holds back the files that it writes to a branch

**The problem.** PyTorch Lightning wraps each checkpoint in `fs.transaction`, wherever it is told to save it. With a branch's address, or a `txn.url(…)`, the write was `Invalid`, and training died at its first checkpoint ([the bug](bug-a-librarys-own-transaction-is-refused-in-a-branch.md)).
The refusal kept P137: no write of fsspec's outlives the abort of its transaction. The log has no transaction inside a branch, so it cannot take a write out of one.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Write through at once | An abort would leave the files, against P137. |
| Write through, and undo on an abort | A killed process undoes nothing, and other writers of the branch would have seen the files. |
| Transactions inside branches, in the log | New rows and rules, for a block that writes one file. |
| fsspec's own deferred files | Each is committed by itself, so a failure would leave some. And `pipe` and `put` do not go through them. |
| Hold back every kind of change | A move or a removal depends on what the block has written, so the client would need a tree of its own. |
| **Hold back whole files, and send them as one write at the end** | |

**The choice.** `open`, `pipe`, `put` and `touch` copy their bytes to a temporary folder (`HeldFiles`). That is also all that fsspec's own transactions hold back.
Conditions are judged by the log, in the one write at the end. A later file of the same path replaces the earlier, and keeps its condition.

These are refused, since each would give a wrong answer or a part of a write:

- `rm`, `cp` and `mv` there, as before.
- A look at a path that is held, or a second append to it. It would see the old file.
- A second place in the same block, a write by a forked or pickled worker, and a `key`, `message` or `on_conflict`, which belong to the branch's merge.

**The price.** One more local copy of each file. A listing in the block does not show the held files. More than 1,000 files, or than one part of an upload, go in several writes, as any large write to a branch does; a failure between them is `Unknown`.

**With the real client.** Lightning 2.6.6 trained into a branch, a transaction and a namespace, with two loader processes, `ModelCheckpoint` and each of its TensorBoard and CSV loggers. It resumed from a branch's checkpoint, and the weights that it loaded after the merge were those that it had saved.
One thing still fails, in a namespace too: `CSVLogger`, with a module that has hyperparameters to log, raises "Missing folder". It wants `isdir` to be true after `makedirs`, and excuses only s3fs, gcsfs and adlfs, by their classes.
To remember made folders in the file system was weighed and left: `fsspec.open` makes the parent of each file that it writes, so `exists` would stay true of a folder whose write had failed, and a job would skip its work.
`TensorBoardLogger` works, and so does `save_hyperparameters(logger=False)`.

**Tests.** `python/tests/test_held_files.py`.

**What a tester then found.** Threads that raced the block's end, fsspec's three caches, 2,500 files and half-written files did no harm. Three things did, and each now has a test:

| what happened | the fix |
| --- | --- |
| A forked child closed a file that its parent had opened in the block. The close succeeded, and the file went into the child's copy of the list, which nobody sends. | `HeldFiles.add` refuses any other process. |
| A forked child that left the block, or ended, removed the temporary folder. The parent's block then failed. | Only the process that made the folder removes it. |
| The branch or transaction was committed from within the block. That made a version with its other files and without the held ones, and only then did the block fail. | `Transaction.commit` refuses while its process holds files for it. Another process's commit cannot know of them, as of any write that is still on its way. |
