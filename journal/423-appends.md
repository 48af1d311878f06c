# 423. An append names its file's blocks

**The problem.** An append downloaded its file, and sent and stored all of it again. TensorBoard's log of 86 KB stored 86 MB.

| option | |
| --- | --- |
| An append in the state machine | It needs a level. A file's row lists its blocks, so each version would still write that list. |
| A new block for each append | 100,000 appends make 100,000 blocks, a row of 4 MB in each version, and as many reads. |
| The client names the old blocks, and joins short ones as a counter carries (chosen) | Nothing changes in the log. The gateway only stops insisting on even blocks, for a put that says `appends`. |

Eight blocks of about one length become one, and a block of 1 MiB is left alone. A test runs the rule on 100,000 appends, of even, mixed and wild lengths: a byte is stored at most seven times, and a file has at most 50 short blocks.
Joining four would store more often, and sixteen would lengthen every version's row. Those were reckoned, and not built.

**How it meets the rest.** It is an ordinary conditional put with skipped blocks, so expiry, branches, transactions, quotas, copies, backup and a full disk see nothing new. The cut depends only on the old blocks and the added length, so a keyed job's repeat gives the same.
Mirrors copy blocks as they are. A gateway of an earlier release, a folder's key, and stores that do not confirm a block all make the client send the whole file.

**What it costs.** The stores read all the named blocks at each append (rule 3), so its time still grows with the file. The `etag` is that of the blocks, as for a multipart upload.

**Healing.** At first no upload healed a small appended file, and P91 was narrowed for that. [It holds again](bug-small-appended-files-do-not-heal.md).
