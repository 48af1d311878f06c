# A large commit was refused for what an older version had

Found at de1d3e55 by an independent tester (a model) of the record of clients' requests.

**How it showed.** A commit of over 1,000 changes got a `conflict` that paired the present head with a path's earlier version, though its condition held (P21). It could as well get `not_found` for a file that had come since it began.

**Cause.** A spill plans each piece at the version where it began. Paths that others change are planned again, but a refusal was final.

**Fix.** From level 2, what a piece reads at a path that has changed since is no ground to refuse. The check finds that path stale, and judges it at the head. So a refusal is always true of the head that it names.

**Another way, not built.** To plan each piece at the head would break the check, which finds stale paths by comparing the head with one base.

**Cost.** One more look-up for each path that a spill deletes while others commit.

**Test.** `TestASpillThatOthersHavePassedIsAnsweredAsASmallCommitWouldBe`.
