# New bug. `ns create` says `invalid` while a zone is down

**How it showed.** With one zone of twelve nodes down past `--repair-after`, a creation with the default protection was `invalid`, and was advised to take a narrower stripe for good.

**Cause.** The gateway counted only the stores in service, which leaves out those that are written off or whose disk has failed.

**Fix.** It counts every store that is neither being emptied nor removed. `ns set` already counted those that had failed.

**Test.** `TestABucketWithTheUsualProtectionIsCreatedWhileAZoneIsWrittenOff`.

**Cost.** A namespace can be created whose large writes are `unavailable` until enough stores are back, like those of the namespaces that were there before.
