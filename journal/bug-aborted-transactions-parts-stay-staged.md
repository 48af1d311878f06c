# An aborted transaction's multipart parts stayed staged

Found by: a reading (by a model) of the staging counts.

**How it showed.** They counted against the cap for the rest of the transaction's time to live, which may be 30 days.

**Cause.** An upload learned of its transaction's end only at its next use.

**Fix.** From level 2 on, the end of a transaction or a branch cuts the life of each upload into it to a millisecond, and the leader expires those as usual. An index in memory finds them.

**What else was weighed.** A first try went through all open leases, which `TestNoWorkGrowsWithTheTransactionsThatAreOpen` caught. To end them in the same entry could end one twice, since an upload's own use can end its transaction.

**Cost.** One row for each such upload.

**Test.** `TestAnUploadExpiresWithItsTransaction`.
