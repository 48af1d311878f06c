# A line end after a body got a 400 that nobody had asked for

Found by: an independent tester (a model) of the doors.

**How it showed.** The client took it for the answer to its next request.

**Cause.** net/http passes over such a line after a POST, but got the connection back as a new one.

**Fix.** The lean path passes over it, both when it takes a connection and between requests.

A large PUT [was mended later](bug-a-line-end-after-a-large-put-gets-a-400.md).

**Cost.** None.

**Test.** `TestALineEndAfterABodyIsPassedOver`.
