# Bug 36. Four faults of the command line

All four had been fixed by 97a8a78. Each change was taken out again, to see its test fail.

| how it showed | what fixed it | test, and what it says without that |
| --- | --- | --- |
| `get -r` aborted at `a` beside `a/b`. | `cli/layout.go` saves the file as `a~1`. | `TestAFileWithAFoldersNameIsDownloadedUnderAnotherAndPassesTheCheck`: exit 2 |
| `stat` named a node twice. | The gate gives a node no second place while the pack names its lost disk ([entry 47](47-a-node-named-twice.md)). | `TestANodesNewDiskTakesNoOtherPlaceWhileThePackNamesItsOldOne`: node 3 twice |
| A mistyped rollback made a version. | `checkRollback` | `TestANewcomersMistakesAreExplained`: exit 0 |
| Ctrl-C blamed the cluster. | `app.interrupted`, in `cli/report.go` | `TestATransferThatIsKilledHalfWayGoesOnWhereItStopped`: "`varve status` shows what is down" |

**Cost.** A rollback of a folder makes up to three more reads.

**Attacked.** The fix for Ctrl-C said "Nothing was applied" of every command. That was false of a `node drain` that was only waiting, and of a `sync --delete` downwards that had deleted files.
Each now says what stands (`TestCtrlCDoesNotDenyADrainThatGoesOn`, `TestCtrlCDoesNotDenyWhatASyncDownwardsHasDeleted`). The other three fixes held, against names such as `a~1/x` beside `a` and `a/b`, and rollbacks of
paths that are files or absent; that of `stat` was only read.
