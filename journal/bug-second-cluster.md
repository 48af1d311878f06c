# A client that names no cluster takes a second one for its own

Found by: the author (a model) of [bug 27](bug-27-a-second-cluster.md), which has the fixes for every client with an access key, a cluster's ID or its `ca.pem`. It stays open.

**How it shows.** Another cluster at the same address has a public namespace of the same name, and tells a caller with no key that an acknowledged file is not there.

**Why no design mends it.** Take two callers with none of the three, one who means the first cluster and one who means the second. Their requests are the same bytes, and the second cluster need never have heard of the first.
It must answer the second caller, since a public namespace is read with no key, by browsers and S3 tools. So it answers the first caller alike, who holds nothing to check the reply by.
Varve's own clients keep to the cluster that has answered them once.

**Test.** `TestNoKeyTakesASecondClusterWithTheSameTokenForItsOwn` expects it.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: the two callers send the same bytes. So the promises end here, and it is no longer listed as a bug.
`TestNoKeyTakesASecondClusterWithTheSameTokenForItsOwn` now also shows that a Go client with no access key refuses the second cluster, once the first has answered it.
