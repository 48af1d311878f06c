# Bug. One key could take all of a namespace's holds

**How it showed.** A key that may only read took all 8,192 holds. Other keys were refused their first, and read without one, so that their versions could expire meanwhile (P81). A key that may write could take all transactions, and 8,192 of those barred every hold too.

**Cause.** Places went first come, first served, and the log did not know whose they were.

**Fix.** The gateway names the caller's key in each `Begin`. A key may have seven transactions for each place that is still free, so it leaves an eighth of what the others have left. Only holds count against the bound on holds.

**Test.** `TestOneKeyLeavesHoldsAndTransactionsToOthers` in `internal/metadata/namespace`.

**Cost.** A new field in entries and rows, `holder`. An entry that lacks it, being of format 2.10 or of a cluster without keys, applies as before. A key that is alone gets 7,168 holds, not 8,192, or 12,544 transactions, not 14,336.
With over 7,168 open, each `Begin` goes through them in memory.

**Open.** A key that may write can take all but a thirty-second of the staging room, so that others can make only small writes. The cap is also the size of the largest transaction. A share of it would refuse a lone job that fits today,
and room that is staged cannot be taken back without ending its transaction. No code was tried. That is the README's `one-key-takes-all`, which `TestOneKeysStagingLeavesRoomForSmallWrites` shows.

**Attacked.** It held, by reading: the count does not depend on order, and an entry without a holder meets the old bounds exactly. A branch is refused at its key's share but does not count in it; branches have a bound of their own.
