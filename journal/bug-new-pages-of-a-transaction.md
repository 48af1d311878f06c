# Bug. The pages of a listing in a transaction show different states

**How it showed.** A file that was moved on a branch between two pages of a listing was listed twice, or not at all. So were those of a diff, and of S3's `ListObjectsV2`.
If the branch was merged and its name used again, the listing went on in the other branch.

**The cause.** Later pages are pinned by a version, and a transaction's own writes have none.

**The fix.** Each intent notes the entry that wrote it, and a page's `next` (or S3's token or marker) carries the entry after which the first page was read. A page that meets a later intent, or a
later transaction, is a `conflict`. So a listing that ends shows exactly the state at its first page. A count of all the transaction's writes would have been simpler, but would refuse
every job that deletes or rewrites what it has just listed. `next` was opaque already, so no client changes.

**The test.** `TestAllPagesOfABranchAreOfOneState`, in which nine cases failed with "the pages show …, which the branch never had"; and `aListingOfABranchIsOfOneState` in `test/s3`.

**The cost.** A long listing of a part that others keep writing fails, and must be repeated. An intent has a new field. An S3 client that sends its last key in place of the marker begins a new listing there.
