# A removed machine can work out every key's secret

Found by: a reader (a model) of the limits. It is open. No fix was built, since none is possible while the token stays.

**Cause.** Secrets, and the certificates by which nodes know each other, all derive from the token.

**The proof.** A node that has lost its disk comes back with no operator (P39), and then has only the token, its name and its settings. It must be given all that a gateway needs in order to check any key,
and for S3's signatures that is the secret itself. A removed machine has the token too, and its last map has every name and address. So it can send just what such a node sends, and must get the same answers.
That holds for any secret that the cluster makes after the removal. A random salt in each key's record would therefore pass the test, and keep nobody out.

So only something that an operator gives to each remaining machine, outside its data disk, can tell the two apart. That is a new token, and [changing it](../docs/security.md#the-token) does shut the machine out.

**What could be better.** The change stops the cluster. A token that rolls, with two valid for a time, would spare that stop, and leave the door just as open until an operator had rolled it.

**Test.** `TestARemovedMachineCannotWorkOutTheSecretOfALaterKey` is expected to fail.
