# Bug. An upload of unknown size that outgrew the staging cap was told to try again

**How it showed.** A stream of 33 MiB under a cap of 32 got `overloaded`, though no try could succeed. So it did outside a transaction, and as the first write of one that had reserved nothing.

**Cause.** The refusal went by the next block alone, which is never more than the cap.

**Fix.** It is told `full` if all that it needs so far would not fit even with only the gateways' shared leases beside it. Those count for at most half of the limit. If other uploads or transactions are in its way, it is still `overloaded`.

**Tests.** The first two in `internal/gateway/outgrown_test.go`.

**Cost.** A stream that has over half of the cap may be told `full` for the spare of gateways that have just stopped writing. Only the code of a refusal changes, which no row keeps.

An upload of known size had [a like bug](bug-new-just-under-the-cap.md).

**Attacked: one case was missed, and is fixed.** A stream of over 1,000 files spills pieces as it goes. Their bytes were left out of what it needs, so it was still told `overloaded` at every try.
They now count (`TestAStreamOfManyFilesThatOutgrowsTheCapIsNotToldToTryAgain`).
