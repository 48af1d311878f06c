# Bug. The test of overload did not overload a quiet machine

**How it showed.** `TestAHotNamespaceIsRefusedEarlyAndSlowsOnlyItself` waited 90 s for refusals while 470,000 commits went through. On an idle machine of 32 cores it saw none at 7b20d4f either.

**Cause.** The test. Admission refuses once a tenth of a second's commits are waiting. At 5,500 a second that is 550, and the test had 300 jobs. It had passed only where other tests slowed it.

**Fix.** It begins as before, and adds 300 jobs every 5 s until it has its refusals, up to 3,000. Every limit and assertion is as it was. No cost.
It does not bound how early the refusals come: that is left to the tests of `admission`.

**Reviewed: the old test was wrong, and the new one was less strict.** The old one asked for refusals that [the rule](../docs/design/commit.md#admission) does not give above 2,500 commits a second. But to add jobs until refusals come let them come up to ten times as late, on any machine.
Now the jobs follow the measured speed alone: 300, or the 48 in flight and twice a long line if that is more. That is the margin that the old test had at its best, and up to 1,260 commits a second it is the old test.
With a line eight times as long, the test that added jobs passed and this one fails. With four times, both passed, since a real machine's speed varies from one round to the next.
So `TestRefusalsComeAsEarlyAtAnySpeed` asks the same of the limiter in simulated time, at 500 to 20,000 commits a second, and that fails there too.
