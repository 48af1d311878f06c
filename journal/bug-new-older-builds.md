# Bug. A build took an older one's folders and clusters for its own

**How it showed.** The present build was started on the folders of one from before keys, which wrote no `formats` file. It served, rewrote them, and its `log` showed one of a namespace's two versions.
The older build opened a newer folder likewise. A blank node of either joined the other's cluster, whose root then found that its replicas differed.

**Cause.** A missing `formats` file was taken for a lost one. Nothing compared formats between nodes.

**Fix.** A node's small files (identity, map, ledger, formats) now have record format 2. The older build refuses those, and a folder with records of format 1 is refused before anything in it changes.
A member names its formats when it is greeted, and a newcomer when it applies. Either end refuses the join if they differ, and the newcomer stops with that message.

**Tests.** `TestADirectoryFromBeforeFormatsWereRecordedIsRefusedAndLeftAsItIs`, `TestANodeJoinsNoClusterOfAnotherFormat`, `TestAClusterAdmitsNoNodeOfAnotherFormat`. Both builds were also run against each other, in all four ways.

**Cost.** The format changes, and there is no upgrade in place: files must be copied to a new cluster, without their history. The older build calls a newer folder's identity unreadable, and names both formats.
A `formats` file that has rotted is still written anew, so between two later builds that alone would hide a difference.
