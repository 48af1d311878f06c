# Bug. The parts of a write landed in another job's branch

**Found by** an independent tester (a model) of suspected losses.

**How it showed.** A paused `put -r` went on after its branch had been removed and the name given again. The second job's merge published thousands of its files.

**Cause.** Each part went by the name, and the ID was compared only after the last.

**Fix.** A write gives the branch's ID in `Varve-Namespace`, and from level 2 on the log refuses it for any other. Go looks the ID up at the start of a write, and the commands before they read their input. A gateway does so for an upload that gives none. A multipart upload is refused a branch that is younger than itself.

**Other ways, and wrong guesses.** A field of the request would be refused by the gateways of an unfinished upgrade. They pass over one more item of that header. At first a gateway spared uploads of up to 1 MiB the look-up, and a tester (a model) stalled one of those.

**Cost.** One more request for a write that has no ID. At level 1 there is still only the check after the last part. `TestTheAttemptsAtAWriteToABranchShareANameThatNoOtherWriteHas` now answers that request.

**Test.** `internal/cli/branch_names_test.go` and `internal/metadata/namespace/branch_writes_test.go`.
