# Bug. `node rm` waited behind the readings of `ok-to-stop`

**How it showed.** With a gateway's two turns at each store taken by `ok-to-stop`, a removal ran out of time, and was refused since its namespaces "cannot say".

**Cause.** The two shared one line for those turns. `ok-to-stop` may keep 32 readings in it for a day, each of up to 15 s, and a removal has a minute for all of its own.

**Fix.** Removals have two turns of their own.

**Test.** `TestARemovalDoesNotWaitBehindTheReadingsOfOkToStop`. It holds the turns itself, in place of slow stores.

**Cost.** While both run, a gateway holds four of a store's 16 readers, not two.
