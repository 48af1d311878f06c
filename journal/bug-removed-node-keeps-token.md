# A removed machine can work out every key's secret

Found by: a reader (a model) of the limits. It is open, and no fix was built.

**Cause.** Secrets, and the certificates by which nodes know each other, all derive from the token.

**What would not do.** A random salt in each key's record would pass the test. But whoever has the token can join as a new node, and is given the map.

**What would.** A token that rolls: nodes take two for a time, clients get an authority that outlasts both, and keys get secrets of their own. That changes the links, the map and every client's config.

**Test.** `TestARemovedMachineCannotWorkOutTheSecretOfALaterKey` is expected to fail.
