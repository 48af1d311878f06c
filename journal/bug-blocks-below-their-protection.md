# Blocks stayed below their protection, with health `ok`

Found at de1d3e55 by independent testers (models): the first four by one of blocks and upkeep, the last by one of suspected losses. Losses within the declared protection then destroyed the files.

| case | how it showed | cause |
| --- | --- | --- |
| raise-leaves-reuploaded-files-weak | Bytes that were put again during a raise to 6+4 stayed 6+3. | The gate owed an upload the scheme of the pack that it replaced, and the pass's swap then missed it. |
| upload-across-a-raise-keeps-the-old-stripe | An upload that was written again after a raise kept 4+2. | The gate knew an old stripe only by its old lease. |
| equal-bytes-take-a-files-stripe-for-good | A degraded 6+3 file became three copies for good. | Only the last commit's protection queued a pack for re-coding. |
| small-files-stay-copies-for-anothers-protection | Files of `auto` stayed copies, after a skip or another's refused put. | The same, and a skip queued nothing. |
| chosen-stripe-is-forgotten | A file that chose `erasure` became four copies, and missed the stripe's raise. | A block's kind was known only from its pack. |

## The one cause

What a block was owed was inferred from the pack that it lay in, and from the commit that had brought that. Equal bytes share a pack, so both lose what was asked.

## Fix, from level 2 on

A block's row has a bit for each protection that a successful commit asked: the default, `auto`, `replicated`, `erasure`. `owed` turns those into a scheme by the present settings. This field covers the fault of a pack that changes its kind, and replaces the inference from the pack.

- The gate holds a successor to `owed`, and every pack to the present scheme of its kind.
- Copies stay queued for re-coding, whoever brings them. `auto` cannot skip copies that are not queued.
- The pass goes by `owed` too. It reads a block's row only where some protection would give more than its pack's kind and the default.
- The audit reckons the same for itself. A weak block is a fault, or a note while a pass is under way.
- The rise to level 2 calls for one pass if the layouts show that some block may be weak. An older row counts as having been asked all that could have brought it to its pack.

`model/owed.pml` has the rules, and breaks without each.

## What the first fix missed

An independent tester (a model) of the fix found two more, which de1d3e55 has too. `owed` left out a stripe that was wider than the cluster, so equal bytes that came while a store was being replaced left a block weak; copies of that parity now stand in.
And copies for which a commit had chosen `auto` were never re-coded in a `replicated` namespace; they now are, if its stripe is stronger and fits.

## Other ways, reasoned and not built

- To begin a pass whenever a commit leaves a block weak. A job that writes steadily would keep the pass from ending, and each pass also re-codes copies that were chosen.
- To queue the old pack at a skip. That moves its list of blocks, up to a thousand lists in one entry, and takes its neighbours along.

## Cost

Two bytes in each block's row. An `auto` put sends bytes once that the namespace has only as chosen copies.
The pass at the upgrade cannot tell the weak blocks from two harmless kinds, and makes stripes of those too: copies that were chosen in a namespace that re-codes, and a `replicated` namespace's blocks that a raise has copied, if its stripe is stronger and fits.

## Tests

`protection_test.go` in `internal/metadata/namespace` runs each story at level 2, and at level 1 with an upgrade after it, and 400 random histories under the audit.
