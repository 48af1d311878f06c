package console_test

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	hostile = `</script><script>document.ran = 1</script> & "co"`
	oddName = "a b?#%/<i>.html"
)

// startPaper has the snapshot "paper", and a later version that differs from it.
func startPaper(t *testing.T, more ...client.Change) (*browser, *client.Client) {
	c, admin := start(t)
	publish(t, admin, "", append(more, put("raw/a.txt", "cited"), put(oddName, "<script>document.ran = 1</script>"))...)
	_, err := admin.CreateSnapshot(t.Context(), "tiles", "", "paper")
	must(t, err)
	publish(t, admin, "", put("raw/a.txt", "embargoed"), put("later", "embargoed"))
	return newBrowser(t, c), admin
}

func (b *browser) visit(url string) {
	b.t.Helper()
	b.leave(`location.assign(` + strconv.Quote(url) + `)`)
}

func share(t *testing.T, admin *client.Client, folder string) client.Key {
	key, err := admin.Share(t.Context(), client.Address{Namespace: "tiles", Ref: "paper", Path: folder}, client.ShareOptions{Life: time.Hour})
	must(t, err)
	return key
}

func TestAPublicationsPageSaysWhatItIsAndLeadsToNoOtherVersion(t *testing.T) {
	b, admin := startPaper(t)
	published, err := admin.PublishSnapshot(t.Context(), "tiles", "paper", client.Credits{Title: hostile, Creators: []string{hostile, "Survey Group"}, License: "CC0-1.0"})
	must(t, err)
	b.signIn() // The page is the same for one who may read more.
	b.visit(strings.TrimSuffix(published.URL, "/"))
	b.look("publication")
	const markup = `JSON.parse($("[type='application/ld+json']").textContent)`
	b.want(`$("h1").innerText`, hostile)
	b.want(`document.ran`, "undefined")
	b.want(markup+`["@type"] + `+markup+`.name + `+markup+`.creator.length + `+markup+`.url`, "Dataset"+hostile+"2"+published.URL)
	b.want(`$("#text").innerText.includes(`+strconv.Quote(published.URL)+`)`, "true")
	b.want(`fetch($("#manifest").href).then(r => r.arrayBuffer()).then(m => crypto.subtle.digest("SHA-256", m)).then(
		sum => "sha256:" + [...new Uint8Array(sum)].map(b => b.toString(16).padStart(2, 0)).join("")) `, b.value(`$("#digest").innerText`))
	leadsAway := `$$("a, form").filter(a => a.host == location.host && !a.href.startsWith(` + strconv.Quote(published.URL) + `) || a.action).length`
	b.want(rows, "a b?#%/ raw/")
	b.want(leadsAway, "0")
	b.follow("raw/")
	b.want(leadsAway, "0")
	b.want(`fetch($("a.file").href).then(r => r.text())`, "cited")
	b.follow("Files")
	b.follow("a b?#%/")
	b.visit(b.value(`$("a.file").href`))
	b.want(`document.ran + origin`, "undefinednull")

	b.open("ns/tiles/snapshots")
	b.follow("published")
	must(t, admin.UnpublishSnapshot(t.Context(), "tiles", "paper"))
	b.visit(published.URL)
	b.want(alert, "not_found")
}

func TestAReviewerOpensALinkOrSignsInAndSeesOnlyTheFolder(t *testing.T) {
	b, admin := startPaper(t)
	key := share(t, admin, "raw/")
	b.visit(key.URL)
	b.look("share")
	b.want(rows, "a.txt")
	b.want(`fetch($("a.file").href).then(r => r.text())`, "cited")
	b.want(`Promise.all(["files/a%20b%3F%23%25/", "files/later", "manifest"].map(path => fetch(path).then(r => r.status)))`, "403,403,403")
	b.visit(strings.TrimSuffix(key.URL, "/") + "0/")
	b.want(alert, "denied")

	b.open("")
	b.submit("access_key", key.AccessKey, "secret_key", key.SecretKey)
	b.follow("tiles@paper/raw/")
	b.follow("a.txt")
	b.want(`$("pre").innerText`, "cited")
	b.follow("Log")
	b.want(alert, "denied")
	b.follow("Snapshots")
	b.want(rows, "paper")

	must(t, admin.RevokeShare(t.Context(), "tiles", key.Name))
	b.visit(key.URL)
	b.want(alert, "denied")
}

// tiff is a grey image with a strip for each row, in which the pixel at x, y is x + y.
func tiff(side int) string {
	const tags, tableAt = 9, 8
	offsetsAt := tableAt + 2 + 12*tags + 4
	countsAt, pixelsAt, order := offsetsAt+4*side, offsetsAt+8*side, binary.LittleEndian
	file := order.AppendUint16([]byte("II*\x00\x08\x00\x00\x00"), tags)
	for _, tag := range [tags][3]int{{256, 1, side}, {257, 1, side}, {258, 1, 8}, {259, 1, 1}, {262, 1, 1}, {273, side, offsetsAt}, {277, 1, 1}, {278, 1, 1}, {279, side, countsAt}} {
		file = order.AppendUint32(order.AppendUint32(order.AppendUint16(order.AppendUint16(file, uint16(tag[0])), 4), uint32(tag[1])), uint32(tag[2]))
	}
	file = order.AppendUint32(file, 0)
	for y := range side {
		file = order.AppendUint32(file, uint32(pixelsAt+y*side))
	}
	for range side {
		file = order.AppendUint32(file, uint32(side))
	}
	for i := range side * side {
		file = append(file, byte(i%side+i/side))
	}
	return string(file)
}

// otherSite serves a page of another origin, which runs a script.
func otherSite(t *testing.T, script string) string {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := `<!doctype html><script src="viewer.js"></script>`
		if r.URL.Path == "/viewer.js" {
			body = script
		}
		_, _ = io.WriteString(w, body) // The browser may have gone.
	}))
	t.Cleanup(site.Close)
	return site.URL
}

func TestAGeoTIFFViewerOnAnotherSiteReadsAWindowByRanges(t *testing.T) {
	library, err := os.ReadFile("../../.tools/geotiff-3.0.5.js")
	if err != nil {
		t.Skip("scripts/need-geotiff.sh has not been run, or the machine lacks npm")
	}
	b, admin := startPaper(t, put("raw/depth.tif", tiff(1024)))
	b.visit(otherSite(t, string(library)))
	// The library fails unless it is given just the range, and can see the header that says so.
	window := func(url string) string {
		return `GeoTIFF.fromUrl(` + strconv.Quote(url) + `).then(f => f.getImage()).then(i => i.readRasters({window: [600, 700, 602, 702]})).then(bands => bands[0], () => "refused")`
	}
	origin := strings.TrimSuffix(b.console, "/_console/")
	b.want(window(share(t, admin, "raw/").URL+"files/raw/depth.tif"), "20,21,21,22")
	b.want(window(origin+"/tiles--paper/raw/depth.tif"), "refused")
	published, err := admin.PublishSnapshot(t.Context(), "tiles", "paper", client.Credits{})
	must(t, err)
	for _, files := range []string{published.URL + "files/", origin + "/tiles--paper/", origin + "/v1/files/tiles@paper/"} {
		b.want(window(files+"raw/depth.tif"), "20,21,21,22")
	}
}

func TestAnotherSiteOnlyReadsAndNeverWithTheCookie(t *testing.T) {
	b, admin := startPaper(t)
	key, origin := share(t, admin, ""), strings.TrimSuffix(b.console, "/_console/")
	b.signIn()
	b.visit(otherSite(t, ""))
	status := func(url, options string) string {
		return `fetch(` + strconv.Quote(url) + `, {` + options + `}).then(r => r.status + " " + r.headers.get("Content-Range"), () => "blocked")`
	}
	signed := `headers: {Authorization: "Basic " + btoa("` + key.AccessKey + `:` + key.SecretKey + `")}`
	// Zarr's readers ask for the end of a shard, and take a 404 for an empty chunk.
	b.want(status(key.URL+"files/raw/a.txt?fresh=1", `headers: {Range: "bytes=-2"}`), "206 bytes 3-4/5")
	b.want(status(key.URL+"files/raw/c/0/0", ""), "404 null")
	b.want(status(origin+"/v1/files/tiles@paper/raw/a.txt", signed), "200 null")
	b.want(status(origin+"/v1/files/tiles/later", ""), "403 null")
	b.want(status(origin+"/v1/files/tiles/later", `method: "PUT", `+signed), "blocked")
	b.want(status(origin+"/v1/List", `method: "POST"`), "blocked")
	b.want(status(key.URL+"files/raw/a.txt", `credentials: "include"`), "blocked")
	for _, options := range []string{"", `credentials: "include"`} {
		b.want(status(b.console+"ns/tiles/download?path=later", options), "blocked")
	}
}
