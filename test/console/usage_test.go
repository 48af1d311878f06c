package console_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestTheListOfNamespacesShowsWhatEachStores(t *testing.T) {
	c, admin := start(t)
	publish(t, admin, "", put("a", strings.Repeat("a", 300)))
	c.Varve("snapshot", "create", "varve://tiles", "paper").OK(t)
	publish(t, admin, "", put("a", strings.Repeat("b", 200)))
	c.Varve("ns", "set", "tiles", "--quota", "900").OK(t)
	b := newBrowser(t, c)
	b.open("")
	b.submit("access_key", harness.Admin().AccessKey, "secret_key", harness.Admin().SecretKey)
	b.want(`$$("th").map(c => c.textContent.trim())`, "Name,Stored,Quota,Live,History,Snapshots,Staged")
	b.want(`$$("td").map(c => c.textContent.trim())`, "tiles,500 B,900 B,200 B,300 B,1,0 B")
}
