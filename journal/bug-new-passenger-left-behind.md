# New bug. A test closed the transport under a call of its own

**How it showed.** `TestAPassengerLeavesWithTheNextWriteOrElseAfterItsWait` failed once under the race detector, at 0dede5a: "no answer from node 2.1: the transport is closed". By itself it then did so in 15 runs of 3,000.

**The cause** is in the test. It sends two calls together, waited for the first one's answer, and ended. If the second answer was still on its way, closing the transport rightly failed that call.

**The fix.** It waits for the second answer too, and checks how long that took. All else is as it was, and 3,000 runs of 3,000 pass.

**The cost.** None.
