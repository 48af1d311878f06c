package console_test

import (
	"testing"
)

func TestAMistypedVersionCanBeMendedInItsForm(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "First", put("a", "1"))
	publish(t, admin, "Second", put("b", "2"))
	b := newBrowser(t, c)
	b.signIn()

	b.open("ns/tiles/files")
	b.submit("at", "v11")
	b.want(alert, "not_found")
	b.want(`$("[name=at]").value`, "v11")
	b.submit("at", "v1")
	b.want(rows, "a")

	b.open("ns/tiles/diff")
	b.submit("from", "v 1")
	b.want(alert, "invalid")
	b.want(`$("[name=from]").value`, "v 1")
	b.submit("from", "v1")
	b.want(changes, "added b")
}

func TestSigningOutBesideADeadNodeShowsTheVisitorSignedOut(t *testing.T) {
	c, _ := start(t)
	b := newBrowser(t, c)
	b.signIn()
	c.Kill(c.Names()[2])
	b.follow("Sign out")
	b.want(`$("header .end").textContent`, "Sign in")
	b.want(`$$("[name=secret_key]").length`, "1")
	b.want(`$("main").textContent.includes("varve node")`, "false")
}
