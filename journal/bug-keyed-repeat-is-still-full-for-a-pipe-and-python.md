# Bug. A keyed repeat was still full for a pipe, Python and plain HTTP

**Found by** an independent tester (a model) of the fixes to the doors and clients.

**How it showed.** A keyed write took over half of a quota. Its repeat said that nothing was applied.

**Cause.** A publish names its key last, and needs room before its first byte. Only the Go client asked again, and only if it could read its files twice.

**Fix.** A gateway that is told the key first looks it up. If it has succeeded, the bytes are only hashed, and the answer comes from the key's row, with no lease, shard or entry.
A PUT has the key in a header, and `Commit` tries so after `full`. A publish may send `Varve-Key-Ahead`: Go does for a stream, and Go and Python do after `full`. An S3 write takes no key.

**Other ways.** To hash on after every refusal would swallow a pipe without a key to its end. To ask in each client would leave plain HTTP out.

**Cost.** One query more for a keyed PUT or stream, and one attempt more for a keyed write that is really full. It needs level 2.

**Test.** `TestAKeyedPipeOrPlainRequestIsReplayedAtAFullQuota`, and `python/tests/test_keyed_full.py`.
