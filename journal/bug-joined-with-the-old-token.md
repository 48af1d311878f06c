# A gateway that joined with the old token gave out secrets that worked nowhere else

Found by: an independent reader of [433](433-rotating-secrets.md).

**How it showed.** While the token was being changed, a gateway joined with a file from before. A key that was made or rotated through it was denied by every other gateway, and `token rotate` did not
list it among those that need a new secret. The gateway itself denied every secret of the next token, which no client tries again.

**Cause.** A ring that lacks a token falls back on its oldest. So the secret followed from the old token, while the key's record named the next.

**Fix.** The record names the token that was used. And a gateway that lacks the next token answers `unavailable` to a key of that token, so the client goes to another.
To refuse the join would not do, since a member may also restart with an old file.

**Test.** `TestAGatewayThatJoinsWithAnOldTokenFileGivesTrueSecretsAndDeniesNone`.

**Cost.** One more look at the map for a wrong secret.
