# S3's delete of a version succeeded, and the version still read

Found by: an independent tester (a model).

**How it showed.** `DeleteObject` with the version ID of an object's only version answered 204. A `GET` with that ID still gave the bytes. Someone who removes a leaked file that way believes that it has gone.

**Cause.** It was meant for tools that empty a bucket by deleting every version that they list: the door took the newest version's deletion for that of the key, where S3 would not have brought an older one back.
That gave them little, since the bucket still could not be deleted.

**Fix.** Every deletion that names a version is refused with 403 `AccessDenied`, as S3 refuses one of a locked object, and the message says to delete by the object key. In a batch the other keys are still deleted.
Older versions had got 501, which some SDKs try again. The look at the key's history, which the old rule needed, is gone.

**Test.** `TestNoVersionIsSaidToBeDeletedWhileItStillReads`.
