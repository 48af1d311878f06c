package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// To the system, link/.. is the folder above the link's target.
func TestALocalPathMeansWhatTheSystemTakesItFor(t *testing.T) {
	s := newShell(t)
	layOut := func(t *testing.T) (dir, up string) {
		s.t = t
		dir = folderOf(t, map[string]string{"runs/logs/log": "", "runs/out/a": "meant", "home/out/a": "other", "home/out/b": "other"})
		must(t, os.Symlink("../runs/logs", dir+"/home/latest"))
		return dir, dir + "/home/latest/../out"
	}
	wantLocal := func(t *testing.T, dir, want string) {
		if got := strings.Join(contents(t, dir), " "); got != "home/out/a=other home/out/b=other runs/logs/log= "+want {
			t.Errorf("the folders hold %s", got)
		}
	}
	s.put("remote/b", "remote")
	for _, command := range []string{"put", "sync"} {
		t.Run(command, func(t *testing.T) {
			_, up := layOut(t)
			s.want(0, command, "-r", up, "varve://tiles/"+command)
			s.holds("varve://tiles/"+command, "a=meant")
		})
	}
	t.Run("get", func(t *testing.T) {
		dir, up := layOut(t)
		s.want(0, "get", "varve://tiles/remote/b", up+"/b")
		s.want(0, "get", "varve://tiles/remote/b", up+"/c")
		wantLocal(t, dir, "runs/out/a=meant runs/out/b=remote runs/out/c=remote")
	})
	t.Run("sync down", func(t *testing.T) {
		dir, up := layOut(t)
		must(t, os.WriteFile(up+"/unwanted", nil, 0o600))
		s.want(0, "sync", "--delete", "varve://tiles/remote", up)
		wantLocal(t, dir, "runs/out/b=remote")
	})
	t.Run("verify", func(t *testing.T) {
		_, up := layOut(t)
		manifest := filepath.Join(t.TempDir(), "manifest")
		s.want(0, "ns", "create", "cited")
		s.want(0, "put", "-r", folderOf(t, map[string]string{"a": "other"}), "varve://cited")
		s.want(0, "snapshot", "create", "varve://cited", "paper")
		s.want(0, "snapshot", "cite", "cited", "paper", "--manifest", manifest)
		wantOffline(t, 8, "--manifest", manifest, up)
	})
}

func TestALinkThatIsMadeDuringADownloadIsNotFollowed(t *testing.T) {
	s := newShell(t)
	link := client.Put("latest/a", client.Bytes([]byte("target"))).WithMetadata(attributes{kind: kindLink}.with(nil))
	_, err := s.client.Publish(t.Context(), "tiles", []client.Change{link}, client.PublishOptions{})
	must(t, err)
	dir := folderOf(t, map[string]string{"june/a": "precious"})
	s.meddled(func(route string) {
		if route == "files" {
			_ = os.Rename(dir+"/latest", dir+"/moved")
			_ = os.Symlink("june", dir+"/latest")
		}
	}).want(0, "get", "-r", "varve://tiles", dir)
	if got := strings.Join(contents(t, dir), " "); got != "june/a=precious" {
		t.Errorf("the folder holds %q", got)
	}
}

func TestAConfigTrustsTheAuthorityThatIsReallyBesideIt(t *testing.T) {
	dir := folderOf(t, map[string]string{
		"runs/logs/log": "", "runs/config.json": `{"endpoints": ["a:1"], "ca_file": "ca.pem"}`, "runs/ca.pem": "meant", "home/ca.pem": "other",
	})
	must(t, os.Symlink("../runs/logs", dir+"/home/latest"))
	config, err := client.LoadConfig(dir + "/home/latest/../config.json")
	must(t, err)
	if trusted, err := os.ReadFile(config.CAFile); string(trusted) != "meant" {
		t.Errorf("it trusts %q (%v)", trusted, err)
	}
}
