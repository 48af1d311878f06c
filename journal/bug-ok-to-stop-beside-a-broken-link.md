# `ok-to-stop` let a leader go whose followers could not reach each other

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** The namespace then served nobody while that node was away.

**Cause.** Nothing uses that link until the leader stops.

**Fix.** A new message has the voters that stay call each other. One of them must reach a majority, both ways. At level 1 a node that does not answer that is taken for an older build.

**Cost.** One more round of calls, and 2 s beside a broken link.

**Test.** `TestOkToStopRefusesALeaderWhoseFollowersDoNotReachEachOther`.
