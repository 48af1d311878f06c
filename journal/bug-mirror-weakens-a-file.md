# Bug. A mirror stored files under less protection than they had

**Found by** a reader (a model) of `mirror create`, at 120cca21.

**How it showed.** A file that its commit had put as 2+2 came into a small cluster as one copy. The command succeeded, with a note. Whoever then gave the source up had lowered the protection without asking for that.

**Cause.** The comparison only set a flag for the report. It also looked only at files that had more than their namespace's default, so a whole namespace of three copies became one of one copy, with no more than the usual note of a small cluster.

**Fix.** Each block's parity at the source is compared with what it will have at rest in the mirror, before it is sent. If that is less, the command stops and names the file, unless a flag chose the protection.

A flag shapes only a new mirror. So for one that exists it counts only if the mirror has what it says: `--copies 3` is no consent to one copy.
A finished mirror is only sent bytes that it has lost, and takes those under any protection.

**Other ways.** To compare the two namespaces' settings at the start would fail sooner. But it would refuse a source whose unused stripe does not fit here, and miss blocks that kept more parity when their setting was lowered.

**Cost.** A mirror into a smaller cluster needs a flag, in each run until it is finished. The refusal leaves an unfinished mirror, with the versions before that file.

**Test.** `TestAMirrorStoresNoFileUnderLessProtectionUnlessAFlagChoseThat`.

**Any flag counted as consent.** A tester (a model) mirrored a namespace of five copies with `--copies 5`. That leaves the mirror at `auto`, whose large files rest in 6+3, so they survived three losses for four, and the command succeeded.
Now `--copies` is consent only for a block that will rest in copies, and `--stripe` for one in a stripe. `--protection` covers both. `TestACountOfCopiesIsNoConsentToAWeakerStripeInAMirror` shows it.
