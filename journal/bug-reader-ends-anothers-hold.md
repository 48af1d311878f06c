# A reader could end another's hold

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** A key named `ada` aborted a writer's hold whose author was `ada`.

**Cause.** A reader's own hold is known by its author, which a writer chooses freely.

**Fix.** A writer's hold whose author could be another key's name gets ` (reading)` after it.

**What else was weighed.** The log has the holder too, but to list it would change a query's answer.

**Cost.** None.

**Test.** `test/endtoend/access_test.go`, where the other's hold now bears the reader's name.
