# Readers of one very large file starved other namespaces

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Beside 300 readers of 100 bytes of a file of 96,000 blocks, a neighbour's reads took 2.6 s on average, and each replica's node grew to 1.2 GiB.

**Cause.** The file's whole row was decoded and hashed for each reader in a batch, and every look-up counted as brief, and so passed [the shares](bug-listings-starve-other-namespaces.md) by.

**Fix.** A query reads a large file once. After one that has read 4,096 blocks of such files, the group's look-ups go by the shares for 5 s. The neighbour then took 0.04 s, and the nodes at most 451 MiB.

**What else was weighed.** To keep the etag in the row would change the format, and leave the decoding.

**Cost.** A namespace whose large files are being read has half of a node's workers. Each look-up costs one more look into a map.

**Test.** `TestReadersOfOneLargeFileShareItsRow` and `TestCostlyLookupsLeaveWorkersForOthers`.
