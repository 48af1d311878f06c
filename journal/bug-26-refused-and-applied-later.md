# Bug 26. An order was refused, and happened later

**How it showed.** `node rm` said that nothing was applied, and the node was then removed. The same happened to `ns create`.

**Cause.** The root records no outcomes, so an attempt that was held up is judged anew when it arrives. The client and `meta.Client.Root` passed on the refusal of a later attempt.

**Fix.** After an attempt in doubt, both say `unknown` for any refusal.

**Tests.** `TestAnOrderThatIsRefusedAfterALostAttemptIsUnknown`, `TestACommandToTheRootThatWasRefusedIsNotAppliedLater`.

**Cost.** Some true refusals are now `unknown`. Asking again gives the refusal.
