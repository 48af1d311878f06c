# `varve lost` said that nothing was lost while the root was down

Found by: an independent tester of the operator's tools.

**How it showed.** With the root down and a file's stores dead, `status` said `PACKS_LOST`, the file did not read, and `lost` said "nothing is lost" (P45).

**Cause.** The listing went by the marks in the namespace's log, and only the root makes marks. `status` counts silent nodes as down when there is no root.

**Fix.** The listing does the same. If the root does not answer, the gateway asks the nodes and sends the silent ones with the query.

**Test.** `TestLostNamesTheFilesOfSilentStoresWhileTheRootIsDown` in `internal/node`.

**Cost.** A read of the root for each listing, which `sync` makes too. While the root is down that adds up to four seconds. The query has a new field.

## Later pages

Found by: an independent tester of that fix.

**How it showed.** Within a minute of an earlier `lost` or `sync`, `lost` still said "nothing is lost" of a file that was only in an old version.

**Cause.** A later page took its gateway's last finding, of whichever listing. The first page may go to another gateway, so that finding could be from before the outage.

**Fix.** Nothing is kept, and each page asks afresh. The same test now asks for a later page first.

**Cost.** The read of the root, and the four seconds while it is down, are now for each page.
