# Go's listing lost its version

Found by: an independent tester (a model) of the clients.

**How it showed.** Beside a writer, in a namespace that keeps one version, `Files` of the head ended in `not_found` after its first page. `ReadFiles` of 5,000 paths was often `unavailable`.

**Cause.** Both pinned a version, and held nothing. The command line and Python take a hold.

**Fix.** The command line's hold is now the library's `HoldVersion`. `Pages` takes it once a first page has a next, and `ReadFiles` if its paths need several requests. Both only do so for a ref that moves with the head.
The checker now asks for each page itself, so that its listings still race with expiry, and its requests are what they were.

**Not changed.** `DiffPages` holds nothing, which is open as `go-diff-loses-its-version`. Nor does a listing with a `Limit` of 1, which is how callers look at the first file, or a `ReadFiles` that is cut only by its bytes. Each then fails, and never mixes versions.

**Still open**, as `anonymous-listing-loses-its-version`, which the same tester showed. A reader with no access key may begin no transaction, and so holds nothing. No fix was tried.
`TestAListingOfAPublicNamespaceKeepsItsVersionWithoutAKey` expects it.

**Cost.** One more request for a listing of several pages. Where versions expire, two log entries, and the first page again if the head has moved.

**Test.** `TestTheLibrarysCallsOfSeveralRequestsOutlastTheExpiryOfTheirVersion`.
