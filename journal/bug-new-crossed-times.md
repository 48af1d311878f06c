# Bug. A later version could have an earlier time, and a date then named the wrong one

**How it showed.** Once in `make promise-check` (P99), with no clock set back. Versions 798, 799 and 800 had the times .619, .626 and .619. The moment .619 named 798, although the log says that 800 had been made by then.

**Cause.** The leader read its clock, decoded the entry, and only then queued it for the log. A commit from another gateway could overtake it meanwhile. A date is looked up by halving, which needs the times in order.

**Fix.** A replica stamps and queues one entry at a time. Times that are already in a log stay as they are, and clocks that differ between leaders, or are set back, can still cross them ([limits](../docs/limits.md)).

**Test.** `TestCommitsThatOverlapHaveTheirTimesInTheOrderOfTheirVersions` in `internal/gateway`. Without the fix 14 of its 480 versions were out of order, by up to 40 ms.

**Cost.** One namespace's entries are decoded one after another, no longer side by side. That is a tenth of the work of applying them, which is serial too. It was not measured. No format changes.

## After a wrong clock

**How it showed.** Versions that a leader stamped while its clock was ahead misled the halving, also for moments at which the clock was right again. After a jump of 2 hours and back, a date named a version over 100 too old.

**Fix.** A version whose time is before its predecessor's is a *setback*. The header names the last, and each names the one before. A look-up follows them back to the first whose time is not after the date, and halves from there:
every later run of times begins after the date. So it finds the newest retained version whose time is not after the date. To read all versions instead would have no bound, and dates are also resolved inside entries.

**Tests.** The first three in `internal/metadata/namespace/wrong_clock_test.go`, and `TestALeadersEntriesNoteSetbacks` in `internal/metadata/meta`.

**Cost.** One more row is read for each setback after the date. Format: `Entry.notes_setbacks`, `Header.head_unix_ms`, `Header.last_setback` and `Version.previous_setback` are new.
Entries without the first leave the rows and get the answers that they did.

**Attacked: it held,** by reading, and 91,583 entries that format 2.10's seeded test made with a wild clock give the same results and rows.

## Among the versions of format 2.10 (`old-dates`)

**How it showed.** Those note no setbacks, so a wrong clock or a crossed time among them still misled a date. This was left open since to read them all has no bound. But only an entry needs a bound: queries can read them a page at a time.

**Fix.** A gateway has every date checked before it uses it (`gateway/dates.go`). If the date lies among such versions, the replica reads their times once, and keeps the earliest and latest of each 1,024 (`namespace/old_times.go`).
If a version that is later than the date comes before the right one, the gateway gives the right one's number in place of the date. It does so even if halving would be right just then, since the next commit moves the points that halving tries.
Every other date goes to the log as it was written, so idempotency keys compare as they did.

**Tests.** `TestADateAmongOldVersionsWhoseClockWentBack…` in `internal/gateway`: without the fix a listing, a snapshot, a branch and a rollback all get version 2 for version 4.
In `wrong_clock_test.go`, the case that was expected to fail, random clocks against a plain search, and the reading in pieces.

**Cost.** One more fresh query for each request with a date. After a restart or an election, the first date among old versions waits until two replicas have read their times, at about 300,000 a second, and is `unavailable` meanwhile if that takes over 5 s.
So it is for a date from before the first setback of a newer namespace, which looks the same.
The query `CheckDate` is new.

**Attacked** with real folders of 2.10, and of 2.10 and then 3.10: over 20,000 versions from 32 writers, 89 of them crossed. Of 239 dates, chosen to include those, the older builds got about 60 wrong.
This one got none wrong and refused none: just started, under load, and with its leader killed. Three things broke, and are fixed.

- A keyed copy or rollback from a doubtful date, repeated after the upgrade, was told that its key had other contents and to use a new one. The key compared the version that was put in the date's place. Now the entry has the date too, and the key compares that.
  Format: `Change.dated_ref` and `Waiter.dated_ref` are new, and entries without them apply as they did. `TestAKeyedWriteFromADateIsARepeatWhetherOrNotTheDateWasDoubtfulBefore`.
- Every check read again each stretch that had times on both sides of the date, so all of them if a clock was often wrong. Now it reads two at most. `TestADateReadsFewOldVersionsAgain…`.
- A check that was overtaken by an expiry and another check went by times that lacked the expired versions, so that healthy replicas could differ. Now it reads them anew. `TestACheckOfADateIsNotMisled…`.
