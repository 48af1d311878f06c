# A recovered group never served beside a node with damaged tables

Found by: an independent tester (a model) of the operator's tools. It came with fbb45443.

**How it showed.** `ns recover` and `root recover` exited 0, and the group then gave no answer, though a sound node could have been its second voter (P140).

**Cause.** An heir waits for a second voter while three meta nodes are up. The planner chose the damaged node, which refused. It then found only one other, and grew no group to an even size.

**Fix.** The planner gives a lone voter a second whenever the heir would wait for one. From level 2 a node also marks itself `meta_damaged`. It is then given no replica, and neither it nor a full one counts towards the three. The field covers tables that cannot be given up yet, and replaces the wait for such a learner to stall.

**Cost.** At level 1 the group first waits for the damaged learner to be given up, and still waits if no other node is sound.

**Test.** `TestALoneVoterEitherGetsASecondOrIsNotExpectedTo`.
