package console_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestALinkToAVersionDoesNotLeadIntoItsNamespacesSuccessor(t *testing.T) {
	c, admin := start(t)
	fill := func(content string) {
		var files []client.Change
		for i := range 101 {
			files = append(files, put(fmt.Sprint(i), content))
		}
		publish(t, admin, content, files...)
	}
	fill("old")
	b := newBrowser(t, c)
	b.signIn()
	var links []string
	for page, link := range map[string]string{
		"files": `$("[rel=next]")`, "file?path=1": `$("#download")`, "log": `$("tbody a")`, "diff?from=v0": `$("[rel=next]")`, "files?at=v1": `$("a.file")`,
	} {
		b.open("ns/tiles/" + page)
		links = append(links, b.value(link+`.href`))
	}
	wantAll := func(status string) {
		t.Helper()
		for _, link := range links {
			b.want(`fetch(`+strconv.Quote(link)+`).then(r => r.status)`, status)
		}
	}
	wantAll("200")
	b.open("ns/tiles/files")
	b.follow("Pin")

	must(t, admin.DeleteNamespace(t.Context(), "tiles"))
	_, err := admin.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Reuse: true, Settings: client.Settings{Protection: "replicated", Copies: 3}})
	must(t, err)
	fill("new")
	wantAll("404")
	b.submit("name", "paper")
	b.want(alert, "not_found")
	b.follow("tiles")
	b.follow("1")
	b.want(`$("pre").textContent`, "new")
}
