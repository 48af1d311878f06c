# Bug. A late `RevokeKey` by name revoked the name's next owner

**How it showed.** Revoke a key by a raw call that gives its name, make a new key of that name, and let a delayed copy of the call arrive. The new key was revoked.

**Cause.** Nothing in the request said which key was meant. The Go client and the command line always gave the access key.

**Fix.** A name alone is a `conflict`, whose message has the access key to ask again with.

**Test.** `TestALateRevocationByNameSparesTheNamesNextOwner`.

**Cost.** Raw callers that give only the name must change.
