# Only the lean path said `Varve-Busy`

Found by: a reading (by a model) of the doors.

**How it showed.** A connection's first reply lacked it, and so did those to large requests.

**Cause.** The header was added where the lean path writes its replies.

**Fix.** A request that net/http serves gets it too, if the gateway is busy when it arrives.

**What else was weighed.** Their times are not counted, since a large request is late without any queue.

**Cost.** None.

**Test.** `TestABusyServerSaysSoOnTheFullPathToo`.
