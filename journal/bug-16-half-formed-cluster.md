# Bug 16. A half-formed cluster gave a namespace one copy for ever

**How it showed.** `ns create`, before the other nodes had joined, adapted the default protection to the one store that there was. Raising it later re-coded nothing.

**Cause.** The default followed the number of stores, and settings applied only to new writes.

**Fix.** Made earlier, in 97a8a78 ([journal 46](46-a-default-that-never-adapts.md)). `FirstSettings` refuses the default with fewer than ten stores, and `configure` notes a raise,
after which the leader moves every weaker block.

**Tests.** In `internal/node`, `TestAHalfFormedClusterGivesNoDefaultProtectionAndSuggestsOneThatOutlastsANode` fails if the default adapts again, and
`TestRaisingProtectionRecodesWhatANamespaceHasAndStatusWarnsUntilThen` if a raise is not noted.

**Cost.** None now. A small cluster's owner must name a protection.

**Attacked.** Reading found no way round the refusal of the default. A raise could still end with weak blocks, in [two ways](bug-new-raise-ends-early.md), which are fixed.
