# 444. A folder's snapshot comes to a mirror without its version

**The problem.** A folder's snapshot is made to outlive its version, and [no mirror could be made once it had](bug-folder-snapshot-refuses-a-mirror.md). The feed
gives whole versions, and a skip between two makes each replaced file seem to have lived until its successor. So the mirror's rows say nothing true of a moment in between.

| option | why, or why not |
| --- | --- |
| Skip to the folder alone, and then on. | The head is a tree that never was in between. Every door would have to refuse it, and a mirror whose source died just then could not be promoted. |
| Give each intent of a skip the path's earlier files. | The result is ordinary history. But the check, the stores' reading, the cleanup and the audit each take an intent to have one file. |
| Add and move dead rows afterwards. | A tombstone can lie at the very key, or hide a file until it is dropped. A slip there is a wrong answer years later. |
| **Keep the staged intents as the pin's own layer, over nothing.** | Reads already go through layers, and intents already hold blocks and are let go by a cleanup. It costs a row for each file of each such snapshot. |

The rules for dead files are as they were, since expiry is not told of such a pin. So `model/thinning.pml` has not changed. The audit checks that one owner has each layer.

The importer reads its transaction back, and compares it with the source's snapshot before it gives the name. So nothing in the log counts the parts.

In one run on a single node in memory, on a busy machine, a snapshot of 50,000 files came in 5.0 s, was listed in 0.4 s, and was rolled back to in 2.7 s.

**A wrong guess.** A random history was to show that nothing under the layer is read. A mutant that read it survived, since that history had no file
that was absent between two whole snapshots. The test now makes one.

| with | what happens |
| --- | --- |
| expiry | It is apart from it. A mirror that follows now gets such a snapshot even after its own retention has passed the version. |
| branches, transactions, a copy | A hold or a large copy pins the same row, and so outlasts the snapshot's removal. A snapshot of a narrower folder would need a pin that borrows another's layer, and is refused. |
| a repeated request | If the name or the pin is there already, the transaction is dropped. After a fault the import begins anew, and sends no block twice. |
| a name that is used again | As for any snapshot. |
| quotas, a full disk | Its blocks count as stored. `du --history` goes by dead files, and leaves it out. |
| limited access keys, S3 | They read through the same `Tree`. |
| mirrors | The feed gives it on from the layer. `varve lost` lists its files, which the program does not heal, as for any folder's snapshot. |
| backup and recovery | The rows are ordinary. A recovery ends the transaction, and so the import. |
| a mixed cluster | Folders' snapshots need level 3 on both sides. |
