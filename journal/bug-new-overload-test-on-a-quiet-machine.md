# Bug. The test of overload did not overload a quiet machine

**How it showed.** `TestAHotNamespaceIsRefusedEarlyAndSlowsOnlyItself` waited 90 s for refusals while 470,000 commits went through. On an idle machine of 32 cores it saw none at 7b20d4f either.

**Cause.** The test. Admission refuses once a tenth of a second's commits are waiting. At 5,500 a second that is 550, and the test had 300 jobs. It had passed only where other tests slowed it.

**Fix.** It begins as before, and adds 300 jobs every 5 s until it has its refusals, up to 3,000. Every limit and assertion is as it was. No cost.
It does not bound how early the refusals come: that is left to the tests of `admission`.
