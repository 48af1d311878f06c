# Thinning is pins that expiry makes

**Problem.** At the target's rate, history fills the free quarter of the stores in three weeks. Retention could only cut history off at one
point, so an owner who wanted last month's state had to keep every version since, or take snapshots by hand and use up their names.

**Options.**

| design | why, or why not |
| --- | --- |
| A commit that begins a new hour pins the version before it | It costs the commit a comparison. But it cannot thin the history that is there already, which is what an owner with a full cluster needs. |
| A job outside the log takes and removes snapshots | It races with expiry, and stops when its machine does. |
| Expiry pins a version as it passes it (chosen) | It reads the rows of history that it is about to go through anyway. Every rule of pins then holds, and no commit does anything. |

**Dates.** A kept version must not stand for a moment at which a later one, since thinned out, was the newest. So its row has `until`, the
earliest time of any later version. The time of the next version is not enough where a wall clock went back: `model/thinning.pml` shows the
wrong answer with `-DNO_SETBACK`. Expiry therefore lowers the `until` of earlier rows as it passes such a version. That makes `until` rise
from row to row, so a date is found by halving. This is the one step whose work is not cut into pieces: it writes a row for each kept hour that
the clock went back over.

**Ageing.** Hours and days expire in two queues, whose heads are in the header. A version ages on logged time from when it was replaced, and by
the present settings. So a longer setting keeps what is still there, and ending all expiry keeps it for ever.

**How it meets the rest.**

| | |
| --- | --- |
| expiry | It is part of it. With only a count of versions, the oldest used to jump without reading; with thinning it reads each row once. |
| branches, transactions, snapshots, copies | They may begin at or read a kept version, as at any pin, and add their own. Deletions behind the oldest pin are remembered, up to the usual bound. |
| a repeated request | Idempotency keys do not expire with their versions. A job that runs again is replayed only within plain retention, as before. |
| a name that is used again | A new namespace has no kept versions. |
| quotas, a full disk | Kept bytes count as stored. A kept version adds two small rows. |
| limited access keys | They reach a kept version only as they reach any version. |
| mirrors | A skip brings each kept version and imports its row. Its age then counts from the import, which keeps it longer and never shorter. The command of 120cca21 is refused. |
| backup and recovery | The rows are ordinary. A date before a recovery's gap is checked as before. |
| a mixed cluster | The gateway refuses the settings below level 3, and so does the log if its leader lags. An older gateway refuses fields that it does not know. |

**Checked by** 200 random histories in each test run, against a model that never forgets, for reads, logs, dates, S3's versions and stored
bytes; and a third of the simulation's seeds, which start just before midnight.

**On real processes.** Ten nodes on four cores of a busy machine ran `workloads/years.json` at an eighth of its rate, with a fifth of its files, across
the end of an hour. Transactions lived for 20 s. The machine could not keep that rate, so this one run says nothing of delay.

| | 1.54 million commits | after `--keep-for 1s --keep-hourly 7d --keep-daily 365d` |
| --- | --- | --- |
| old files | 84.7 MiB | 10.8 MiB, of the hour's last version and a snapshot |
| shards | 294 MiB | 143 MiB |
| tables on each replica's node | 451 to 470 MiB | 228 to 313 MiB at first; 129 to 159 MiB three minutes later, with `--keep-keys-for 1s` set too |

Expiry took about 160 s. The date 07:59:59.999 named the same version before and after, and `verify` read all its 332,529 files. `du --history` took
5.3 s before, and 0.2 s after. **The backups on the stores had not shrunk five minutes later**: they held 529 MiB in all. A backup gets a new base only once
enough entries have followed the old one, so an idle namespace keeps its old base.
