package console_test

import (
	"testing"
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
	b.await(`$$("[name=secret_key]").length`, "1")
}
