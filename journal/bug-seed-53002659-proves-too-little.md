# An inconclusive seed, and four fixes without a model

These follow up on [journal 326](326-checking-the-fixes-after-a-refused-build.md).

## Seed 53002659

It replays at a09bd6d5. No promise is broken, and the test is right to call it inconclusive: the system is slow there.

On six machines two voters restarted, and the third came back on an image, which was found old at 12.1 s. Such a disk is not replaced while a group is "early" in its recovery, since the group may yet learn that it needs it.
Under eight machines the group in turn waits for that very node, so only the timer in `tooEarlyToTell` ends this. It ran until 32.4 s, at the seed's tick of 100 ms, which is twice the default. The namespaces went on at 35.7 s, within the 30 s of P38.
With that timer halved, the same seed went on 8.0 s sooner, and passed.

The timer was not changed: it would need seeds of its own, and a disk that is replaced too soon may be the only one with a commit. Nor does the test add a round for this wait, which `status` does not report.

A reader (a model) found that the test's excuses were wider than the documented waits. A wait now excuses only the namespace that waited, and a restart explains one only if it was a voter's.

## The models

| commit | its model |
| --- | --- |
| 10d24ba4 | `verdict.pml` has had the told verdict since a3adb836. That no voter's notary vouches for its log was in `era.pml` before. |
| b23ffdbb | `removals.pml` now has `RENEWAL`, and breaks if a renewed note lacks the removal. |
| 515647e9 | None changes. No model has the counter, so in `notary.pml` every old disk goes on as it was. |
| da3849d1 | None changes. No model has the word of a full disk, which only refuses writes. |
