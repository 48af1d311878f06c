# New bug. An export empties its manifest, or cannot make one when it is most needed

**Found by** independent testers: the first two of the operator's tools, the third of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A repeated export was cut off, and the backup's good manifest was left empty. | It was written in place. | One that exists is replaced by a rename, once the new one is whole. |
| The guide's rescue from a group's last replica, `get -r --manifest`, was `unavailable`. | It listed the snapshots, which needs a majority. | It asks only the snapshot itself. |
| `verify --manifest M --digest "$UNSET"` passed a forged copy. | An empty digest counted as none. | It is refused. |

**Test.** `TestAnExportNeedsNoListOfSnapshotsAndAFailedOneSparesTheManifest`.

**Cost.** To replace a manifest takes the right to write to its folder, and it becomes a new file, with its writer as owner and no hard links.
