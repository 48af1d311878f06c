# Simulation seed 120: a group that never elects again

**How it showed.** At 3471449, seed 120 cut the power of both voters of a group just after the learner 7.1.3 had taken its snapshot. They came back, and the group had no leader for the five minutes that were left.

**Cause.** [Bug 40](bug-40-leader-lost-during-a-change.md), in the form where a learner's log becomes a floor. Both voters came out of recovery and never campaigned, and the learner could not.

**Proof.** The seed fails again at 3471449, with the same log byte for byte. With the changes of 9b6ca26 and 2408996 it passes, but that shows little: the first promotion, at 2 s, already changes the draws.
So those changes were switched on by the simulated clock, just after the power was cut. The log is then the same until the voters have restarted. They elect a leader 1.7 s later, and the seed passes.

**Fix, test and cost.** Those of bug 40.
