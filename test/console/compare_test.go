package console_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestCompareTakesAFolderAsTheCommandLineDoes(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "First", put("same/a", "a"))
	publish(t, admin, "Runs", put("2027/run1/a", "a"), put("2027/run10/a", "a"), put("2027/run1.txt", "a"))
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/diff")
	for _, under := range []string{"2027/run1", "2027/run1/", "/2027/run1/"} {
		b.submit("from", "v1", "path", under)
		b.want(changes, "added 2027/run1/a")
	}
	b.submit("path", "2027/run1.txt")
	b.want(changes, "added 2027/run1.txt")
	for _, under := range []string{"same", "same/a"} {
		b.submit("path", under)
		b.want(`$(".empty").innerText`, "No files differ.")
	}
	b.submit("path", "2027/run")
	b.want(alert, "not_found")

	b.open("ns/tiles/files?path=2027/run1/")
	b.follow("History")
	b.follow("Runs")
	b.want(changes, "added 2027/run1/a")
	b.open("ns/tiles/log?path=2027/run1/")
	b.follow("Browse")
	b.want(rows, "a")
}

func TestABranchIsComparedWithItsBaseAndShowsItsConflicts(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "Base", put("both", "0"), put("gone", "0"), put("ours", "0"))
	if made := c.Varve("branch", "create", "varve://tiles", "fix"); made.Exit != 0 {
		t.Fatal(made.Stderr)
	}
	_, err := admin.Transaction("tiles", "fix").Publish(t.Context(), []client.Change{put("both", "1"), put("gone", "1"), put("ours", "1"), put("our-new", "1")}, client.PublishOptions{})
	must(t, err)
	publish(t, admin, "A colleague's", put("both", "2"), client.Delete("gone"), put("their-new", "2"))
	b := newBrowser(t, c)
	b.signIn()
	const want = "modified both conflict: written in v2, modified gone conflict: deleted since, added our-new, modified ours"
	b.open("ns/tiles/files?at=fix")
	b.follow("Compare")
	b.want(changes, want)
	b.look("branch-conflicts")
	for _, query := range []string{"from=v1&at=fix", "from=fix"} {
		b.open("ns/tiles/diff?" + query)
		b.want(changes, want)
		b.want(`$("h2").innerText`, "What fix has changed since its base, v1")
	}
}

func TestABranchThatMayConflictInADeletedFolderDoesNotLookClean(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "Base", put("d/old", "0"))
	branch, err := admin.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "fix"})
	must(t, err)
	_, err = branch.Publish(t.Context(), []client.Change{client.Delete("d/").Recursive()}, client.PublishOptions{})
	must(t, err)
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/diff?at=fix")
	b.want(`$$("#behind").length`, "0")
	publish(t, admin, "A colleague's", put("d/new", "1"))
	b.open("ns/tiles/diff?at=fix")
	b.want(`$("#behind a").innerText`, "Others have committed since the base")
	b.want(`$("#elsewhere").innerText`, "d/new conflict: written in v2")
	b.follow("Others have committed since the base")
	b.want(changes, "added d/new")
}

func TestCompareSaysWhenOnlyTheTypeDiffers(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "First", put("a", "0"), put("b", "0"))
	publish(t, admin, "Typed", put("a", "0").WithContentType("text/plain"), put("b", "1"))
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/diff?from=v1")
	b.want(changes, "modified a type or metadata only, modified b")
}

func TestTheLogTakesAPathAsTheCommandLineDoes(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "Runs", put("run1/a", "a"), put("run10/a", "a"))
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/log?path=run1")
	b.follow("Runs")
	b.want(changes, "added run1/a")
	for _, path := range []string{"run", "run/"} {
		b.open("ns/tiles/log?path=" + path)
		b.want(alert, "not_found")
	}
}

func TestTheOldestKeptCommitsLinkLeadsToItsFiles(t *testing.T) {
	c, admin := start(t)
	if set := c.Varve("ns", "set", "tiles", "--keep-versions", "2", "--keep-for", "0", "--yes"); set.Exit != 0 {
		t.Fatal(set.Stderr)
	}
	for i := 1; i <= 4; i++ {
		publish(t, admin, fmt.Sprint("Commit ", i), put(fmt.Sprint(i), "a"))
	}
	harness.Eventually(t, "version 2 has expired", func() error {
		if _, err := admin.Stat(t.Context(), client.Address{Namespace: "tiles", Ref: "v2", Path: "1"}); client.Code(err) != client.NotFound {
			return fmt.Errorf("it is still there: %w", err)
		}
		return nil
	})
	b := newBrowser(t, c)
	b.signIn()
	b.open("ns/tiles/log")
	b.follow("Commit 3")
	b.want(`$$("[role=alert]").length`, "0")
	b.follow("Browse its files")
	b.want(rows, "1 2 3")
}
