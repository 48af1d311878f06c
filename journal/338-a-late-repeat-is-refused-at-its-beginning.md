# 338. A late repeat of a keyed job is refused at its beginning

**The problem.** A job that runs again with its idempotency key begins at its first run's base, finds the same files, asks for the same changes, and is replayed.
Once that base had expired, level 2 began the job at the head and [excused](bug-keyed-job-that-deletes-is-not-replayed.md) whatever the first run might have caused.
That took two files of the state machine, a list of up to 100 refusals in each key's row, and special cases in Python's `cp` and `mv`. Four bugs were still open, each with a script or a test:

| bug | the repeat that was not replayed |
| --- | --- |
| [`keyed-job-that-looks-is-not-replayed`](bug-keyed-job-that-looks-is-not-replayed.md) | It moved or removed by a pattern, or a commit came between its first read and its first write. |
| [`keyed-job-with-two-excuses-is-not-replayed`](bug-keyed-job-with-two-excuses-is-not-replayed.md) | Its first run went on after more than 100 refusals. |
| [`keyed-job-is-refused-the-copy-from-another-version`](bug-keyed-job-is-refused-the-copy-from-another-version.md) | It copied one path from two versions, of which one lacked it. |
| [`keyed-job-is-granted-what-its-own-copy-refused`](bug-keyed-job-is-granted-what-its-own-copy-refused.md) | It was refused a write over a file that it had copied there. |

They are of one kind. A job chooses its changes by what it reads, and what it read has been erased. No list of excuses can bring that back.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| More excuses | The last two bugs came from the fix of the second. |
| Pin each key's base | Keys are kept for ever, so nothing would expire. |
| Skip the job, and return the key's version as a success | Another job under the same key would be told that it had been saved. |
| Refuse in the gateway, after the transaction has begun | It would also serve level 2. But it takes a look-up and an abort more, and a second place that knows where a repeat begins. |
| **Refuse in `baseOf`, from level 3 on** | |

**The choice.** The beginning is `invalid`, and the error's new field `committed_version` has the key's version. Python raises `AlreadyCommitted`, Go has `client.AlreadyCommitted`, and the command line prints the field with `--json`.
It is not `conflict`, since programs answer that by running the job again, and this refusal never ends.

Level 2 had a middle step: with the base gone, it began at the version before the key's. That finds files which came during the first run, so the repeat could be told to use a new key. Level 3 drops it too.
A key that a plain commit made has no base, and for it that version still counts as one.

**What went.** Python no longer sends the copy of an absent file for the log to excuse (`_leave_to_the_log`), and no longer counts forks and picklings to choose between two transactions of one base (`_may_replace`).
A transaction that begins at level 3 lists no refusals. The state machine keeps level 2's rules, for old logs and for transactions that are open at the rise.
The gateway's `repeat.go` and `rerun.go` looked like part of the late replay, and are not: they replay a timely repeat at a full quota.

**The price.** A late repeat that level 2 could replay, such as one that only puts files, now raises. This narrows P18 for transactions. A keyed commit outside a transaction is replayed for as long as its key is kept, as before.
Until `upgrade finish`, level 2's rules answer a late repeat: it is replayed or refused, and never applied twice.

**Tests.** `TestALateRepeatIsRefusedAtItsBeginning`, `TestARepeatDoesNotBeginBetweenItsExpiredBaseAndItsVersion`, `TestARepeatThatIsOpenAtTheRiseToLevelThreeIsStillReplayed`,
`TestAShellJobIsReplayedWhileItsBaseIsKeptAndThenToldItsVersion`, and `test_a_job_is_replayed_until_its_base_expires_and_is_then_told_its_version`. The tests of the excuses now run at level 2.
