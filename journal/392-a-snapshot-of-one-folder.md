# A snapshot of one folder

**Problem.** To cite 20 MiB of tiles pinned every checkpoint beside them for good.

**Options.** A copy of the folder's rows under the snapshot's name would cost by the folder's size, and take many entries. A pin with a folder
costs one row, and was chosen. Expiry holds each dead file against the pins of the folders above it, at one look-up in a map for each slash,
and only in a namespace that has such a snapshot.

**The danger is a partial tree that passes for a whole one.** Once the version has expired, the rows outside the folder give a tree that never
was. Three things rule that out:

- The pin lies in its own table, so it makes no version readable.
- `tree.Resolve`, which gives a version, refuses such a snapshot. Only `tree.Open` takes it, and gives a `Tree` that sees nothing outside the
  folder. So code that has not been taught about folders fails, and does not read too much.
- A rollback's path is narrowed to the folder before anything else looks at it. To narrow only the comparison was not enough: a transaction
  claims the path that it restores, so it would have lost to any commit beside the folder, and an implicit one would have deleted that file.

It keeps no traces and no tombstones, which would cost rows for the whole namespace. A diff from it walks the folder.

**How it meets the rest.**

| | |
| --- | --- |
| expiry | `@vN` expires as usual. Removing the snapshot looks again at the kept files up to the next pin that has the folder. |
| branches and transactions | None begins at it, but a read-only one holds it, with its own pin of the folder. |
| a copy | A large copy or rollback keeps the snapshot's name in place of a version, and pins the folder, so the job outlasts a removal. A long download does not: it ends with `not_found`. |
| a repeated request | The same name, version and folder is a replay. A removed snapshot's row keeps its folder, so a repeated rollback has the same fingerprint. |
| a name that is used again | Never, as for any snapshot. So a folder with no file is refused. |
| quotas, a full disk, backup and recovery | As for any snapshot. |
| limited access keys, S3 | They read through the same `Tree`. A version ID in its bucket is looked for only in the snapshot. |
| mirrors | See below. |
| a mixed cluster | It needs level 3. 120cca21's clients read it by its name. They, and S3 tools, [may list only within the folder](bug-folder-snapshot-passes-for-whole.md). |

**Not built here, but in [444](444-a-folders-snapshot-without-its-version.md): a mirror of a snapshot whose version has expired.** The feed gives whole versions, each as its difference from the last. A skip to
the folder alone would leave the mirror with a head that is wrong outside the folder, and the next skip would have to bring files that were
born before that head. Dead rows cannot be added afterwards either, since a skip stretches the life of each file that it replaces. So such a
mirror is refused, by the snapshot's name. A way that should work: import the folder as intents over the empty version, as a branch's are, and
let the snapshot's row name that layer.
