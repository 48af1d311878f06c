# A mirror lowered a file's protection

Found at de1d3e55 by an independent tester (a model) of the command line and mirrors.

**How it showed.** In a namespace of two copies, a file was put as a 2+2 stripe. Its mirror kept it as two copies, and said nothing.

**Cause.** The feed told no block's protection, so every block was sent under the default. The mirror was also created without the scheme that its default leaves unused.

**Fix.** The mirror gets both schemes, if its cluster has room for them. From level 2 on the feed fills in each block's present scheme. An older source is asked with `Stat`, but only if its settings leave anything stronger to choose.
A block that is stronger than its default would make it is sent as `erasure` or `replicated`. If the mirror has nothing as strong, the report has a note.
To tell the row's asked protections instead would be more exact, but rows from before level 2 lack them, and it would take a new field, on which the released `mirror create` breaks.

**Cost.** The feed reads two more rows for each block. A `replicated` source below level 2 is asked once more for each file.

**Test.** `TestAMirrorKeepsTheProtectionThatAFileChoseOrSaysThatItCannot` in `test/endtoend`.
