package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAnErrorThatWaitingCannotCureSaysWhatWill(t *testing.T) {
	s, dir := newShell(t, "--max-staged", "4MiB"), folderOf(t, map[string]string{"big": blocksOf(strings.Repeat("a", 100)), "token": string(trust.NewToken())})
	check := func(status int, remedy string, args ...string) {
		t.Helper()
		// It would never end, were it to wait.
		got, output := run(t, append(args, "--json", "--retry-for", "24h")...)
		if e := errorIn(t, output); got != status || !strings.Contains(e.Message, remedy) || e.RetryAfterMs != 0 || strings.Contains(e.Advice, "ry again") {
			t.Errorf("%q gave exit %d and %+v", args, got, e)
		}
	}
	check(5, "--max-staged", "txn", "begin", "tiles", "--size", "5MiB", "--config", s.config)
	check(5, "--max-staged", "put", "--send-all", dir+"/big", "varve://tiles/", "--config", s.config)

	stranger, err := trust.NewAuthority(trust.NewToken())
	must(t, err)
	must(t, os.WriteFile(dir+"/ca.pem", stranger.PEM(), 0o600))
	config, alias := filepath.Join(dir, "config.json"), strings.Replace(s.endpoint, "127.0.0.1", "localhost", 1)
	must(t, os.WriteFile(config, []byte(`{"endpoints": ["`+s.endpoint+`", "`+alias+`"], "ca_file": "ca.pem"}`), 0o600))
	for _, args := range [][]string{{"ls", "varve://tiles"}, {"cat", "varve://tiles/a"}, {"put", dir + "/big", "varve://tiles/"}, {"ns", "create", "other"}, {"status"}} {
		check(2, "ca_file", append(args, "--config", config)...)
	}
	plain := serve(t, func(http.ResponseWriter, *http.Request) {})
	check(2, "http://", "ls", "varve://tiles", "--config", s.config, "--endpoint", strings.Replace(plain, "http:", "https:", 1))
	check(2, "token", "init", s.endpoint, "--token-file", dir+"/token")
	check(2, "--token-file", "config", dir+"/new.json", "--endpoint", s.endpoint, "--token-file", dir+"/token")

	t.Log("A gateway that is only down may yet answer.")
	status, output := run(t, "ls", "varve://tiles", "--json", "--retry-for", "200ms", "--config", config,
		"--endpoint", s.endpoint, "--endpoint", fmt.Sprint("https://127.0.0.1:", harness.Ports(t, 1)))
	if status != 5 || !strings.Contains(output, "ca_file") {
		t.Errorf("it gave exit %d and %s", status, output)
	}
}
