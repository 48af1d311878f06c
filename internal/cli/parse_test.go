package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func checkParser[T comparable](t *testing.T, parse func(string) (T, error), good map[string]T, bad ...string) {
	t.Helper()
	for text, want := range good {
		if got, err := parse(text); err != nil || got != want {
			t.Errorf("%q gave %v, %v; want %v", text, got, err, want)
		}
	}
	for _, text := range bad {
		if got, err := parse(text); err == nil {
			t.Errorf("%q was taken for %v", text, got)
		}
	}
}

func TestFlagValuesAreReadExactlyOrRefused(t *testing.T) {
	checkParser(t, parseSize, map[string]int64{"0": 0, "4096": 4096, "32KiB": 32 << 10, "2 GiB": 2 << 30}, "", "MiB", "-1", "1MB", "1.5GiB", "9000000TiB")
	checkParser(t, positive[uint32](parseSize), map[string]uint32{"64MiB": 64 << 20}, "0", "4GiB", "4097MiB")
	checkParser(t, parseDuration, map[string]time.Duration{"0": 0, "90m": 90 * time.Minute, "30d": 720 * time.Hour}, "", "d", "-1s", "7")
	checkParser(t, parseStripe, map[string]client.Stripe{"6+3": {Data: 6, Parity: 3}}, "6", "0+3", "6+", "6+3+1")
	checkParser(t, parseRange, map[string]client.ReadOptions{"0-0": {Length: 1}, "10-19": {Offset: 10, Length: 10}, "5-": {Offset: 5}, "-7": {Offset: -7}},
		"", "-", "5", "9-8", "-0", "a-b", "1-2-3")
	checkParser(t, parseNamespace, map[string]string{"tiles": "tiles", "varve://tiles/": "tiles"}, "tiles/a", "tiles@v1", "T")
}

// run returns a command's exit status and standard output.
func run(t *testing.T, args ...string) (int, string) {
	var stdout, stderr bytes.Buffer
	status := Run(t.Context(), args, strings.NewReader("input"), &stdout, &stderr)
	t.Logf("%q: exit %d\n%s%s", args, status, &stdout, &stderr)
	return status, stdout.String()
}

func errorIn(t *testing.T, output string) errorJSON {
	t.Helper()
	var printed struct{ Error errorJSON }
	if err := json.Unmarshal([]byte(output), &printed); err != nil {
		t.Fatalf("%q is not JSON: %v", output, err)
	}
	return printed.Error
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBadUsageExitsWith2BeforeAnyRequest(t *testing.T) {
	endpoint := untouchable(t)
	for _, line := range []string{
		"nonsense", "ns", "ns nonsense", "ls", "ls --nonsense varve://tiles", "ls tiles", "serve", "dev extra",
		"put - varve://tiles@v1/a", "put - varve://tiles/folder/", "put - varve://tiles/a/../b", "put . varve://tiles/a",
		"put --if-absent --if-version 3 - varve://tiles/a", "put --meta band - varve://tiles/a", "put missing varve://tiles/a",
		"rm varve://tiles/folder/", "mv varve://tiles/a varve://other/a", "mv varve://tiles@v1/a varve://tiles/b",
		"cat --range 9-8 varve://tiles/a", "get -r varve://tiles/../ out", "ns set tiles", "ns create tiles --copies 0",
		"snapshot create varve://tiles v7", "status --timeout -1s",
		"txn", "txn commit varve://tiles", "txn abort varve://tiles@v3", "txn begin tiles --ttl soon", "rm -m why varve://tiles@txn-a/a",
		"mv varve://tiles@txn-a/a varve://tiles/b", "sync . varve://tiles@v1/", "sync parse.go varve://tiles/", "log -n -1 varve://tiles",
		"diff varve://tiles@v1 varve://other@v2", "diff varve://tiles@v1/a varve://tiles@v2/b", "rollback varve://tiles",
		"rollback varve://tiles@txn-a", "snapshot cite tiles paper --bibtex", "audit tiles@v1",
	} {
		status, output := run(t, append(strings.Fields(line), "--json", "--endpoint", endpoint)...)
		if status != 2 || errorIn(t, output).Code != "invalid" {
			t.Errorf("%q exited with %d", line, status)
		}
	}
}

func TestPutRefusesAWholeFolderForOneThingThatItCannotStore(t *testing.T) {
	for name, create := range map[string]func(path string) error{
		"link-to-folder":  func(path string) error { return os.Symlink("..", path) },
		"link-to-nothing": func(path string) error { return os.Symlink("missing", path) },
		"pipe":            func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"not-utf8":        func(path string) error { return os.WriteFile(path+"\xff", nil, 0o600) },
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "good"), nil, 0o600))
		must(t, create(filepath.Join(dir, name)))
		modes := []string{"--follow-links=true", "--follow-links=false"}
		if _, err := os.Readlink(filepath.Join(dir, name)); err == nil {
			modes = modes[:1] // Links that are not followed have a test of their own.
		}
		for _, mode := range modes {
			status, output := run(t, "put", "-r", mode, dir, "varve://tiles/", "--json", "--endpoint", untouchable(t))
			if status != 2 || !strings.Contains(errorIn(t, output).Message, name) {
				t.Errorf("a %s gave exit %d with %s", name, status, mode)
			}
		}
	}
}

func TestTheConfigIsFoundInOrderOfPrecedence(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	for _, name := range []string{"XDG_CONFIG_HOME", "XDG_DATA_HOME", "VARVE_CONFIG"} {
		t.Setenv(name, "")
	}
	a := &app{}
	if _, err := a.clientConfig(); err == nil {
		t.Fatal("a config was found where there is none")
	}
	wins := func(file string) {
		t.Helper()
		must(t, os.MkdirAll(filepath.Dir(file), 0o700))
		must(t, os.WriteFile(file, []byte(`{"endpoints": ["`+file+`"], "nodes": []}`), 0o600))
		if config, err := a.clientConfig(); err != nil || config.Endpoints[0] != file {
			t.Fatalf("found %v, %v; want %s", config.Endpoints, err, file)
		}
	}
	wins(filepath.Join(defaultDevDir(), "cluster.json"))
	configDir, err := os.UserConfigDir()
	must(t, err)
	wins(filepath.Join(configDir, "varve", "config.json"))
	t.Setenv("VARVE_CONFIG", filepath.Join(home, "from-environment"))
	wins(os.Getenv("VARVE_CONFIG"))
	a.configFile = filepath.Join(home, "from-flag")
	wins(a.configFile)
}
