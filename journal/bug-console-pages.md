# Four pages of the console said what was not so

Found by: a reading (by a model) of the console's pages.

**How it showed.** An ended session showed as a failed node. Compare dropped *From* beside a branch. A branch's download gave newer bytes than its page, and a file that a branch had added had a history of `not_found`.

**Cause.** The cluster's page took any refusal for silence. The others took a branch for a version, or for its base.

**Fix.** A refusal reloads the page, which then asks for a key. Compare obeys both fields, as `varve diff` does, and reviews a branch that is named alone or with its base. The download and the preview name the etag. The history of an uncommitted file is what its branch has changed there.

**What else was weighed.** The log at the branch was tried first, but a branch has none.

**Cost.** One more question for the page of a file at a named ref.

**Test.** `test/console/branch_pages_test.go`, and `TestAnEndedSessionIsNotShownAsAFailedNode`. An older test had asserted that *From* is dropped; it now names the base.

**What a later tester (a model) found.** From a branch to a version was then `not_found`, since every comparison asked what is contested. Only a review does now.
