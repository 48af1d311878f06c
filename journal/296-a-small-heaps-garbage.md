# 296. A small heap's garbage

**The problem.** Under 4,000 hostile connections a node may grow by 250 MiB. It grew by about 175 or about 265, the latter in 20 to 75% of runs.

**The cause.** We logged each look that `heap.Collect` took. The 1,024 strangers that a node admits keep 82 MiB alive, and every 2 s they are replaced, which leaves 66 MiB of garbage in about 0.1 s.

1. Garbage could take as much as lives, and the untouched ballast of 96 MiB counted as alive. That made 178 MiB, where 82 really lived.
2. Between two looks only the runtime's goal bounds the heap, and that was 356 MiB away.

So the growth depended on whether a collection happened to fall before the third lot. Our first guess, the [pages that were touched ahead](242-page-faults-ahead-of-the-heap.md), was wrong.

## The change

Garbage may take as much as really lives, or as the ballast, which is now 80 MiB. While under 256 MiB live, the runtime's goal is kept at one and a half times that. So the bound no longer depends on when `Collect` looks: here it is 205 MiB.
From 256 MiB on the goal is as far as [before](192-a-nodes-memory.md), so that no goroutine need help with the marking. The parts were not measured apart.

| | growth in MiB, eight runs at a time | over 250 |
| --- | --- | --- |
| before | 169 to 269 | 24 of 32 |
| after, on a crowded machine | 141 to 202, with a median of 159 | 0 of 32 |

The price is that a node with about 80 MiB alive collects twice as often, as often as Go would by itself. A node of the main job soon has several times that.

## Set aside, on paper

| | |
| --- | --- |
| Looking more often | It wakes idle nodes, and on a busy machine a look can still come late. |
| No ballast, and only a percentage | With 2 MiB alive that is 6,000%, which would still apply to whatever the runtime's next collection finds alive. |
| Fewer strangers | Fewer honest clients could then connect during an attack, and any other burst of garbage would do the same. |
