# lone-voters-newer-disk-is-refused

**Found by** an independent tester (a model) of the core. It stays open.

**How it shows.** A single voter with notaries runs on an image, and rightly waits. With its newer disk put back, as `status` advises, it asks to join for ever, and the root and all namespaces stop.

**Cause.** The image has raised the counter, as in [newer-disks-back-and-no-service](bug-newer-disks-back-and-no-service.md). `CheckOutdated` lets such a disk go on only by what its fellow voters say, and a lone voter has none.

No fix was tried: it was found after the last change to consensus. On three machines the image used to lose the commit in silence.

**Test.** `TestASingleVoterGoesOnFromItsNewestDiskThoughThatSeemsOld` is expected to fail.
