# 434. S3's tags and storage classes

**The problem.** A job that writes with `Tagging=` or `--storage-class STANDARD_IA` was refused whole. S3 changes tags in place, and a version here never changes.

| option | why, or why not |
| --- | --- |
| A table of tags beside the versions. | It is S3's own behaviour. But a snapshot's tags would change under a citation, and expiry, copies, branches, mirrors and the audit would each need the table. |
| **Tags are one more stored header, and to change them is a commit.** | They go wherever headers already do, and no state machine changes. The price is a new version ID and time, and that a request with a `versionId` is refused. |

A change is an object's copy onto itself, on the condition that it is still that object. Unlike a copy it sends no early 200, since no SDK looks for an error in this reply's body.

A class is taken if `STANDARD` gives all that it promises, and the object is reported as `STANDARD`. To echo the class would claim a price and a protection that do not exist.
`GLACIER` and `DEEP_ARCHIVE` stay refused, since a program would go on to ask for a restore. ceph's `s3-tests` were not run again.

| with | what happens |
| --- | --- |
| expiry, backup and recovery, a name that is used again | Tags are in the file's row. |
| branches and transactions | A change is a write there, and conflicts as one. |
| a repeated request | An SDK's repeat goes by its call, and so tags no later object. The same tags again make no version. |
| a copy | S3's follows its directive. `varve cp`, fsspec and mirrors keep them. |
| quotas, a full disk | A change stores no bytes, but the stores read the object, as for any copy. |
| limited access keys | It is a write of that path. |
| a mixed cluster | The S3 door refuses tags below level 3. |
