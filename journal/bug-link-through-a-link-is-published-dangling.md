# Bug. A link through another link was published dangling

**Found by** an independent tester (a model) of the fixes to the command line.

**How it showed.** `best.tif` pointed to `latest/a.tif`, and `latest` to `runs/7`. `put -r --include '*.tif'` succeeded, and `best.tif` came back pointing to nothing.

**Cause.** The filter was asked only about the end of the chain.

**Fix.** A link that is taken is refused unless every link on its way is too.

**Cost.** One look at each step of a link's way.

**Test.** `TestALinkThroughALinkThatIsLeftOutIsRefused`.
