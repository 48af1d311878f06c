# A removed machine can work out every key's secret

Found by: a reader (a model) of the limits. No fix is possible while the token stays, so it is closed by [changing the token with no stop](433-rotating-secrets.md).

**Cause.** Secrets, and the certificates by which nodes know each other, all derive from the token.

**The proof.** A node that has lost its disk comes back with no operator (P39), and then has only the token, its name and its settings. It must be given all that a gateway needs in order to check any key,
and for S3's signatures that is the secret itself. A removed machine has the token too, and its last map has every name and address. So it can send just what such a node sends, and must get the same answers.
That holds for any secret that the cluster makes after the removal. A random salt in each key's record would therefore pass the test, and keep nobody out.

So only something that an operator gives to each remaining machine, outside its data disk, can tell the two apart. That is a new token, and [changing it](../docs/security.md#the-token) does shut the machine out.

**The fix.** That change used to stop the cluster. The token now rolls, with two valid for a time. The door stays open until an operator has rolled it.

**Test.** `TestARemovedMachineCannotWorkOutTheSecretOfALaterKey` used to be expected to fail, with no change of the token. It now makes one, and then tries the old token on the links, the native API, S3 and the console. Just before its end that token must still open the last three, or a refusal would show nothing.
