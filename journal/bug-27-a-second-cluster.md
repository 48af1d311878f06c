# Bug 27. `init` founded a second cluster, and clients used both

**How it showed.** The three `--join` nodes came back empty, and a boot script's `init` founded a cluster beside the running one. A client with addresses in both was told `not_found` for
acknowledged files, and was given versions twice. Keys and TLS did not help, since both clusters had the same token.

**Cause.** `init` did not wait to be called if all its addresses were blank. No request said which cluster it was for.

**Fix.** `init` always waits, and only then asks its addresses. A request carries `Varve-Cluster`, and a node of another cluster refuses it as `unavailable`, so the client goes on to the next.
The Go and Python clients take the ID from the config's `cluster_id`, which `varve dev`, `key create --write-config` and `varve config --cluster-id` write, or else from the first reply.

**What cannot be had.** A blank node that its cluster cannot reach cannot tell that there is one. A request with neither an ID nor a key, as an anonymous S3 client's, holds nothing by which to tell which of two clusters is meant.
So no node can refuse it, and over plain HTTP the client cannot refuse the node.

**Tests.** `TestInitWaitsToBeCalledEvenIfAllItsAddressesAreBlank`, `TestAClientKeepsToItsClusterWhenAnAddressBecomesAnothers`, `python/tests/test_clusters.py`.

**Cost.** `init` answers no sooner than 2.5 s after its node's start. A request has one more header, which older nodes ignore.

**The first admin key.** It was the same in every cluster of one token, so with it an S3 client, or a config without `cluster_id`, was still told by the second cluster that its files were missing.
The access key that `varve config`, `varve dev` and `key list` give for it now follows from the cluster's ID (`trust.FirstKeyOf`), and any other cluster denies it. The map's record is unchanged.
A config from before that has the common name, `VARVEFIRSTADMINKEY00`, and was still misled. That name's secret is now derived otherwise, so every cluster denies such a config, its own too, and `varve config` writes a new one.
No command gives out the new secret. Tests and the lab derive it from the token, and for them it still opens every cluster of that token.
The cost: without `--cluster-id`, `varve config` must reach a node, and refuses endpoints of two clusters.
Tests: `TestNoKeyTakesASecondClusterWithTheSameTokenForItsOwn`, `TestTheFirstKeyThatIsWrittenForOneClusterIsDeniedByAnotherWithTheSameToken`.

**A client without a key, over TLS.** It can refuse the node. The token's certificate allows no intermediate, so an authority for each cluster would have voided every `ca.pem`. Instead a member's certificate has one more name, made of its cluster's ID,
and its `DIR/ca.pem` is the same authority with constraints that exclude every other such name (`trust/cluster.go`). Go, curl and Python all refuse the other cluster with it, and Varve's client goes on to its next address.
A blank node's certificate names no cluster, so it keeps no connection open and no session to resume, and one that was made before it joined gets `unavailable`.
Older files work as before, and so still accept both clusters. So do an operator's own certificate, and any client that ignores an authority's constraints.
The cost: the file has 3.8 KB, not 0.6. Tests: `TestAClientWithItsClustersCertificateAccepts…`, `TestAConnectionToABlankNodeIsNotServed…`.

**The files of `varve config` and `varve dev`** are the cluster's too, since they are what is handed on, by `key create --write-config` among others. Only `varve config --access-key` without `--cluster-id`, which asks no node, still writes the token's.
The cost: a script that founds a cluster of its own must not use the file of an earlier `varve dev`, as the promise check did; and `varve config` does not write over an older file, so remove that first.
Test: `TestTheAuthorityThatIsWrittenForOneClusterAcceptsNoOther…`.

A file that holds the `ca.pem` of two clusters of one token serves curl and Python for the first only, since OpenSSL tries one of two authorities that have the same name and key. They refuse the second. Go takes both.
