# After a short fault the windows stayed shut

Found at de1d3e55 by an independent tester (a model) of load, with `restarted-gateways-never-catch-up`, which has the same cause.

**How it showed.** With syncs of 20 ms, a cut of 5 s left the cluster at a fifth of its 5,000 commits a second, with health `ok` (R80, P81).

**Cause.** A window aimed at a delay that the cluster missed with no queue at all. It shrank to its floor of 48, and the backlog kept it from being lifted. [Journal 268](268-a-window-that-stayed-shut.md) had mended that only up to 75 ms, and for a gateway that had seen calm.

**Fix.** A window that is held at its floor lets half as much in for a moment. If the delay stays, it is no queue, and the window aims at twice that. If it then cannot treble, it goes back.
All gateways measure at the same moments of the wall clock, so that a queue which they share shrinks too: every 2.5 s while shut, and every 20 s while wide and holding work back. Those timers cover this trap, and decide only delay.

| tried, on simulated time unless it says otherwise | result |
| --- | --- |
| Take the delay at the floor as fixed, and widen to see | Under three times the load a neighbour's p99 was 101 ms, where 50 are allowed. |
| Halve first, each gateway by itself | Four that overloaded one server took each other's queue for distance: a neighbour's median was 330 ms, against 169 before. |
| Aim half above, and measure once in 20 s | On real processes with a noisy disk, one wrong verdict shut a gateway for 20 s. The case carried 3,367 and 4,562 of 5,000. |
| As built | That neighbour's median is about 102 ms, which the four floors alone make. |

Both scripts then passed on four busy cores, with their data in memory. The restart's had once passed with no fix.

**Left.** `zone-cut-never-catches-up` has [never shown on one machine](bug-zone-cut-never-catches-up.md). This and [replacements that piled up](bug-replacements-pile-up.md) are its known causes, but it was not run again on 400 stores.

**Cost.** While a backlog lasts, delays may be twice the fixed one, and the window is at its floor for five delays in each 20 s. Under true overload a flow has half its floor for a sixth of the time.

**Tests.** `internal/base/admission/floor_test.go`.
