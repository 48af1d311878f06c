# `varve lost` said that nothing was lost while the root was down

Found by: an independent tester of the operator's tools.

**How it showed.** With the root down and a file's stores dead, `status` said `PACKS_LOST`, the file did not read, and `lost` said "nothing is lost" (P45).

**Cause.** The listing went by the marks in the namespace's log, and only the root makes marks. `status` counts silent nodes as down when there is no root.

**Fix.** The listing does the same. If the root does not answer, the gateway asks the nodes and sends the silent ones with the query. Later pages use the gateway's last finding.

**Test.** `TestLostNamesTheFilesOfSilentStoresWhileTheRootIsDown` in `internal/node`.

**Cost.** A read of the root for each listing, which `sync` makes too. While the root is down that adds up to four seconds. The query has a new field.
