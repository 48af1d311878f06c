# One key's listings failed another's in the same namespace

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Beside 24 heavy lists of paths, another key's `varve ls` failed after 21 s.

**Cause.** [The workers' shares](bug-listings-starve-other-namespaces.md) knew only groups.

**Fix.** From level 2 on a query carries a digest of its access key's name, and each key in a group has its own share. The `ls` then took 0.4 s. The new field `Query.asker` covers one key's flood, is not replicated, and replaces nothing.

**What else was weighed.** A bound at each gateway would not hold across many gateways.

**Cost.** A namespace with many busy keys gets more than half of the workers. A query that any replica may answer is decoded twice.

**Test.** `TestOneKeysListingsHoldUpNoOthersInItsNamespace`.
