# Bug new. The last bytes of a dead peer cleared it of suspicion

**How it showed.** [In a crowd](bug-new-crowded-consensus.md), a dead leader's successor often took seven to nine ticks and not five, and twice in 160 runs it took a whole time-out.
That this was the cause there is inferred: in those runs a follower did not suspect the leader just after its end.

**Cause.** When a process ends, the break of one link can be seen before the last bytes of another are read. Those counted as a sign of life, and nothing dialled the peer again for some three ticks.

**Fix.** When a link ends whose bytes had cleared a peer, the peer is probed.

**Test.** `TestTheLastWordsOfADeadPeerDoNotClearIt`.

**Cost.** One ping, and perhaps a dial, at the end of such a link.
