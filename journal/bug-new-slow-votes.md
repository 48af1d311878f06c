# Syncs of over 8 s defeated every election

**How it showed.** Entry 12 guessed it. With a dead leader, and syncs of 200 ticks on the other two voters, 17 terms in a row had no leader.

**Cause.** A candidate's time-out doubled only up to 80 to 160 ticks, which is 4 to 8 s. A vote whose sync took longer always came after the candidate had given up.

**Fix.** It doubles up to 64 to 128 s. That outlasts any sync, since a disk that takes a minute counts as hung, and its replicas stop.

**Test.** `TestSyncsOfTwentyElectionTimeOutsStillElectALeader`.

**Cost.** None in the first four terms without a leader. After more, a candidate that dies is missed for longer. Such a group still takes several terms to elect, and its writes outlast their callers' patience ([bug 43](bug-43-slow-syncs.md)).
