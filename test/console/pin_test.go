package console_test

import (
	"strings"
	"testing"
)

func TestThePinFormNamesTheVersionThatWasNewestWhenItWasShown(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "June", put("a", "a"))
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/snapshots")
	publish(t, admin, "Later", put("b", "b"))
	b.submit("name", "paper")
	b.follow("Snapshots")
	if row := b.value(changes); !strings.HasPrefix(row, "paper v1") {
		t.Errorf("the snapshots are %q", row)
	}
}

func TestAPinThatIsSentTwiceSucceedsTwice(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "June", put("a", "a"))
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/snapshots")
	const send = `fetch($("form.fields").action, {method: "POST", body: new URLSearchParams({at: "v1", name: "paper"})}).then(r => r.status)`
	for range 2 {
		b.want(send, "200")
		publish(t, admin, "Later", put("b", "b"))
	}
}
