package cli

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func (s shell) wantQuotaRefusal(args ...string) {
	s.t.Helper()
	if e := errorIn(s.t, s.want(5, append(args, "--json")...)); e.Code != client.Full || !strings.Contains(e.Message, "--quota") {
		s.t.Errorf("%q gave %+v", args, e)
	}
}

func (s shell) usage() client.Usage { return *result[[]client.NamespaceEntry](s, "ns", "ls")[0].Usage }

func TestPastItsQuotaANamespaceCanStillMakeRoom(t *testing.T) {
	s, dir := newShell(t, "--quota", "1MiB"), folderOf(t, map[string]string{"a": blocksOf("abcdefghij"), "b": blocksOf("klmnopq"), "small": "x"})
	s.want(0, "put", dir+"/a", "varve://tiles/")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	s.want(0, "branch", "create", "varve://tiles", "work")
	s.wantQuotaRefusal("put", dir+"/b", "varve://tiles/")
	s.wantQuotaRefusal("put", dir+"/b", "varve://tiles@work/")
	s.wantQuotaRefusal("txn", "begin", "tiles", "--size", "500KiB")

	t.Log("A lower quota holds at once, though the gateway had budget to spare.")
	s.put("warm", "w")
	s.want(0, "ns", "set", "tiles", "--quota", "512KiB")
	s.wantQuotaRefusal("put", dir+"/small", "varve://tiles/")
	s.wantQuotaRefusal("put", dir+"/small", "varve://tiles/")

	s.want(0, "verify", "varve://tiles")
	s.want(0, "mv", "varve://tiles/warm", "varve://tiles/moved")
	s.want(0, "rm", "varve://tiles/a")
	if got, want := s.usage(), (client.Usage{StoredBytes: 640<<10 + 1, QuotaBytes: 512 << 10, LiveBytes: 1, HistoricalBytes: 640<<10 + 1, Snapshots: 1}); got != want {
		t.Errorf("it lists %+v, want %+v", got, want)
	}
	t.Log(s.want(0, "ns", "ls"))
	s.want(0, "snapshot", "rm", "tiles", "paper", "--yes")
	s.want(0, "branch", "rm", "varve://tiles@work")
	s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--keep-for", "0", "--yes")
	harness.Eventually(t, "expiry", func() error {
		if u := s.usage(); u.StoredBytes != 1 {
			return fmt.Errorf("%+v", u)
		}
		return nil
	})
	s.want(0, "put", dir+"/b", "varve://tiles/")
	s.wantQuotaRefusal("put", dir+"/a", "varve://tiles/")
	s.want(0, "ns", "set", "tiles", "--quota", "none")
	s.want(0, "put", dir+"/a", "varve://tiles/")
}

func TestRacingWritersFillAQuotaAndNeverPassIt(t *testing.T) {
	const quota, fileBytes, writers = 2 << 20, 10_000, 8
	s := newShell(t, "--quota", "2MiB")
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			var err error
			for i := 0; err == nil && i <= quota/fileBytes; i++ {
				name := rand.Text()
				content := client.Bytes(fmt.Appendf(nil, "%*s", fileBytes, name))
				_, err = s.client.Publish(t.Context(), "tiles", []client.Change{client.Put(name, content)}, client.PublishOptions{})
			}
			if client.Code(err) != client.Full {
				t.Errorf("a writer ended with %v", err)
			}
		})
	}
	all.Wait()
	if stored := s.usage().StoredBytes; stored > quota || stored < quota-2*writers*fileBytes {
		t.Errorf("%d bytes are stored under a quota of %d", stored, quota)
	}
}

func TestOnlyTheClustersAdminChangesAQuota(t *testing.T) {
	s := newShell(t, "--quota", "1MiB")
	lab := s
	lab.config = t.TempDir() + "/lab.json"
	s.want(0, "key", "create", "lab", "--admin-of", "tiles", "--write-config", lab.config)
	for _, other := range []string{"none", "2MiB", "1KiB"} {
		lab.want(7, "ns", "set", "tiles", "--quota", other, "--max-staged", "1GiB")
	}
	for _, bad := range []string{"", "0", "-1", "1.5GiB", "lots", "99999999999TiB"} {
		s.want(2, "ns", "set", "tiles", "--quota", bad, "--max-staged", "1GiB")
	}
	if now := result[client.Namespace](lab, "ns", "show", "tiles"); *now.Settings.QuotaBytes != 1<<20 || now.Settings.MaxStagedBytes == 1<<30 {
		t.Errorf("what was refused has left %+v", now)
	}
	lab.want(0, "ns", "set", "tiles", "--quota", "1MiB", "--max-staged", "1GiB")
	lab.want(0, "ns", "rm", "tiles", "--yes")
	lab.want(7, "ns", "create", "tiles", "--reuse")
	s.want(0, "key", "create", "founder", "--admin-of", "cores", "--write-config", lab.config+"2")
	lab.config += "2"
	lab.want(7, "ns", "create", "cores", "--quota", "1000TiB")
	lab.want(0, "ns", "create", "cores")
}

func TestAVersionMayBeLargerThanTheCapButNotThanTheQuota(t *testing.T) {
	s := newShell(t, "--max-staged", "1MiB", "--hard-cap=false", "--quota", "4MiB")
	dir := folderOf(t, map[string]string{"a": blocksOf("abcdefghijklmnopqrstuvwxyz"), "b": blocksOf("ABCDEFGHIJKLMNOPQRSTUVWXYZ")})
	s.wantQuotaRefusal("txn", "begin", "tiles", "--size", "5MiB")
	txn := "varve://tiles@" + result[struct{ Ref string }](s, "txn", "begin", "tiles").Ref
	s.want(0, "put", dir+"/a", txn+"/")
	if shown := s.want(0, "ns", "show", "tiles"); !strings.Contains(shown, "in jobs that have gone beyond that") {
		t.Errorf("it shows %s", shown)
	}
	s.want(0, "txn", "commit", txn)
	s.want(0, "ns", "set", "tiles", "--hard-cap")
	s.want(5, "put", dir+"/b", "varve://tiles/")
	s.want(0, "ns", "set", "tiles", "--hard-cap=false")
	s.want(0, "put", dir+"/b", "varve://tiles/")
	s.want(0, "verify", "varve://tiles")
}
