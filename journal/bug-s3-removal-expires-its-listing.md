# `aws s3 rm --recursive` can expire its own listing

Found by: a reading (by a model), in [journal 325](325-the-rest-of-the-readers-lists.md). It is **still open**.

**How it shows.** Each deletion makes a version. In a bucket that keeps few, the listing's own has expired by its next page, which is 410 `ListingExpired`. The error is true, and a repeat goes on.

**Why it is open.** No fix was built. To go on at another version would [miss files that have moved](bug-new-s3-listing-mixes-versions.md). To hold the version would take the places of transactions, since S3's clients never say that they have given a listing up.

**Test.** `TestARequestGetsWhatItAsksForOrAnError/emptied` expects it, with that command's requests.
