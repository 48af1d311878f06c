# A stripe is owed the present stripe, and copies the present copies

## The problem

A commit can choose `replicated` or `erasure`, and a pack does not record that. So a raise guessed: the header noted "all stripes are owed the new one" only if the default protection stayed as it was.
Three cases left a file weak with health `ok`: the default changed in the same command; the new stripe lacked zones, so the file became the default's copies and was then owed no more; or an old format took the raise.
In the first, two dead nodes of eight lost a file whose namespace said 3+3.

## Options

| option | verdict |
| --- | --- |
| Record the commit's choice in the pack | No. Equal blocks are stored once, so one block has many commits' choices, and stored packs have none. |
| Set the header's two flags in more cases | It leaves what a pack is owed depending on the order of past commands, which was the cause. |
| Make it a function of the pack and the present settings | Chosen. |

## The rule

A block is owed the stronger of the default and of the present scheme of its pack's kind; of two that are equal, the stripe. More parity in the copies, the stripe or the default starts a pass,
which does not end while a pack is owed a scheme that the zones or stores do not allow. The header's flags serve only entries of level 0.

The reason for the old exception was that a namespace which grows out of one copy should not get its large files as three. It does not: the usual 6+3 is stronger than three copies, and wins.
Only if the new stripe has less parity than the new copies do old copies stay copies, which costs room and loses no safety.

A stripe that waits for a zone could have been left alone, but then a 2+1 would have stayed weaker than the default of three copies, which it used to become. It now gets the default's parity as a stripe, 2+2, and is still owed its own.

## What was left weak

The first thought was one more pass in every namespace whose settings had ever changed, as after format 2.10. But a pass also moves chosen copies to a stronger default, so an upgrade would have re-coded files for a mere change of retention.
The table of layouts says in a few seeks whether any pack is weaker than its kind's scheme, so only then is there a pass. An idle namespace logs nothing, and so stays at level 0; its leader and `status` ask that table too.

## What remains

A stripe becomes copies if the default's copies are stronger than the present stripe. From then on it is owed the copies.

## Tests

In `raise_chosen_test.go`: both kinds beside a change of default, too few zones, too few stores, and an idle namespace of level 0.
