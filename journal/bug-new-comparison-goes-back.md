# New bug. A learner waits a minute for its snapshot

**Found by** an independent tester of other fixes, when a test failed once in 28 runs with "still waiting until 5 nodes have settled".

**How it showed.** The root added a learner, and sent it nothing for 30 s. Any test that founds a cluster could meet it. It was not shown on separate processes.

**Cause.** A learner is filled only after a comparison that is later than its joining. An earlier comparison, superseded, could end after that one, and write its own entry over it. With a random delay put in, 9 of 208 foundings stalled so.

**Fix.** The entry of the last comparison only grows. With the same delay, none of 434 stalled.

**Test.** `TestAnEarlierComparisonThatEndsLateDoesNotUndoALaterOne`.

**Cost.** None.
