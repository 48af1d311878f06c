# Bug. A copy was told `damaged` while a fallback had its file

**How it showed.** A block's new pack was lost as it took over. The file [read from its fallback](bug-new-fallback-is-not-read.md), but a copy or a rollback of it was told `damaged`, which no client retries (P21).

**Cause.** Both the log's check of a source and the question to the stores went by the block's newest pack alone.

**Fix.** It is still refused, since the bytes lack their protection, but as `unavailable`. The leader moves the block again by itself, and a retry then succeeds.
The log says `damaged` only if some lost block has no fallback, or only ones whose stores are gone for good, or if the gateway has just heard from the stores that those are lost too.
Before a gateway or a leader calls a pack lost, it looks up that pack's fallbacks, and asks their stores.

**Tests.** `TestAFileThatOnlyAFallbackHasIsUnavailableToACopyAndNotDamaged` in `internal/fleet/admin`, and `TestACopyThatWaitsForAFallbackSucceedsOnceTheLeaderHasMovedItsBlock` in `internal/upkeep/collect`. Without the fix both are told `damaged`.
`TestACopyIsDamagedOnlyIfItsFallbackIsLostTooOrItsEntryIsOld` in `internal/metadata/namespace` shows that older entries apply as they did.

**The first fix** counted a fallback's known losses apart from those that its stores told of. With some of each, a file that was lost stayed `unavailable` to a copy for ever.
They are now added up. `TestACopyIsDamagedIfItsFallbackHadOneLossKnownAndHasOthersSince` in `internal/fleet/admin`.

**Cost.** A refusal for loss takes one more query, and a pass over the namespace's fallbacks. Where it cannot tell, it says `unavailable` of a file that is lost: while another block of the same pack has a fallback,
and for a large copy or rollback, which the log refuses before any store is asked, if the fallback's shards have rotted too.
Format: `Entry.heeds_fallbacks`, 3 bytes in each entry. One without it applies as before. Protocol: `ListReferences.fallbacks_of` and `References.fallbacks`.
