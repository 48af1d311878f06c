# Bug. An upload that stalled was invalid

**Found by** an independent tester (a model) of public bug reports.

**How it showed.** A job that was suspended for 65 s got `InvalidArgument`, which no SDK tries again.

**Cause.** The end of the gateway's patience had the code `invalid`.

**Fix.** It is `unavailable`, and through S3 it is `RequestTimeout`, as there.

**Cost.** None.

**Test.** `TestABodyThatStopsComingMayBeSentAgain`.
