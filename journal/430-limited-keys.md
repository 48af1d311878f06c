# Limited keys: one decision, which fails closed

**The problem.** An access key covered a whole namespace for ever. Tried as a lab would, a reviewer's key read an embargoed branch and the whole log.

**The choice.** Each door puts a request into an `access.Need` (right, namespace, ref, path), and `Caller.Allows` holds that against the key's grants.
A `Need` without ref and path asks for everything, so a method that was written with no thought of limits refuses a limited key. Replies that
would tell of more are built anew from the harmless fields, so a later field stays hidden. The map keeps limited grants in a list of their own, for
the same reason: older code sees no right there, and not a whole one. `limits_table_test.go` tries every method with every kind of key.

| option | why not |
| --- | --- |
| Cut a wide listing down to the key's folders | `sync --delete` would take the rest for deleted, and `cite` would print a wrong digest. So it is refused. |
| Deny a folder's own name as a file | fsspec and other tools ask for it before they list, and give up. It is `not_found` instead, even if such a file exists. |
| Let a folder's key skip the blocks that its folder names | No row leads from a block to its files, and a walk of the folder for each question is too dear. It skips none, so its uploads do not resume. |
| Check a transaction's changes when a folder's key commits it | Another writer can add one between the check and the commit. The key commits only its own, which bear its name. |
| Enforce limits in the namespace's log | Every entry would carry them. The gateway is trusted with the key already. |

**Cost.** `BenchmarkCheckingARequest`, for an unlimited key: see [433](433-rotating-secrets.md), which has both changes.

**Spent keys.** Records used to stay for ever, so that a delta could carry a revocation. Now all spent ones leave when the room is needed, and the
rest are written again at that epoch, so that an older delta replaces a node's whole list. A late command that would make a forgotten key again is
refused by its `seen_epoch`. A late *request* would be served, so a key that is made after any forgetting has that epoch in its secret.

**What the first table found.** S3's reader of XML asked again for the whole namespace, which denied a folder's multipart upload. The command line
probed idempotency keys with a path outside the folder, and `put` listed the namespace's lost files. All three failed closed.

| it meets | so |
| --- | --- |
| expiry | A folder's reader may hold a version. A snapshot needs no hold. |
| branches, transactions | A folder's key works in any of them, within its folder, and ends only its own transactions. A grant's snapshot must exist, or a branch could take the name. |
| a repeated request | Its idempotency keys have its name added, so it neither meets nor blocks another's. To make the key whole, or limit it, between two runs of a job makes them two jobs. |
| a copy | The source is a read, and the source of a move a write. |
| a name that is used again | A deletion takes the grants that name the namespace. A pattern stays, which is its purpose. |
| quotas, a full disk | A `full` loses its figures. |
| mirrors | The feed needs the whole namespace. Keys are the cluster's, and are not mirrored. |
| backup and recovery | Keys are in the map, and are deposited as before. A forced recovery can lose a snapshot, whose name the grant then still opens. |
| a mixed cluster | Refused below level 3. |
