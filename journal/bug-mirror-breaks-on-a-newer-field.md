# Bug. A mirror broke on a newer build's field

**Found by** an independent tester (a model) of upgrades, with a patched build.

**How it showed.** With one more field in a file's description, `mirror create` was `invalid` from that cluster, and `damaged` into it.

**Cause.** Replies were passed on and hashed with their unknown fields.

**Fix.** Every reply is decoded without them. This build sends its own new fields only when asked, and asks each cluster first whether it is at level 2.

**Cost.** Replies are decoded by reflection.

**Test.** `TestEitherClusterMayDescribeFilesWithFieldsOfANewerBuild`.
