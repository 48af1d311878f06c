# 172. A node that is cut off trusts itself for an hour

Superseded for replicas, which [trust themselves for no time at all](bug-original-serves-removed.md#the-fix). It stands for access keys.

**Problem.** A removal is pending while a node has not heard of it. But that node went on taking the revoked key, or serving the removed snapshot, for as long as it was cut off.
A bound had to wait until a lost root could be recovered (journal 171), since it makes a long outage of the root stop the labs.

## Options

| question | taken | not taken |
| --- | --- | --- |
| What is word from the root? | A fresh read, dated from when it was asked. An idle gateway asks at least every 5 minutes. | A map from a neighbour: it says nothing of its age. |
| What is word from a group? | A replica asks its leader every 5 minutes, and counts the answer once it has applied as far. For 15,000 groups that is 150 questions a second. | Any message from a leader: idle groups send none, and a deposed leader sends some. The gateway's last fresh read: most gateways have made none. |
| Which clock? | Either ends the hour. | Only the monotonic one, which stands still while a machine is suspended. |
| After a restart | Only the first key is taken, until the root answers. A replica already served nothing until its group had. | A time on the disk, which may be an old image. |

## Promises that change

P37 and P60 now end after `--trust-for`, or up to a twelfth sooner. P60 also needs word from the root since the gateway's start, where any node's used to do. An admin's key other than the first no longer gets `status` from a gateway that has had none. P143 is the bound.

**Left.** The holder of the token is known by the first key, so a cut-off gateway takes that one for ever, even if it has been revoked. Give people other keys.
