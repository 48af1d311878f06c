package cli

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func wantContents(t *testing.T, dir, want string) {
	t.Helper()
	if got := strings.Join(contents(t, dir), " "); got != want {
		t.Errorf("the folder holds %.200q, want %.200q", got, want)
	}
}

func TestAResumedDownloadIsOfTheFileThatIsThereNow(t *testing.T) {
	s := newShell(t)
	for _, now := range []string{"", "a", blocksOf("a"), blocksOf("abc") + "c", blocksOf("xbcde"), blocksOf("ab\x00\x00")} {
		// The first try has died just before its rename, so the partial file is whole, and has its mode.
		dir := folderOf(t, map[string]string{partialName("a"): blocksOf("abcd")})
		must(t, os.Chmod(filepath.Join(dir, partialName("a")), 0o700))
		s.put("a", now)
		s.want(0, "get", "-r", "varve://tiles/", dir)
		wantContents(t, dir, "a="+now)
		if info, err := os.Stat(filepath.Join(dir, "a")); err != nil || info.Mode()&0o111 != 0 {
			t.Errorf("the file is %v, %v", info, err)
		}
	}
}

// Once a partial file has been deleted, another download begins under the same name.
func TestADownloadDoesNotRenameAnothersPartialFile(t *testing.T) {
	s := newShell(t)
	s.put("a", "whole")
	dir := t.TempDir()
	s.before("files", 1, func() error {
		partial := filepath.Join(dir, partialName("a"))
		if err := os.Remove(partial); err != nil {
			return err
		}
		return os.WriteFile(partial, []byte("wh"), 0o600)
	}).want(2, "get", "varve://tiles/a", dir)
	wantContents(t, dir, partialName("a")+"=wh")
	s.want(0, "get", "varve://tiles/a", dir)
	wantContents(t, dir, "a=whole")
}

// Other tools do upload a partial file.
func TestAFileThatIsNamedLikeAPartialOneIsDownloadedToo(t *testing.T) {
	s := newShell(t)
	files := map[string]string{}
	for _, name := range []string{"-a", "a", partialName("-a"), partialName("a"), partialName(partialName("a"))} {
		files[name] = "of " + name
		s.put(name, files[name])
	}
	for _, command := range []string{"get -r", "sync"} {
		dir := t.TempDir()
		for range 2 {
			s.want(0, append(strings.Fields(command), "varve://tiles/", dir)...)
			wantContents(t, dir, strings.Join(contents(t, folderOf(t, files)), " "))
			for _, name := range []string{"-a", "a", partialName("a")} {
				_ = os.Remove(filepath.Join(dir, name))
			}
		}
	}
}

// After `cp -al`, the partial file of one folder is the finished file of the other.
func TestADownloadDoesNotGoOnInAFileThatHasAnotherName(t *testing.T) {
	s := newShell(t)
	s.put("a", "old")
	first, second := folderOf(t, map[string]string{partialName("a"): "o"}), t.TempDir()
	must(t, os.Link(filepath.Join(first, partialName("a")), filepath.Join(second, partialName("a"))))
	s.want(0, "get", "varve://tiles/a", first)
	s.put("a", "new")
	s.want(0, "get", "varve://tiles/a", second)
	for dir, want := range map[string]string{first: "old", second: "new"} {
		if got, err := os.ReadFile(filepath.Join(dir, "a")); string(got) != want {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}

func TestWhatATryHasLeftDoesNotKeepAFolderFromBecomingAFile(t *testing.T) {
	s := newShell(t)
	s.put("d", "file")
	dir := folderOf(t, map[string]string{partialName("d/deep/a"): "half", partialName("d-kept/a"): "half"})
	must(t, os.Mkdir(filepath.Join(dir, "d/empty"), 0o700))
	s.want(0, "sync", "--delete", "varve://tiles/", dir)
	wantContents(t, dir, "d=file "+partialName("d-kept/a")+"=half")
}

// whenAsked runs something each time that it is asked whether it has ended.
type whenAsked struct {
	context.Context
	happen func()
}

func (w whenAsked) Err() error {
	w.happen()
	return w.Context.Err()
}

// Or the other's file would be given this one's mode and time.
func TestAFileThatAnotherDownloadReplacesWhileItIsHashedIsNotThere(t *testing.T) {
	s := newShell(t)
	s.put("a", "old")
	stat, err := s.client.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "a"})
	must(t, err)
	root, err := os.OpenRoot(folderOf(t, map[string]string{"a": "old", "next": "new"}))
	must(t, err)
	defer root.Close()
	ctx := whenAsked{t.Context(), sync.OnceFunc(func() { must(t, root.Rename("next", "a")) })}
	if _, there := (fetcher{root: root}).compare(ctx, stat.File, attributes{kind: kindPlain}, "a"); there {
		t.Error("it is taken to be there")
	}
	wantContents(t, root.Name(), "a=new")
}

func TestARetentionThatIsTooLongForADurationCanBeChanged(t *testing.T) {
	s := newShell(t)
	// As nanoseconds, 1,000 years wrap round to less than nothing, and 600 to about 15 years.
	for _, years := range []uint64{1000, 600} {
		body := fmt.Sprintf(`{"name": "tiles", "settings": {"keep_versions": 1, "keep_for_ms": %d}}`, years*365*24*3600*1000)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.endpoint+"/v1/UpdateNamespace", strings.NewReader(body))
		must(t, err)
		reply, err := harness.HTTP().Do(request)
		must(t, err)
		if must(t, reply.Body.Close()); reply.StatusCode != http.StatusOK {
			t.Fatal(reply.Status)
		}
		s.want(0, "ns", "set", "tiles", "--keep-versions", "5")
		s.want(2, "ns", "set", "tiles", "--keep-for", "175200h")
	}
}
