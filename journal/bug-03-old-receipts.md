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

**Tests.** In `internal/gateway`: `TestAnUploadWhoseFirstBlockIsLostBeforeItsEndIsNotAcknowledged`, `TestAnUploadThatHasLostOneCopyUnseenIsWrittenAgain`,
`TestNoReferenceIsPublishedToABlockThatWasLostUnseen`.

**Cost.** Nothing for a small put or a delete. An upload that has sent packs before its end pays one more call to each of its stores, and 3 s and a rewrite if one
is silent. A transaction's commit, a merge and a large commit pay a query and a call to the stores for every 1,024 packs or 20,000 blocks, but no more than twice what all the
namespace's packs would take, unless one of those cannot be read. They are `unavailable` while one of their files cannot be read.
New fields: `unconfirmed` in two commands, the query `ListReferences`, and `sound` and `spans` in a store's `Lacks`. An older replica would ignore `unconfirmed`, so builds must not be mixed.

## A commit that waits

**How it showed.** The stores' word grew old during an election, behind a large commit, or during a large commit's own turn and check. A loss in that time, which can be minutes, was acknowledged.

**Fix.** No copy of a command is sent on a word that is over 0.1 s old (`meta/evidence.go`). The gateway first finds a leader that lacks the command, and then asks the stores again, so an election costs them one question.
New packs need then only be readable, since the leader that died often had one of their shards. (That was [a bug](bug-upload-is-published-on-silent-stores.md): they now need all their stores.)

A commit that waits in the log is published only by a `Vouch` entry, for which the leader asks the stores after the check has ended (`namespace/vouch.go`). The answer lapses if the leader changes, or
the check begins again, before the last entry. The stores also read everything again, unless [the first reading](bug-05-copies-of-lost-bytes.md#rot-all-of-it) ended no longer ago than it took.

**Tests.** `TestACommitThatWaitsForAnElectionAsksItsStoresAgain` and `TestALargeCommitAsksItsStoresAgainAfterItsCheck` in `internal/gateway`. Both fail without the fix.

**Cost.** Nothing for a commit that finds its leader at once. One that does not pays a query and a question, and if that fails, so does all its batch, as `unavailable` or `unknown`.
A large commit pays one more entry and question, and keeps its turn meanwhile. The format is as for bug 5.

## Still open: the answer's way into the log

A store's answer is a message, and the version is made by a later event on other machines. Take any run in which a commit succeeds, and the last message from its stores that the deciding entry depends on.
Now let the stores lose the pack just after sending that. No other node receives anything different before the entry is decided, so each does the same, and the commit succeeds.
That holds for any protocol that ever commits. A question after the entry is only a later last message, and cannot take back a version that readers have seen. Nor can a store promise to keep its disk alive for a while.

So the window cannot be closed, and is now little more than that argument needs:

- One round of the log. An election in the middle of it makes it longer: an entry that a majority may hold must apply alike on every replica, whenever that is, and so cannot depend on the time or on a new answer. A second entry to confirm it would have the same round.
- The rest of the question. Many packs cannot be read at one instant, and to read the first again leaves the others unread for as long.
- Two allowances, which are choices: the 0.1 s, without which every redirect would cost a question; and the few entries in which a large commit catches up with a busy folder after its answer, without which it might never end.

Such a loss is concurrent with the commit, and its client sees what it would have seen had the loss come a moment after. It costs no older version anything ([bug 2](bug-02-equal-bytes-destroy-a-snapshot.md)).
`TestAnUploadThatIsLostOnItsWayToTheLogIsNotAcknowledged` in `internal/gateway` shows it, as the expected failure `loss-in-flight`.
