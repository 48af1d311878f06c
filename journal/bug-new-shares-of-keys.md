# Bug. One key could take all of a namespace's holds

**How it showed.** A key that may only read took all 8,192 holds. Other keys were refused their first, and read without one, so that their versions could expire meanwhile (P81). A key that may write could take all transactions, and 8,192 of those barred every hold too.

**Cause.** Places went first come, first served, and the log did not know whose they were.

**Fix.** The gateway names the caller's key in each `Begin`. A key may have seven transactions for each place that is still free, so it leaves an eighth of what the others have left. Only holds count against the bound on holds.

**Test.** `TestOneKeyLeavesHoldsAndTransactionsToOthers` in `internal/metadata/namespace`.

**Cost.** A new field in entries and rows, `holder`. An entry that lacks it, being of format 2.10 or of a cluster without keys, applies as before. A key that is alone gets 7,168 holds, not 8,192, or 12,544 transactions, not 14,336.
With over 7,168 open, each `Begin` goes through them in memory.

**Attacked.** It held, by reading: the count does not depend on order, and an entry without a holder meets the old bounds exactly. A branch is refused at its key's share but does not count in it; branches have a bound of their own.

## Staging room

**How it showed (one-key-takes-all).** One key's transactions or uploads took all but a thirty-second of the staging room, and other keys were refused every large upload (P81).

**Fix.** A job is a transaction, or an upload outside of one. A key that has room in more than one job leaves a sixteenth of what the others have left it, which by default is 960 MiB. A lone job has the whole cap, as before.
At the share the youngest transaction, or the key's youngest if only its own are in the way, is told `full`, as at the cap, and a reservation always holds. Near the share a write to a transaction takes a lease of its own, since the shared lease is no key's.

**Tests.** `TestOneKeysStagingLeavesRoomForSmallWrites`, and `internal/gateway/staging_shares_test.go`.

**Cost.** New fields: `shares_staging` in entries, `holder` in leases. An entry without the first applies as before. One key's several jobs get 14.06 GiB of the default cap, not 15.
Once seven eighths of the cap are taken, a small write to a transaction takes two more entries.

**Attacked.** One key ran 1 to 20 S3 multipart uploads at once, of up to three times a cap of 64 MiB in all, through several gateways. None waited for ever: the youngest got 507, the others completed with the right bytes, and no small PUT was refused.

**Left open then (one-job-takes-all), and closed by [journal 215](215-a-version-of-any-size.md).** A single job can still take it all. It cannot be known that a second key will come. To make room for it then would take back a reservation (P82), end a live transaction (P7), or pass the cap (P53).
To keep room in advance is only a lower cap, which the owner can set, and at which a job that fits today fails.

## Several keys

**Left open then (several-keys-take-all), and closed by [journal 215](215-a-version-of-any-size.md).** Each key leaves only a part of what it finds. So five keys together can take all of a namespace's holds or transactions, and a few all of its staging room for large uploads (P81). `TestSeveralKeysLeaveAHoldToAnother` shows it for holds.
To keep one hold for each key that a cluster may have would take half of them from a key that is alone, and staging room cannot be kept for 4,000 at all. A node's [requests](bug-new-requests-of-one-key.md) are many enough, and there it is done.
