# Bug C3. The fault test missed its floors of 30 diffs and 30 logs

**How it showed.** `TestPromisesHoldWhileNodesFailUnderLoad` was inconclusive on crowded machines.

**Cause.** The test. A job asks about versions near the last that it saw, and the slower it runs, the more of those have expired: 78% of its diffs.

**Fix.** The floors and the old calls stay. A job that has just been told the head now also asks for that version's diff and log, which are judged like the others.

**Cost.** A few more reads in the load.
