# New bug. Builds that apply one log differently had one format

**How it showed.** Fixes since ac70e00 added fields to entries, rows and messages, and the format was still 2.10. A replica of ac70e00 ignores such a field, so it would have applied the same entry to other rows.
To raise the number alone would have refused every folder, and cost users their history. To accept the folders alone would have let a cluster that is restarted node by node mix the builds, since formats were compared only at a join.

**Fix.** The format is 3.10. A folder of 2.10 is accepted, and its `formats` record is replaced, durably, before any part is opened; if that fails, the node does not start. ac70e00 then refuses the folder as newer.
Nothing is converted: whatever applies differently hangs on a field that old entries lack, so the entries' own format stays 10.
The transport's wire version is 2, which both builds check on every link and stream. A mixed cluster is therefore a cut one, and a node logs which members have the other format.

**Tests.** `TestADirectoryOfTheFormerFormatIsMarkedBeforeItIsOpened`, `TestAMemberOfTheFormerFormatGetsNoLink`. Both fail without the fix.
By hand, ten nodes of ac70e00 with snapshots, a branch, open transactions and a large commit under way were killed under load and started with this build, and again one at a time. All read back, digests agreed, and audits were clean.
Node by node, 14 writes in 524 failed. And 600 logs of ac70e00's seeded model, 134,810 entries, gave this build's machine the same results and rows, byte for byte.

**Cost.** This upgrade needs all nodes stopped together, and cannot be undone. As before, a `formats` record that has rotted is written anew by whichever build meets it, so that alone would let ac70e00 open a newer folder.

**Again, for 4.10.** Fixes since 8a9f8f0 added more such fields, so the format is 4.10 and the wire version 3. Folders of 2.10 and of 3.10 are taken over in the same way, at the same cost, and both tests run for both.
By hand, ten nodes of each of ac70e00 and 8a9f8f0 were killed under load and started with this build. All read back, and 300 logs of each build's seeded model gave the same rows.
