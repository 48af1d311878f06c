package console_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	rows    = `$$("tbody tr").map(r => r.cells[0].innerText).join(" ")`
	changes = `$$("tbody tr").map(r => r.cells[0].innerText + " " + r.cells[1].innerText).join(", ")`
	alert   = `$("[role=alert] b").innerText`
)

// start returns a cluster of three, with an empty namespace "tiles" that has a copy of everything on each.
func start(t *testing.T) (*harness.Cluster, *client.Client) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3})
	// The console is on the first node, which so knows at once of every change of rights.
	admin := c.Client(c.Names()[0])
	_, err := admin.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 3}})
	must(t, err)
	return c, admin
}

func put(path, content string) client.Change { return client.Put(path, client.Bytes([]byte(content))) }

func publish(t *testing.T, admin *client.Client, message string, changes ...client.Change) {
	t.Helper()
	_, err := admin.Publish(t.Context(), "tiles", changes, client.PublishOptions{Message: message})
	must(t, err)
}

func picture(t *testing.T) string {
	layers := image.NewRGBA(image.Rect(0, 0, 480, 240))
	for i := range 480 * 240 {
		layers.Set(i%480, i/480, color.RGBA{217, 168, uint8(i / 480 % 24 * 8), 255})
	}
	var file bytes.Buffer
	must(t, png.Encode(&file, layers))
	return file.String()
}

func TestAResearcherBrowsesComparesPinsAndCites(t *testing.T) {
	c, admin := start(t)
	b := newBrowser(t, c)
	b.open("")
	b.look("sign-in")
	b.open("ns/tiles/files")
	b.want(alert, "denied")
	b.look("denied")
	b.submit("access_key", harness.Admin().AccessKey, "secret_key", "wrong")
	b.want(alert, "denied")
	b.look("wrong-key")
	b.submit("secret_key", harness.Admin().SecretKey)
	b.want(`location.pathname`, "/_console/ns/tiles/files")
	for _, tab := range []string{"Files", "Log", "Compare", "Snapshots"} {
		b.follow(tab)
		b.want(`$$(".empty").length`, "1")
		b.look("empty-" + tab)
	}

	const odd = "a b&c=#?%2F+é.csv"
	publish(t, admin, "June", put("2027/06/core.png", picture(t)), put("2027/06/"+odd, "depth,age\n1,2027\n"), put("old.bin", "\x00\x01"), put("empty", ""))
	publish(t, admin, "Recalibrated", put("2027/06/"+odd, "depth,age\n1,2026\n"), client.Delete("old.bin"), put("long.txt", "a"+strings.Repeat("é\n\n", 20000)))
	b.follow("Namespaces")
	b.look("namespaces")
	b.follow("tiles")
	b.want(rows, "2027/ empty long.txt")
	b.look("files")
	b.follow("long.txt")
	b.want(`$("pre").textContent.length`, "49152")
	b.follow("Files")
	b.follow("2027/")
	b.follow("06/")
	b.follow("core.png")
	b.want(`$("img").naturalWidth`, "480")
	b.want(`$$(".shard").map(s => s.firstChild.data.trim()).sort()`, strings.Join(c.Names(), ","))
	b.look("image")
	b.follow("06")
	b.submit("at", "v1")
	b.follow(odd)
	b.want(`$("pre").textContent`, "depth,age\n1,2027\n")
	b.want(`fetch($("#download").href).then(r => r.text())`, "depth,age\n1,2027\n")
	b.want(`fetch($("#download").href, {headers: {Range: "bytes=6-8"}}).then(r => r.text())`, "age")
	b.look("text")
	b.open("ns/tiles/file?path=old.bin")
	b.want(alert, "not_found")
	b.look("not-found")

	b.follow("Log")
	b.want(rows, "v2 v1")
	b.look("log")
	b.follow("Recalibrated")
	b.want(changes, "modified 2027/06/"+odd+", added long.txt, deleted old.bin")
	b.look("diff")
	b.submit("from", "v2", "at", "v1")
	b.want(changes, "modified 2027/06/"+odd+", deleted long.txt, added old.bin")

	// What is pinned is the version that was seen, and not the newest.
	b.follow("tiles")
	publish(t, admin, "Later", put("later", "not cited"))
	b.follow("Pin")
	b.submit("name", "Not a name")
	b.want(alert, "invalid")
	b.look("bad-name")
	b.submit("name", "paper-2027")
	b.look("cite")
	for id, form := range map[string]string{"text": "--bibtex=false", "bibtex": "--bibtex"} {
		printed := c.Run(harness.Command{Args: []string{"snapshot", "cite", "tiles", "paper-2027", form}}).Stdout
		b.value(`$("[data-copy=` + id + `]").click()`)
		b.await(`navigator.clipboard.readText()`, strings.TrimSpace(string(printed)))
	}
	var cited struct {
		Version int
		Digest  string
	}
	if must(t, json.Unmarshal([]byte(c.Varve("snapshot", "cite", "tiles", "paper-2027").Stdout), &cited)); cited.Version != 2 {
		t.Errorf("version %d was pinned", cited.Version)
	}
	b.want(`fetch($("#manifest").href).then(r => r.arrayBuffer()).then(m => crypto.subtle.digest("SHA-256", m))
		.then(sum => [...new Uint8Array(sum)].map(b => b.toString(16).padStart(2, "0")).join(""))`, cited.Digest)

	if made := c.Varve("branch", "create", "varve://tiles", "fix"); made.Exit != 0 {
		t.Fatal(made.Stderr)
	}
	b.follow("Snapshots")
	b.want(rows, "paper-2027 fix")
	b.look("snapshots")
	b.follow("paper-2027")
	b.want(rows, "2027/ empty long.txt")
	b.open("ns/tiles/files?at=fix")
	b.want(rows, "2027/ empty later long.txt")

	b.follow("Sign out")
	b.open("ns/tiles/log")
	b.want(alert, "denied")
	must(t, admin.SetPublic(t.Context(), "tiles", true))
	b.open("")
	b.submit("namespace", "tiles")
	b.want(rows, "2027/ empty later long.txt")
	b.follow("Snapshots")
	b.follow("Cite")
	b.want(`$("#text").innerText.endsWith("`+cited.Digest+`")`, "true")
}

// With a copy on every node, repair has nowhere to go until another joins. So the page cannot miss a state, however slow it is.
func TestAnOperatorSeesANodeDieAndRepairFinish(t *testing.T) {
	c, admin := start(t)
	b := newBrowser(t, c)
	b.signIn()
	b.follow("Cluster")
	b.await(`$$(".zone .node .up").length`, "3")
	b.look("cluster-idle")
	b.value(`document.first = true`)
	harness.Eventually(t, "commits and their latency are plotted", func() error {
		publish(t, admin, "June", put("a", "a"))
		if b.value(`samples.some(s => s.commits > 0 && s.p50 > 0 && s.p99 >= s.p50) && $$(".plots polyline").filter(l => l.getBBox().height).length >= 3`) != "true" {
			return fmt.Errorf("the samples are %s", b.value(`JSON.stringify(samples)`))
		}
		return nil
	})

	victim := c.Names()[2]
	zone := b.value(`$("[data-node=` + victim + `]").parentNode.dataset.zone`)
	c.Kill(victim)
	b.await(`$("[data-node=`+victim+`] .chip").innerText`, "down")
	b.await(`["NODE_DOWN", "PACKS_DEGRADED"].every(code => $("#summary").innerText.includes(code)) && /\d packs?/.test($("#repair").innerText)`, "true")
	b.look("cluster-degraded")

	joined := c.Join(zone)
	b.await(`$("[data-node=`+joined+`] .chip").innerText`, "up")
	b.await(`!/PACKS_/.test($("#summary").innerText) && $("#repair b").innerText`, "nothing to do")
	b.want(`document.first && samples.some(s => s.degraded > 0)`, "true")
	b.look("cluster-repaired")
	stat, err := admin.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "a"})
	if must(t, err); !strings.Contains(fmt.Sprint(stat.Blocks[0].Nodes), joined) {
		t.Errorf("the page says that repair is done, but the shards are on %v", stat.Blocks[0].Nodes)
	}

	// Only a root that outlasts the next loss can mark that node down.
	b.await(`$$(".figures .card").find(c => c.innerText.startsWith("Weakest group")).querySelector("b").innerText`, "1 more")
	c.Kill(c.Names()[0])
	b.await(`$("#stale").hidden`, "false")
	b.want(`[...new Set($$("#health, .node .chip").map(c => c.innerText))] + $$(".ok, .up").length`, "unknown0")
	b.look("cluster-unreachable")
	b.leave(`$("#stale a").click()`)
	b.await(`$("[data-node=`+c.Names()[0]+`] .chip")?.innerText ?? location.reload()`, "down")
}

// "At once" is checked as work, which a busy machine does not change: a page is one short listing.
func TestAFolderOf100000FilesOpensAtOnce(t *testing.T) {
	c, admin := start(t)
	files := make([]client.Change, 100_000)
	for i := range files {
		files[i] = put(fmt.Sprintf("many/%06d.tif", i), "")
	}
	publish(t, admin, "Many", files...)
	b := newBrowser(t, c)
	b.signIn()
	reads := func() float64 { return c.NodeMetric(c.Names()[0], `varve_request_seconds_count{op="read"}`) }
	const ends = `[$$("tbody tr").length, $("tbody a").innerText, $("tbody tr:last-child a").innerText]`
	before := reads()
	b.open("ns/tiles/files?path=many/")
	b.want(ends, "100,000000.tif,000099.tif")
	if made := reads() - before; made != 1 {
		t.Errorf("the page took %v reads", made)
	}
	t.Logf("it opened in %s ms", b.value(`Math.round(performance.getEntriesByType("navigation")[0].domComplete)`))
	b.look("large-folder")

	publish(t, admin, "Fewer", client.Delete("many/000100.tif"))
	b.follow("Next page")
	b.want(ends, "100,000100.tif,000199.tif")
	b.submit("starts", "09999")
	b.want(ends, "10,099990.tif,099999.tif")
	b.open("ns/tiles/diff?from=v0&at=v1")
	b.follow("Next page")
	b.want(ends, "100,many/000100.tif,many/000199.tif")
}

func TestUploadedContentNeverRuns(t *testing.T) {
	c, admin := start(t)
	const (
		mark   = `document.ran = top.document.ran = true`
		markup = `"'></pre></title><img src=x onerror="` + mark + `"><script>` + mark + `</script>`
		svg    = `<svg xmlns="http://www.w3.org/2000/svg" width="40" height="40" onload="` + mark + `"><script>` + mark + `</script></svg>`
		named  = `"'><img src=x onerror="` + mark + `">`
		safe   = `!document.ran && $$("img[onerror], main script").length`
	)
	publish(t, admin, markup, put("a.svg", svg).WithContentType("image/svg+xml"), put("a.html", markup).WithContentType("text/html"),
		put("a.js", mark).WithContentType("text/javascript"), put(named, markup).WithMetadata(map[string]string{"note": markup}))
	must(t, admin.SetPublic(t.Context(), "tiles", true))
	b := newBrowser(t, c)
	b.signIn()
	for _, page := range []string{"log", "diff?from=v0", "files"} {
		b.open("ns/tiles/" + page)
		b.want(`$("main").textContent.includes(`+strconv.Quote(named[2:])+`) && `+safe, "0")
	}
	for _, name := range []string{named, "a.html"} {
		b.follow(name)
		b.want(`$("pre").textContent`, markup)
		b.want(safe, "0")
		b.follow("Files")
	}
	b.follow("a.svg")
	b.want(`$("img").naturalWidth`, "40")
	b.want(safe, "0")

	// Even markup that got into a page could run nothing.
	b.want(`new Promise(done => document.body.append(Object.assign(document.createElement("script"),
		{src: "/v1/files/tiles/a.js", onload: () => done("ran"), onerror: () => done("refused")})))`, "refused")
	for name, kind := range map[string]string{"a.svg": "image/svg+xml", "a.html": "application/octet-stream"} {
		b.open("")
		b.want(`fetch("ns/tiles/download?path=`+name+`").then(r =>
			["Content-Type", "Content-Disposition", "Content-Security-Policy"].map(name => r.headers.get(name).split(";")[0]))`, kind+",attachment,sandbox")
		// The other doors have the console's origin.
		for _, door := range []string{"../v1/files/tiles/", "../tiles/"} {
			b.open(door + name)
			b.want(`[$$("script").length, origin, !document.ran]`, "1,null,true")
		}
	}
}
