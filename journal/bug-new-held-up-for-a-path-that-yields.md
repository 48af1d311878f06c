# Bug. A merge was held up for a path that it left alone

**How it showed.** While a large commit was catching up, a transaction that committed with `theirs` was told to ask again because of a path on which it yielded, and so would not change.

**Cause.** The hold-up went through all the transaction's intents.

**Fix.** It leaves out those that yield (`namespace/replan.go`).

**Test.** The model of random histories, in `namespace`. Seeds 1211 and 4493 found it, once the model had gained fallbacks.

**Cost.** A small transaction's commit decodes its intents once more. Its entry may apply differently, so builds must not be mixed.
