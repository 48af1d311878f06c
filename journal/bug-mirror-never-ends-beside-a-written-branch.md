# Bug. A mirror never ended beside a branch that was being written

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** With five writes a second to a branch of 3,000 files, every run exited 3.

**Cause.** Two whole readings of the branch had to agree.

**Fix.** At level 2 a page of a branch's feed says its moment, and can leave out what is older than another. The command imports the branch, and then what was written since, until no page of a pass has a write later than its first. A file that is replaced before its bytes are read is left to the next pass.

**Other ways, and wrong guesses.** At first such a file failed its pass. With one that was rewritten at every request, no pass ever got through.

**Cost.** Three fields of the feed. A source or a mirror below level 2 still reads twice. A file that is always rewritten sooner than it can be read still stops the command, which says so.

**Test.** `TestABranchThatIsWrittenAllTheTimeComesAsItWasAtOneMoment`.
