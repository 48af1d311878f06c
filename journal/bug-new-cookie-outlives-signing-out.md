# Bug. A copy of a console's cookie outlived signing out

**How it showed.** Sign in, copy the cookie, sign out. The copy opened every page for the rest of its 12 hours.

**Cause.** No node keeps a session, so signing out only asked the browser to forget it.

**Fix.** Signing out writes the second into the key's record in the root, and a session that began no later is refused. If the root does not answer, the page says that a copy may still work.
Signing in waits for that second to pass, so a key cannot keep its record changing, and so outrun its own revocation.

**Test.** `TestACopyOfAConsolesCookieEndsWithSigningOut`.

**Cost.** Signing out ends all the sessions of that key, also those of others who share it. Signing in asks the root, and waits 2 s if that is down. Like a session's end, this goes by the gateways' clocks:
another browser's session survives if it began more recently than its gateway's clock is ahead. A key's record has one new field, which older entries lack and the root only stores. A gateway of ac70e00 ignores it.

**A fault of that fix.** A session's end followed from its beginning, which came after the last signing out. So one signing out by a clock that was a year ahead made the key's later sessions last a year.
The cookie now holds the two apart, and those from before must sign in again. `TestSigningOutByAClockThatIsAheadLengthensNoLaterSession`.
