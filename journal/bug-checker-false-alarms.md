# The promise check could blame a cut-off gateway for a revoked key

Found by a reader (a model) of [entry 125](125-machines-that-stay-dead.md).

**How it showed.** In no run. A made-up record shows it: a revocation is pending and names a gateway, which is still cut off 10 s later and takes the key. The check called that a breach of P61, which is only about gateways that reach the root.

**Cause.** Two fields were called `connected`: the time at which a call's connection stood, and a fault's word that the gateway reaches the root. Every answered call has the first, so no cut ever excused one.

**Fix.** The second is now `reaches_root`. That alone would excuse every gateway during most faults, and so the old disk of entry 125, which was a true bug.
A cut therefore excuses only a gateway that the revocation has named as unheard. All others are judged as before.

**Test.** Three lies of the self-test. Two begin as the excused call, and both fail with the old judge. They were tried on a made-up record, and not in a whole run.

**Cost.** None.
