# Bug 38. Any web page could delete snapshots and namespaces

**How it showed.** A POST with a browser's cross-site headers was obeyed. Keys stop a page that has none, but a node without a token was open to it on every door but the console, and on `/peer/`.

**Cause.** Only the console checked the origin, and nothing checked `Host`.

**Fix.** `screenPages` stands before every route. It refuses all but GET and HEAD from another origin. Without a token it also refuses a `Host` that a site could own, since a page can point its own name at the node.

**Test.** `TestNoWebPageOfAnotherSiteChangesAnythingOnANodeWithoutKeys`. It sends a browser's headers, and is no browser.

**Cost.** A node without a token that is called by an alias with a dot needs `--tls-host` with that name.
