package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
)

func TestSyncDeletesNothingForAnEmptySource(t *testing.T) {
	s := newShell(t)
	local := folderOf(t, map[string]string{"a": "1"})
	t.Run("down", func(t *testing.T) {
		s.t = t
		s.want(2, "sync", "--delete", "varve://tiles", local)
		if got := contents(t, local); len(got) != 1 {
			t.Errorf("the folder holds %q", got)
		}
	})
	t.Run("up", func(t *testing.T) {
		s.t = t
		s.put("data/a", "1")
		s.want(2, "sync", "--delete", t.TempDir(), "varve://tiles/data/")
		s.holds("varve://tiles", "data/a=1")
	})
}

func TestVerifyReadsBothAFileAndTheFolderOfItsName(t *testing.T) {
	s := newShell(t)
	s.put("a", "file")
	s.put("a/b", "in the folder")
	s.put("ab", "neither")
	if got := result[tally](s, "verify", "varve://tiles/a"); got.Files != 2 || got.Bytes != 17 {
		t.Errorf("a gave %v", got)
	}
	if got := result[tally](s, "verify", "varve://tiles/a/"); got.Files != 1 || got.Bytes != 13 {
		t.Errorf("a/ gave %v", got)
	}
}

func TestNoNameOrMessageDrivesTheTerminal(t *testing.T) {
	s := newShell(t)
	const escapes = "\x1b]0;title\x07\r\u009b"
	put := client.Put(escapes+strings.Repeat("x", 260), client.Bytes(nil))
	_, err := s.client.Publish(t.Context(), "tiles", []client.Change{put}, client.PublishOptions{Message: escapes, Author: escapes})
	must(t, err)
	_, err = s.client.Begin(t.Context(), "tiles", client.BeginOptions{Author: escapes, Branch: "b"})
	must(t, err)
	for _, args := range [][]string{
		{"get", "-r", "varve://tiles", t.TempDir()}, {"put", "/no/such/\x9b" + escapes, "varve://tiles/a"},
		{"log", "varve://tiles"}, {"branch", "ls", "tiles"},
	} {
		var output strings.Builder
		s.start(t.Context(), nil, &output, &output, args...)()
		if text := output.String(); strings.ContainsAny(text, "\x1b\x07\r\u009b\ufffd") || !strings.Contains(text, "title") {
			t.Errorf("%s printed %q", args[0], text)
		}
	}
}

func TestAWriteOfAThousandFilesEntersATransactionWholeOrNotAtAll(t *testing.T) {
	s := newShell(t)
	files := map[string]string{}
	for i := range 1000 {
		files[fmt.Sprintf("%04d", i)] = ""
	}
	dir := folderOf(t, files)
	txn, err := s.client.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "b"})
	must(t, err)
	s.want(0, "put", dir+"/0999", txn.Address("").String())
	for noteBytes, want := range map[int]int{5500: 3, 8000: 2} {
		note := "note=" + strings.Repeat("x", noteBytes)
		status := s.start(t.Context(), nil, io.Discard, io.Discard, "put", "-r", dir, txn.Address("").String(), "--if-absent", "--meta", note)()
		if staged := len(result[[]client.File](s, "ls", txn.Address("").String())) - 1; status != want || staged != 0 {
			t.Errorf("with notes of %d bytes it gave exit %d, and staged %d files", noteBytes, status, staged)
		}
	}
}

func TestTheDocumentedScriptPassesNoEmptyFolderWhenItsManifestIsAPipe(t *testing.T) {
	s := newShell(t)
	s.put("a", "1")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	manifest := filepath.Join(t.TempDir(), "manifest")
	cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "paper", "--manifest", manifest)
	text, err := os.ReadFile(manifest)
	must(t, err)
	command := exec.Command("sh", "-c", documentedScript(t), "check.sh", cited.Digest, "/dev/stdin", t.TempDir())
	command.Stdin = strings.NewReader(string(text))
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "FAILED") {
		t.Errorf("it said %q", output)
	}
}
