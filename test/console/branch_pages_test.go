package console_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// openBranch returns a browser that has signed in, and a way to write to the branch "fix", whose base is version 2.
func openBranch(t *testing.T) (*browser, func(client.Change)) {
	c, admin := start(t)
	publish(t, admin, "First", put("first", "1"))
	publish(t, admin, "Second", put("second", "2"))
	c.Varve("branch", "create", "varve://tiles", "fix").OK(t)
	b := newBrowser(t, c)
	b.signIn()
	return b, func(change client.Change) {
		_, err := admin.Transaction("tiles", "fix").Publish(t.Context(), []client.Change{change}, client.PublishOptions{})
		must(t, err)
	}
}

func TestCompareKeepsFromWhenToIsABranch(t *testing.T) {
	b, write := openBranch(t)
	write(put("new", "3"))
	b.open("ns/tiles/diff")
	b.submit("from", "v1", "at", "fix")
	b.want(`$("h2").innerText`, "From v1 to fix")
	b.want(`$$("td.main a").map(e => e.innerText).join()`, "new,second")
	b.submit("from", "fix", "at", "v1")
	b.want(`$("h2").innerText`, "From fix to v1")
}

func TestADownloadFromABranchIsOfTheBytesThatItsPageShows(t *testing.T) {
	b, write := openBranch(t)
	write(put("new", "shown"))
	b.open("ns/tiles/file?at=fix&path=new")
	b.want(`$$("pre").some(e => e.innerText == "shown")`, "true")
	write(put("new", "later"))
	b.want(`fetch($("#download").href).then(r => r.status)`, "409")
	b.open("ns/tiles/file?at=fix&path=new")
	b.want(`fetch($("#download").href).then(r => r.text())`, "later")
}

func TestAFileThatABranchAddedHasAHistory(t *testing.T) {
	b, write := openBranch(t)
	write(put("new", "3"))
	b.open("ns/tiles/file?at=fix&path=new")
	b.follow("History")
	b.want(changes, "added new")
	b.open("ns/tiles/file?at=fix&path=second")
	b.follow("History")
	b.want(`$("td.main a").innerText`, "Second")
}
