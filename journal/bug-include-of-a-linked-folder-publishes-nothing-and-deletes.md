# Bug. A filter took a linked folder, and its files came under no name

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With `latest` a link to `2027-06` beside it, `sync --delete --include latest/` deleted `latest/*` and published nothing in its place.

**Cause.** A link to an inner folder was trusted to come under its own path, and the filter was not asked about that.

**Fix.** The link is refused if any file behind it is taken by the link's name and not by its own.

**Cost.** With a filter, each linked inner folder is listed once more.

**Test.** `TestAFilterThatTakesALinkedFolderAndNotItsTargetIsRefused`.
