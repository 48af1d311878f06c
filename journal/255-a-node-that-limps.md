# 255. A node that limps

## The problem

A leader that ran for 20 ms in every 200 still sent its heartbeats, and so led for ever: 4,230 commits a second fell to 480, with health `ok`.
A leader handed over only after one wait of 1.5 s. A store that lagged rested for a second, at each gateway apart, and each client had to find a slow gateway for itself.

## The choice

| option | |
| --- | --- |
| Lower the leader's 1.5 s | Its waits are counted in ticks, which a starved loop misses. On paper only. |
| Compare the delay of requests with the followers' | A leader has more to do, so every overloaded leader would hand over, to a node that is then overloaded. On paper only. |
| Let peers time the node, and vote | A round trip also waits in the queue of a node that is only busy, and only that node can tell. On paper only. |
| **The node measures causes, compares them with its peers', and marks its own record** | One finding serves the reconciler, the planner, every gateway and `status`, and consensus is unchanged. |
