# 88. A console that is made on the node

**Problem.** Researchers need to find and cite a version in a browser. The console shares its origin with files that anyone may have uploaded,
must need no JavaScript build, and must not become a third place where rights are decided. All but the choice were judged on paper, and not built.

| option | for | against |
| --- | --- | --- |
| A script that calls `/v1/` with the key | almost no server code | the secret lies where scripts can read it; a link cannot carry it, so a download passes through the tab's memory; the manifest's format is written a second time |
| Templates over the gateway, as the S3 door is | no encoding in between | every page must ask for the right right again |
| **Templates over the API's handler, called in the process** | one set of rules; plain links; escaping by `html/template` | each call is encoded and decoded once |

**Sessions.** The browser's own Basic prompt cannot sign out, and would then send the key to `/v1/` for any site that posts there. A table of sessions would be one
gateway's. A cookie that is signed with the key's secret needs neither.

**Plots.** The status had no rate or latency of commits. Each gateway already keeps a histogram for Prometheus, so its report now has that histogram's
last 5 to 10 s, and a commit does no more work than before. The price is that a percentile is known only to its bucket.

**The path** is `/_console/`, since `/console/` is also a bucket.

**The test of repair** has three nodes and three copies, so that repair cannot begin until a fourth joins. On a larger cluster a slow browser could miss the degraded state.
"A folder of 100,000 files opens at once" is checked as one read of 100 rows. Chromium had that page complete after 51 to 185 ms in 11 runs, on a busy machine.

**Found by looking.** On a phone the header broke into two lines and the five figures filled the screen, and an idle cluster's latency read "≤0".
