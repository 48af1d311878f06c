# Bug 35. Six small wrong answers

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `sync --delete` of an empty folder, such as an unmounted volume, wiped the target. | Only `put` refused one. | It is `invalid`, and so is an empty namespace downwards. | `TestSyncDeletesNothingForAnEmptySource` |
| The citation script passed an empty folder. | It reads the manifest twice, and a pipe is empty the second time. | It wants a plain file, and passes no files only under the digest of none. | `TestTheDocumentedScriptPassesNoEmptyFolderWhenItsManifestIsAPipe` |
| `verify a` skipped the file `a` beside `a/`. | The folder won. | It reads both. | `TestVerifyReadsBothAFileAndTheFolderOfItsName` |
| `get` to `/dev/stdout` appended its summary, or replaced the file that the output was appended to. | Only `-` meant standard output. | Any name that leads to it does. | `TestGetIntoStandardOutputByANameGivesJustTheBytes` |
| A write of 1,000 files with large metadata entered a transaction in part. | The client also cut by bytes and blocks. | Up to 1,000 go as one write, which the gateway takes or refuses whole. | `TestAWriteOfAThousandFilesEntersATransactionWholeOrNotAtAll` |
| Errors printed terminal escapes from file names. | Only lists of paths were quoted. | Errors and pages of text escape all control characters but line feeds and tabs. | `TestNoNameOrMessageDrivesTheTerminal` |

`TestRealTreesRoundTrip` had asserted the first: it deleted three files by syncing an empty folder. It now wants that refused, and deletes the same three by a folder that has one other file.

**Cost.** To empty a folder takes `rm -r`. A write of up to 1,000 files to a transaction, with over 6 MiB of names and metadata or 100,000 blocks, is refused where it used to go in parts.
