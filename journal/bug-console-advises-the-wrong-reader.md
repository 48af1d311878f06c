# The console gave advice that its reader could not follow

Found by: an independent tester (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| Signing out beside a dead node ended on an error that said to run `varve node rm`, under a header that still showed the visitor signed in. | The error of a pending revocation, which is written for an operator, was passed on. The page was made for the caller that the request began with. | The visitor becomes a stranger first, and gets the sign-in page with a notice in their own terms. The status still says that the outcome is unknown, since a gateway that is cut off may take a copy of the cookie. |
| With the root down, `GROUP_NO_MAJORITY` advised `varve ns recover` for it, in `varve status` too. | The code has one remedy, and the root is a group. | The remedy names both commands, in the order in which they are needed. |
| A mistyped version removed the form that it was typed into. | The page of an error knew nothing of the page that was asked for. | The pages of files and of differences show their form beside such an error, with what was typed. |

**Test.** `TestSigningOutBesideADeadNodeShowsTheVisitorSignedOut` and `TestAMistypedVersionCanBeMendedInItsForm`, in a real browser.
