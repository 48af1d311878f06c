# One key's connections got others' new ones cut

Found by: an independent tester (a model) of [the shares of requests](bug-new-requests-of-one-key.md#a-flood-of-connections).

**How it showed.** About three in four of a health probe's connections were cut before their first request.

**Cause.** The connection that had been idle longest made room, whoever had it, and under a flood that was one still in its handshake.

**Fix.** A connection belongs to the key that it last showed, or else to its host. Whoever has most gives one up, unless some connection has idled for 2 s. None is closed within 200 ms of its start unless it has spoken, or within 10 ms of its last request.

**What else was weighed.** Shares alone do not help a newcomer from the flood's own host, so the listener waits as well.

**Cost.** At its limit a node takes new connections more slowly, and each costs a pass over the open ones, as before.

**Test.** `TestOneKeysConnectionsLeaveANewOneTimeToSpeak` and `TestAFloodOfNewConnectionsLeavesEachTimeToSpeak`.
