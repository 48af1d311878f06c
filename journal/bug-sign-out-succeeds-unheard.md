# Signing out left sessions working, and did not say so

Found by: an independent tester (a model) of suspected losses.

**How it showed.** A copy of the cookie still listed files behind a cut. And a session that began at a gateway whose clock was ahead outlived it everywhere.

**Cause.** Signing out did not wait for the gateways, and ordered sessions by different clocks.

**Fix.** It is deposited and told to every gateway, and says which have not heard. A session counts as begun just after the key's last signing out, and each signing out goes beyond that.

**Cost.** While any gateway is down, signing out shows that it is pending.

**Test.** `TestSigningOutSaysThatAGatewayHasNotHeardAndGoesByNoClock`.
