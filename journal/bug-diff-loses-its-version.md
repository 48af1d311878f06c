# `diff` of the last commit lost its versions

Found by: an independent tester (a model) of the clients.

**How it showed.** With three versions kept and busy writers, 17 runs of 200 were `not_found`.

**Cause.** It chose the two versions first, and held them afterwards.

**Fix.** If one has expired and the head has moved, it chooses again, up to 30 times. To hold `~1` first would not do, since its successor can expire too.

**Cost.** One more listing before a true `not_found`.

**Test.** `TestADiffOfTheLastCommitOutlastsTheExpiryOfTheVersionsThatItFirstFound`.
