# 95. What is left of formats 2.10 and 3.10

The aim was to delete all code that only keeps those formats running. Their directories are now refused, unchanged, with the advice to go through f68191e.
But f68191e converted nothing when it took one over: it marked the directory, and went on. All that it stored must open whole, so each piece was asked whether a directory of 4.10 can need it.

## The entries

The first guess was that no log of 4.10 has older entries to apply. That is wrong. A start does not flush the tables, so what was applied after it is applied again after a crash, until the next clean stop,
full log or checkpoint, which is every six hours. A follower that lags gets older entries from its leader's log, too.

| option | result |
| --- | --- |
| Apply them by the rules of 4.10 | Of 1,516 recorded logs, all came to another header, and 21 to another answer. In some a merge that had been acknowledged was refused. The test with real builds passed all the same: its replicas were killed together, and so went wrong together. |
| Stop the replica at such an entry | Never wrong. But all three replicas may stop, in a directory that is by then marked against the one build that could go on. |
| Look through the log before the directory is marked, and refuse it | Never wrong, and the way back stays open. But a directory that f68191e had served from does not open, and a node whose older entries were never committed is refused by this build and gets nowhere with that one, once its peers have moved on. |
| **Keep their rules, behind one question** | Chosen. `loggedBefore(format)` in `migration.go` replaces the seven switches and the eighth. No leader sets any of them. |

The first and the last were run. The two between were judged on paper: the test with real builds opens just such a directory, and would have had to accept a refusal.

## The rows

| kept | why a directory of 4.10 can need it |
| --- | --- |
| `migration_dates.go` | Versions of 2.10 note no setbacks, and stay for as long as history does. Without it a date can name the wrong one. |
| `doubtsOldRaise` | A namespace that was idle since 2.10 may still have a raise of protection that ended early. The entry's own flag was needless: the header says the same. |
| `usualDeletionBytes` | Files of 3.10 were never counted. |
| spills without `exact_conditions`, `watches_sources` or `ask_again`, and the fields of commands that older entries lack | A large commit goes on across an upgrade, and its entries are among those above. |
| the single file of starts | 2.10 wrote it, and it is the only record until a later build has saved its own. |

Deleted: the taking over of those directories, the eight flags, and the second way to ask a replica about a removal, which was for builds that could not be told.
All the rest can go with level 0, in the release after this one, provided that this one first converts the old versions' times.
