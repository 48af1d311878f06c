# A large put stalled behind nginx

Found by: an independent tester (a model) of the doors.

**How it showed.** Each piece waited 20 to 40 s.

**Cause.** nginx passed on `Prefer: processing`, and took the `102` for the final reply.

**Fix.** A `102` also needs a header that goes only one hop: `Expect`, or `TE`, which the client now sends.

**What else was weighed.** The client could learn of a proxy from its replies, but not before its first request.

**Cost.** 14 bytes a request. A client of the earlier release, or one behind a proxy, is not told that a small request is late, and so hedges it when a leader stalls.

**Test.** `TestALateReplyIsAnnouncedAndThenArrivesWhole` in `internal/doors/lean`. It and two others now send `TE`.
