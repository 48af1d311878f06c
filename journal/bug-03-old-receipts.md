# Bug 03. Commits were acknowledged on shards that were already lost

**How it showed.** The stores of a slow upload's first block, or of a transaction's file, died, lost their files or rotted. The commit came seconds or
minutes later, was acknowledged, and never read.

**Cause.** A receipt or a row was believed however old it was. The log knows only of losses that have been marked, which takes `--down-after`, or for ever
while the root is down; and it cannot note a fault in a shard that has no row yet. Bugs 2, 4 and 5 have the same root.

**Fix.** One rule. *A gateway proposes a commit only on what the stores have said since the commit was asked for.* A new pack needs the word of all its
stores, and is else written again; receipts that come after the request's last byte are that word. A pack that has a row needs enough of its stores to be read.
What they lack, or have found corrupt, is reported to the log, and so repaired.

The namespace lists the packs that a commit would name (`ListReferences`), a page at a time, and the gateway asks their stores (`gateway/confirm.go`). If that
fails, the commit still goes to the log, marked `unconfirmed`, so that a repeated request or key gets its first answer. Otherwise it ends as `unavailable`, or as `damaged`
once the rows prove the loss.

A trial had the log refuse receipts from before a reported crash, and end a lease at a reported fault. It was set aside. It sees only losses that have been reported,
so it missed the transaction's case, and it refuses too much: one crash has every open upload on that store written again, though nothing is lost.

**The window that remains.** A pack that loses more than its parity after its stores have answered, and before the entry applies, unless the log hears of
it first. That is one round of the log, or the length of an election, or of a large commit's turn and check. Such a loss is concurrent with the commit, and no order
of questions excludes it. And the stores read [only some](bug-05-copies-of-lost-bytes.md#rot) of the bytes for this question, so rot that no read or scrub has met can pass it.

**Tests.** In `internal/gateway`: `TestAnUploadWhoseFirstBlockIsLostBeforeItsEndIsNotAcknowledged`, `TestAnUploadThatHasLostOneCopyUnseenIsWrittenAgain`,
`TestNoReferenceIsPublishedToABlockThatWasLostUnseen`.

**Cost.** Nothing for a small put or a delete. An upload that has sent packs before its end pays one more call to each of its stores, and 3 s and a rewrite if one
is silent. A transaction's commit, a merge and a large commit pay a query and a call to the stores for every 1,024 packs or 20,000 blocks, but no more than twice what all the
namespace's packs would take, unless one of those cannot be read. They are `unavailable` while one of their files cannot be read.
New fields: `unconfirmed` in two commands, the query `ListReferences`, and `sound` and `spans` in a store's `Lacks`. An older replica would ignore `unconfirmed`, so builds must not be mixed.

**Still open: the window.** Whatever is asked last, the stores can die after their answer and before the client has its own, and no node can tell that from their dying a moment
later. A question after the entry would only move the window, and could not take back a version that readers have seen. So it can be shortened but not closed. It is longest for a large commit,
and for a small one that it holds up, and asking again while they wait has not been tried. The window no longer costs an older version anything ([bug 2](bug-02-equal-bytes-destroy-a-snapshot.md)).
`TestAnUploadThatIsLostOnItsWayToTheLogIsNotAcknowledged` in `internal/gateway` shows it, as the expected failure `loss-in-flight`.
