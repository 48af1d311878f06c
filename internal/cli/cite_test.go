package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/cite"
)

func documentedScript(t *testing.T) string {
	document, err := os.ReadFile("../../docs/citing.md")
	must(t, err)
	_, script, _ := strings.Cut(string(document), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	return script
}

// documentedCheck runs the very script of docs/citing.md, with nothing on its path but four of coreutils.
func documentedCheck(t *testing.T) func(args ...string) (string, error) {
	script, tools := documentedScript(t), t.TempDir()
	for _, name := range []string{"sha256sum", "readlink", "head", "tail", "wc"} {
		path, err := exec.LookPath(name)
		must(t, err)
		must(t, os.Symlink(path, filepath.Join(tools, name)))
	}
	return func(args ...string) (string, error) {
		command := exec.Command("sh", append([]string{"-c", script, "check.sh"}, args...)...)
		command.Env = []string{"PATH=" + tools}
		output, err := command.CombinedOutput()
		return string(output), err
	}
}

// wantOffline runs `varve verify` with a config that does not exist.
func wantOffline(t *testing.T, exit int, args ...string) {
	t.Helper()
	var output strings.Builder
	if got := Run(t.Context(), append([]string{"verify", "--config", "/no/such/file"}, args...), nil, &output, &output); got != exit {
		t.Errorf("verify %q exited %d, not %d: %s", args, got, exit, &output)
	}
}

func TestTheDocumentedScriptAcceptsADownloadAndNothingElse(t *testing.T) {
	s, check := newShell(t), documentedCheck(t)
	files := map[string]string{"big": blocksOf("abc") + "tail", "whole": blocksOf("de"), "empty": "", "~last": "z"}
	for _, name := range []string{
		" spaces  in it ", "line\nfeed\n", "tab\t7", `back\slash\0040\c`, "é/中", "-n", "*", "[a]", "%s", "$(x) `y` '\"", ".hidden/..dots", "a-b", "a/b",
	} {
		files[name] = "content of " + name
	}
	s.want(0, "put", "-r", folderOf(t, files), "varve://tiles/")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	s.put("later", "not cited")
	manifest := filepath.Join(t.TempDir(), "manifest")
	cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "paper", "--manifest", manifest)
	download := t.TempDir()
	s.want(0, "get", "-r", cited.Address, download)
	if output, err := check(cited.Digest, manifest, download); err != nil || cited.Files != len(files) || !strings.Contains(output, "OK: 17 files") {
		t.Fatalf("%+v was refused: %s", cited, output)
	}
	if output, err := check(strings.Repeat("0", 64), manifest, download); err == nil {
		t.Errorf("another digest passed: %s", output)
	}

	exportedManifest := filepath.Join(t.TempDir(), "manifest")
	again := result[exported](s, "get", "-r", "--manifest", exportedManifest, cited.Address, download)
	if again.Digest != cited.Digest || again.Skipped != len(files) {
		t.Errorf("an export into the same folder gave %+v", again)
	}
	s.want(2, "get", "-r", "--manifest", exportedManifest, cited.Address+"a/", t.TempDir())
	wantOffline(t, 0, "--manifest", exportedManifest, "--digest", "sha256:"+cited.Digest, download)
	wantOffline(t, 8, "--manifest", exportedManifest, "--digest", strings.Repeat("0", 64), download)

	write := func(path, content string) func(string) error {
		return func(dir string) error { return os.WriteFile(filepath.Join(dir, path), []byte(content), 0o600) }
	}
	for _, test := range []struct {
		complaint string
		tamper    func(dir string) error
	}{
		{"big differs", write("big", blocksOf("axc")+"tail")},
		{"big differs", write("big", blocksOf("abc")+"tai")},
		{"big is too long", write("big", files["big"]+"+")},
		{"whole is too long", write("whole", blocksOf("def"))},
		{"empty is too long", write("empty", "\n")},
		{"is too long", write("é/中", files["é/中"]+"+")},
		{"extra files", write("a/.extra", "")},
		{"extra files", write("..extra", "")},
		{"empty is missing", func(dir string) error { return os.Remove(filepath.Join(dir, "empty")) }},
		{"is missing", func(dir string) error { return os.Rename(dir+"/line\nfeed\n", dir+"/line\nfeed") }},
		{"extra files", func(dir string) error { return os.Symlink("nowhere", filepath.Join(dir, "link")) }},
		{"whole is a link", func(dir string) error { return moveBehindLink(t, filepath.Join(dir, "whole")) }},
		{"is a link", func(dir string) error { return moveBehindLink(t, filepath.Join(dir, "é")) }},
	} {
		dir := folderOf(t, files)
		must(t, test.tamper(dir))
		if output, err := check("sha256:"+cited.Digest, manifest, dir); err == nil || !strings.Contains(output, test.complaint) {
			t.Errorf("want %q, got %v: %s", test.complaint, err, output)
		}
		wantOffline(t, 8, "--manifest", manifest, dir)
	}
}

func TestAFileWithAFoldersNameIsDownloadedUnderAnotherAndPassesTheCheck(t *testing.T) {
	s, check := newShell(t), documentedCheck(t)
	// Names sort between a file and its folder, and a file and a folder have the first two names that it could get.
	for _, path := range []string{"a", "a.tif", "a/b", "a/b/c", "a~1", "a~1/d", "a~2/e", "a~30", "z *", "z */y"} {
		s.put(path, path)
	}
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	manifest, download := filepath.Join(t.TempDir(), "manifest"), t.TempDir()
	cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "paper", "--manifest", manifest)
	if said := s.want(0, "get", "-r", cited.Address, download); !strings.Contains(said, `"a" is also a folder, so it was saved as "a~3"`) {
		t.Errorf("get said %q", said)
	}
	const want = "a/b/c=a/b/c a/b~1=a/b a.tif=a.tif a~1/d=a~1/d a~1~1=a~1 a~2/e=a~2/e a~3=a a~30=a~30 z */y=z */y z *~1=z *"
	s.holds(cited.Address, want)
	if said := s.want(0, "get", "-r", "--json", cited.Address+"a/", t.TempDir()); !strings.Contains(said, `"b~1"`) {
		t.Errorf("get said %s", said)
	}
	if output, err := check(cited.Digest, manifest, download); err != nil {
		t.Fatalf("the download was refused: %s", output)
	}
	wantOffline(t, 0, "--manifest", manifest, download)
	must(t, os.WriteFile(filepath.Join(download, "a~3"), []byte("x"), 0o600))
	if output, err := check(cited.Digest, manifest, download); err == nil || !strings.Contains(output, "a differs") {
		t.Errorf("a wrong file under the other name gave %v: %s", err, output)
	}
}

func TestTheManifestsFormatNeverChanges(t *testing.T) {
	s := newShell(t)
	s.want(0, "put", "-r", folderOf(t, map[string]string{"a b/é": "abc", `a\`: ""}), "varve://tiles/")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	manifest := filepath.Join(t.TempDir(), "manifest")
	cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "paper", "--manifest", manifest)
	const want = `ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad 0 3 a\0040b/\0303\0251
e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855 0 0 a\0134
`
	if got, err := os.ReadFile(manifest); err != nil || string(got) != want {
		t.Errorf("the manifest is %q, %v", got, err)
	}
	for _, form := range []string{"--bibtex=false", "--bibtex"} {
		if output := s.want(0, "snapshot", "cite", "tiles", "paper", form); !strings.Contains(output, cited.Digest) || !strings.Contains(output, "varve://tiles@paper/") {
			t.Errorf("with %s, the citation is %s", form, output)
		}
	}
	s.want(4, "snapshot", "cite", "tiles", "other")
}

func moveBehindLink(t *testing.T, name string) error {
	moved := filepath.Join(t.TempDir(), "moved")
	must(t, os.Rename(name, moved))
	return os.Symlink(moved, name)
}

func TestASnapshotWithLinksPassesTheCheck(t *testing.T) {
	s, check := newShell(t), documentedCheck(t)
	dir, manifest, download := folderOf(t, map[string]string{"a/b": "b"}), filepath.Join(t.TempDir(), "manifest"), t.TempDir()
	must(t, os.Symlink("a", filepath.Join(dir, "latest")))
	must(t, os.Symlink("nowhere", filepath.Join(dir, "a", "c")))
	s.want(0, "put", "-r", dir, "varve://tiles")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	cited := result[cite.Citation](s, "snapshot", "cite", "tiles", "paper", "--manifest", manifest)
	s.want(0, "get", "-r", cited.Address, download)
	if output, err := check(cited.Digest, manifest, download); err == nil || !strings.Contains(output, "is a link") {
		t.Errorf("links passed unasked: %s", output)
	}
	if output, err := check(cited.Digest, manifest, download, "--links"); err != nil || !strings.Contains(output, "OK: 3 files") {
		t.Errorf("%v: %s", err, output)
	}
	must(t, moveBehindLink(t, filepath.Join(download, "a", "b")))
	if output, err := check(cited.Digest, manifest, download, "--links"); err == nil || !strings.Contains(output, "differs") {
		t.Errorf("a link to the right bytes passed: %s", output)
	}
}
