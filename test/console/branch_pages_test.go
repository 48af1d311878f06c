package console_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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
	knownbug.Expect(t, "console-drops-from", b.value(`$("[name=from]")?.value == "v2" && !document.body.innerText.includes("v1")`) == "true",
		"the page compares from the branch's base, with no word of the version that was asked for")
}

func TestADownloadFromABranchIsOfTheBytesThatItsPageShows(t *testing.T) {
	b, write := openBranch(t)
	write(put("new", "shown"))
	b.open("ns/tiles/file?at=fix&path=new")
	b.want(`$$("pre").some(e => e.innerText == "shown")`, "true")
	write(put("new", "later"))
	knownbug.Expect(t, "console-downloads-other-bytes", b.value(`fetch($("#download").href).then(r => r.text())`) == "later",
		"the page's link gives what was written after the page")
}

func TestAFileThatABranchAddedHasAHistory(t *testing.T) {
	b, write := openBranch(t)
	write(put("new", "3"))
	b.open("ns/tiles/file?at=fix&path=new")
	b.follow("History")
	knownbug.Expect(t, "console-no-branch-history", strings.Contains(b.value(`document.body.innerText`), "not_found"),
		"its History leaves the branch, and says that there is no such file")
}
