# Bug. A resumed mirror weakened files in silence

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A 2+3 file became two copies. The run was interrupted, and no later one said so.

**Cause.** Only the run that met the block knew.

**Fix.** A run that did not make the mirror compares the settings, and names any scheme of the source's that the mirror has no equal of.

**Other ways.** To look at every block again would be exact, and would take an earlier release one request for each file.

**Cost.** The note can appear where no file chose that scheme, and is worded so.

**Test.** `TestAMirrorKeepsTheProtectionThatAFileChoseOrSaysThatItCannot` now repeats the command.
