# Bug. A node that could not flush never stopped, if a snapshot had arrived

**How it showed.** Simulation seed 802885. Reads of a node's `meta` folder failed, a snapshot arrived, and the node was told to stop. After three minutes it had not.

**Cause.** To take a snapshot in, the tables first flush, which they try again for ever. That wait ended only when they closed, and the node closes them only after the snapshot's stream has ended.
A full disk makes a flush wait in the same way.

**Fix.** `Import.Commit` takes the stream's context. The old rows stay, as after any import that fails.

**Test.** `TestAnImportThatWaitsForAFlushEndsWithItsContext`. Without the fix the import does not end. In the seed the node now stops in 3 s.

**Cost.** A snapshot whose stream breaks during that flush is sent again.
