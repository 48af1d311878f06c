# slow-elections

**Found by** the developer of journal 309.

**How it showed.** Four voters whose syncs took 6 s had no leader for over 30 s.

**Cause.** A candidate asks for votes only once its own is synced, and by then all have stood. Each stood again a second later, so they split the vote until the time-out had doubled past a sync.

**Fix.** Every candidate now waits twice as long as its own vote took to sync. One that has heard of rivals, and only of worse ones by log and then by ID, does not wait. So it has the second term to itself.

**Test.** `TestVotersWhoseSyncsTakeSecondsElectALeaderInThirtySeconds` failed 30 runs of 30 without it, and passed 60 of 60 with it.

**Cost.** A candidate whose requests are lost stands again two syncs later.
