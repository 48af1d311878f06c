package console_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAnEndedSessionIsNotShownAsAFailedNode(t *testing.T) {
	c, _ := start(t)
	b := newBrowser(t, c)
	b.signIn()
	b.follow("Cluster")
	b.want(`$("#stale").hidden`, "true")
	// As from another tab.
	b.value(`(form => fetch(form.action, {method: "POST", body: new URLSearchParams(new FormData(form))}))($$("button").find(e => e.textContent == "Sign out").form)`)
	b.await(`$("#stale")?.hidden ?? false`, "false")
	knownbug.Expect(t, "console-ended-session", strings.Contains(b.value(`document.body.innerText`), "This node gives no status"),
		"the cluster's page blames a sound node once its session has ended")
}
