# At the cap, a part was judged by its upload's age

Found at 4c9bd6bd by an independent tester (a model) of the fixes. It came with cdcbc493, and was in no release.

**How it showed.** Two transactions without a size filled a hard cap through S3 multipart uploads. The older was told that it was the youngest and should abort. If a first part did not fit, both got SlowDown for ever.

**Cause.** A multipart upload belonged to its transaction only if that had a size. Otherwise it was a job of its own: the youngest once it had a part, and of no age before.

**Fix.** From level 2 on, every multipart upload into a transaction belongs to it. The transaction has written its parts, and the upload has no place in the order of age. A key's share sees them as one job. Parts that lie within a reservation no longer count a second time in what transactions hold. An upload into a branch is still a job of its own, since a branch stages nothing.

**Cost.** One more sum in memory for each job of a key. Under a soft cap, a large multipart upload now takes its transaction beyond the cap at once, as a plain upload does, and not at its completion.

**Tests.** `TestAPartAtTheCapIsAsOldAsItsTransaction`, in `internal/metadata/namespace`. The walks in `lease_totals_test.go`, against which the totals are checked, knew of no multipart upload into a transaction. They now count those, and give the same as before for all other leases.
