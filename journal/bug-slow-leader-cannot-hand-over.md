# A leader behind a slow link cannot hand over

Found by: simulation seed 54002644, in one run of 3,000. It is open, and has not been shown on real processes.

**How it shows.** A busy leader's links get a delay of 99 ms each way. It marks itself slow after 1.4 s, and tries each of its followers in turn, for a second each. Neither stands, and it still leads after 5 s, which breaks P185. Its commits go on meanwhile, in about 0.8 s each.

**Cause.** Not found. Each transfer begins and ends with no word of it in the follower's log. Nobody has checked whether 57c086af does the same, since a seed takes another course there. No fix was tried.

**Test.** `TestALeaderBehindASlowLinkHandsOver` replays the seed, and is expected to fail.
