# A mirror denied a keyed transaction of its source

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** A repeated `txn commit --key` said that there was no such transaction and nothing was applied, though the mirror had the version and the key.

**Cause.** The fates of transactions do not come, and the ref was refused before the key was looked up.

**Fix.** If the transaction never began here, and its key came from the source, the answer is `unknown`, with the key's version. It is not a replay, since another transaction may have used the key.

**Cost.** In a mirror, one look-up for the commit of an unknown transaction.

**Test.** `TestAMirrorDoesNotDenyAKeyedTransactionOfItsSource`.
