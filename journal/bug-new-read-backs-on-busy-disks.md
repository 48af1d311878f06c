# Bug. Large commits fail while their stores are busy, and an upload expires while it is read back

Both follow from [reading back all that a commit names](bug-05-copies-of-lost-bytes.md#rot-all-of-it).

**How it showed.** With stores that read 20 MiB a second, one copy of 128 MiB took 7 s. Eight at once all ended as `unavailable` after 16 s, and so did sixty. At 5 MiB a second one change of leader was enough.
And an S3 upload in parts whose reading took longer than `--txn-ttl` expired during its own completion, with all its parts.

**Cause.** A reading that may take hours gave a store no longer for one answer than a waiting client does. The store goes on with a question that has been given up, so the next attempt met a longer queue.
Nothing renewed the upload, since its completion used to take a moment.

**Fix.** The leader's questions, and a gateway's for a large write to a branch or transaction, wait up to 5 minutes for an answer while a store that owes one seems alive (`packs.AwaitReadable`). The eight copies then all succeeded, in 55 s.
A gateway renews an upload for as long as it completes it.

**Tests.** `TestALargeCommitWaitsForStoresThatAreBusy` and `TestAnUploadInPartsDoesNotExpireWhileItIsReadBack` in `internal/gateway`. Each fails without its fix.

**Cost.** If a pack cannot be read without a disk that hangs on a living node, its large commit is refused after 5 minutes, or when the store is marked dead, where it took 16 s. In its last question it keeps its turn for that long.
Stores that are dead or cut off fail it as soon as before.

**Later.** The last question about a large write to a branch still gave up after 16 s, so it was `unavailable` on stores that read 1.3 MiB a second. It now waits as the others do, and its client hears nothing meanwhile.
`TestALargeWriteToABranchWaitsForBusyStoresInItsLastQuestion` fails without that.
