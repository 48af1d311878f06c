# Bug C7. The checker took a namespace to have no replicas

**How it showed.** On a slow machine the checker panicked, or reported a false `heals`.

**Cause.** The test. A creation whose group has not answered yet succeeds with a note, and lists no replicas. The checker recorded that list.

**Fix.** It asks for the namespace again. The false `needs-majority` of simulation seed 105 was mended before: `ns show` lists the leader's own voters ([entry 42](42-every-start-is-a-recovery.md)).

**Test.** `TestARunAsksAgainForTheReplicasOfAGroupThatHadNotAnswered`.

**Cost.** None.
