# 116. A lone voter that has restarted serves nobody, unless it is set never to grow

**The problem** is what [bug 07](bug-07-old-lone-voter.md) left. Every cluster begins as one voter. An image of that time, started behind a cut, gave old heads and acknowledged commits that were then lost.
It is one old disk, and a cut, so it lies within the faults that count. That entry says that no fix can reach it, since the image is byte for byte a cluster of one that has restarted.
That is true of the bytes. The wrong step was to look only there.

## Options

| | closes it | a cluster of one or two can grow | old images of f68191e |
| --- | --- | --- | --- |
| A. `init` records in the root whether the cluster stays on one voter, or serves only from three on | yes | never: an image from before any order to grow says "one" | no. A lone folder of f68191e must open as "one", and so does every old founder's image |
| B. Infer it from `--join` | for most | yes | only if the founder has `--join`. One without, which others join as `init` suggests, would silently stay on one voter |
| C. The lone voter stays in recovery until an operator's word | yes | yes | yes, but a crash in the first seconds of a cluster needs an operator |
| **D. A setting of the node, `--single-voter`** | yes | yes | yes |

These were weighed on paper, and only D was built. The setting lies outside the image, and it means two things at once: a group whose only voter is this node serves, and it never gains a voter.
So a cluster that has grown has lost the setting, and its old images start without it. No replicated field is needed, and no entry changes its meaning.

## The rule

- It is by group, since a namespace can still have one voter when the root has three. Two voters need each other, so only one is a danger.
- It holds only after a restart. A process that began on a blank disk knows that its disk is no image. So `serve`, `init`, use, and adding nodes all work as before, and `init` needs no choice.
  The price is that a cluster of one which lacks the setting learns so at its first restart. `init` says it, and so does every refusal.
- The voter still leads, since it must in order to grow. It takes the root's entries about members, and no others, and answers fresh reads of the root only to its own node, whose gateway is shut.
- A cluster that has shrunk to two meta nodes gave a new namespace one voter, which would now stop at a restart. At level 1 it gets both.

## What we got wrong

To show that a diverged map is still harmless, a test let empty nodes join the cut-off image. It handed them the IDs 2 and 3, which the real nodes had. After the cut healed, the real root had no leader for the 30 s that we waited.
With the meta role two such nodes would also have made the image a second cluster, which serves. So an image must admit nobody either. But a founder that crashed before the others joined must.
It now asks for what `init` asks: its other `--join` addresses must all answer, as empty nodes or as members that it knows. With none to ask, it admits nodes only under `--single-voter`.

We expected to delete the screening of callers and the comparing of roots. They stay: an image still leads, marks nodes down, and so can run ahead of the real map's epoch.
What went is the wait of a single voter for the other node of two, which was the lone half of away-and-restarted. It now waits 3 s at most, where it waited until that node returned or was removed.

## What is left

An image of the whole machine, from before the growth, brings the setting back with the disk. Behind a cut it serves. That node is in every way a cluster of one, and only option A's "never grow" rules it out.
It is found out at the first call, and harms no other node (`TestAnImageThatIsWronglySetToBeTheSingleVoterIsFoundOutAndHarmsNoOtherNode`).
So too an image grows a second time if every other node that its `--join` names has lost its disk, and the rest are cut off. `init` would found a cluster there as well.

**Tests.** `TestAnImageOfALoneNodeThatIsCutOffServesNobodyAndAdmitsNobody` replaces the expected failure. `test/upgrade` takes real clusters of one and two nodes of f68191e through both ways.
