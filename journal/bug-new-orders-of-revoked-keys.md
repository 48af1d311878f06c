# Bug. A revoked key made itself a new one

**How it showed.** A gateway is cut off, and meanwhile an admin's key is revoked. Its holder sends that gateway `CreateKey`, which waits for the root. The cut heals, and the holder has a new admin key.
In the same way it revoked another key and drained a node, and a lab whose namespace had been deleted deleted the next lab's of that name.

Two smaller cases. An S3 request whose document came slowly began an upload, and learned whether a deletion's conditions held, after its key was revoked.
And a node that started on an old map took a revoked key if the root needed over 250 ms to answer.

**Cause.** The door judged by the map that it had. The order then fetched the root's, and acted on that without judging again. S3 judged before it read a document, and again only before a commit.

**Fix.** A request carries its door's check (`meta.Permitted`), which is asked again wherever a fresh map is acted on: keys, public namespaces, creation, a lookup that asked the root, drains and removals.
S3 asks again after each document. In a node's first 8 seconds a request waits up to 2 s for the root's first answer.

**Tests.** `TestAGatewayThatWasCutOffObeysNoOrderOfAKeyThatHasLostItsRight`, `TestAnS3DocumentThatOutlastsItsKeyDoesNothingAndLearnsNothing`, `TestAGatewayThatStartsOnAnOldMapTakesNoRevokedKeyWhileTheRootAnswers`.

**Reads too.** Only the native door's methods and S3's deletion of a bucket carried the check at first. So a revoked key could still list, over S3, a namespace that was made after its revocation, and read the cluster's status.
Now every S3 request and every read of a file carries it, and it is asked again before a status, a list of nodes or of namespaces, and a removal's first step. `TestAGatewayThatWasCutOffShowsARevokedKeyNothingThatCameLater` shows it.

**Cost.** No more messages. The first requests to a node that starts while the root is down wait 2 s, and not 250 ms. A gateway that stays cut off from the root still takes the keys that it knows,
for all that needs no root.
