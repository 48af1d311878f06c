# Bug 56. The README's "Try it" fails when pasted

**How it showed.** The first command after `varve dev &` found no cluster.

**Cause and fix.** It ran before `cluster.json` was written. Since 97a8a78 a command waits for a local cluster that is starting (`dev.Await`).

**Test.** `TestTheReadmeWorksAsItIsWritten` runs the section's very text. Without the wait it fails at `ns create`, with "no cluster is known".

**Cost.** A command that has no config at all takes a second to say so.
