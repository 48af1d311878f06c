# Bug 37. Whoever reached a port could read, delete, vote and erase

**Cause.** There were no keys, and no TLS.

**Fix.** The token, keys and TLS of [journal 49](49-one-token.md): `Security.screen` guards `/peer/` and `Init`, and `access.Guard` every door. Nothing more was needed.

**Tests.** `TestEveryOperationIsAllowedToJustThoseWhoMay`, `TestEveryOperationIsRefusedToThoseWhoMayNot` and `TestWithoutACertificateNothingBetweenNodesCanBeReached` cover the native door, S3 and the links.
`TestNoOtherRouteOpensToAStrangerOrToAnotherLab` adds the console, the profiles, the metrics and disguised paths, with and without TLS, on a connection that an admin has just used.

**Cost.** See [journal 50](50-what-security-costs.md).
