# 363. A third of the target, with shorter waits

## The question

[Journal 359](359-where-the-time-goes.md) found the machines waiting, in the gateway's beat, at the stores and at the notaries. Those waits are now shorter on one machine with a delay line.
There a message is cheap. On separate machines it costs its own core, and a shorter beat sends more of them. **Does a third of the target now hold, do the beats come back as the load rises, and what binds next?**
The cluster is that of journal 359, which is the smallest that has the target's load on each meta node and gateway.
