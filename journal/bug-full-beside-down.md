# Writes ended in `unknown` beside one full voter and one that was down

A lead of a reader (a model), in [journal 325](325-the-rest-of-the-readers-lists.md). It was reproduced on hosts in one process.

**How it showed.** The leader logged each command, which then could not commit, and gave it up after 10 s. P51 promises `full`.

**Cause.** A follower that did not answer counted as one with room.

**Fix.** One that has been silent for 10 s no longer counts, if those that answer are a majority. A shorter silence may be a restart, which a write should wait out.

**Cost.** Writes in those first 10 s still end in `unknown`. No rule of safety changes: a refused command never enters the log.

**Test.** `TestALeaderSaysFullWhenOneFollowerIsFullAndTheOtherIsGone`.
