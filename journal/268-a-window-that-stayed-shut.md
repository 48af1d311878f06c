# 268. A window that stayed shut

## The problem

In the [first run of the target](266-the-target.md), namespace 0 stood for minutes at about 2,800 of its 6,500 requests a second, and its gateways refused some, though they used a third of their cores.
Two gateways of the hot namespace were sampled for the same 15 s. Through one a commit took 43 ms. Through the other it took 215 ms, at 935 a second: so 200 were inside, and 48 at a time would have taken 51 ms each.

48 is the floor of a [window](62-admission.md). A bad half second opens one. It aims at 30 ms, which these machines miss with no queue at all, so it shrinks to its floor and carries a thousand a second.
The backlog then keeps it shut for good. Entry 62 met the same trap and raised the floor, for gateways of one core. One of four cores is given 3,400 a second.

`ABusySlowFlowCatchesUpAfterABadSpell` has it in simulated time: a server with four times the room, 45 ms away, carried **1,061 of 2,500 a second** from a bad spell on.

## Options

All but the last were judged on paper.

- **A floor by the gateway's cores.** Where the servers really are the limit, the neighbours' delay grows with the floor.
- **Lift a window now and then.** Under real overload the neighbours would have the whole queue for a tenth of the time.
- **Probe**: widen by a quarter, and see whether the rate or the delay follows. All gateways would have to do so together, or each would take a shared queue for none. It also costs the neighbours a quarter more delay, half of the time.
- **Remember what is usual**: the mean delay of the last 5 s with 500 answers a second and no limit. A window aims a third above that, if that is more than the target, and at 75 ms at most. This was built.

With it the test's flow catches up and its limit is lifted, in 100 runs of 100. Nothing changes where commits usually take under 22 ms, or where overload comes all at once.

## What it costs, and what is left

A queue that grows over many seconds before a window opens comes to seem usual, and is then held at up to 75 ms and not 30. A gateway that is limited within its first five busy seconds has learned nothing, and can still be trapped. Only probing would mend that.
