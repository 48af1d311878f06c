package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/test/harness"
)

// asEditorsSave gives a file each form in turn.
func asEditorsSave(t *testing.T, file string, try func(form string)) {
	read, err := os.ReadFile(file)
	must(t, err)
	clean := string(read)
	windows := strings.ReplaceAll(clean, "\n", "\r\n")
	wide := func(order unicode.Endianness) string {
		text, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(windows)
		must(t, err)
		return text
	}
	for form, text := range map[string]string{
		"marked": "\ufeff" + clean, "CRLF": windows, "marked CRLF": "\ufeff" + windows, "CR": strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16LE": wide(unicode.LittleEndian), "UTF-16BE": wide(unicode.BigEndian), "unended": strings.TrimSuffix(clean, "\n"), "padded": strings.ReplaceAll(clean, "\n", " \n") + " \r\n\n",
	} {
		must(t, os.WriteFile(file, []byte(text), 0o600))
		try(form)
	}
}

func TestATextFileMeansTheSameHoweverItWasSaved(t *testing.T) {
	s, dir := newShell(t), t.TempDir()
	token := filepath.Join(dir, "token")
	must(t, os.WriteFile(token, []byte(harness.Token+"\n"), 0o600))
	configure := func() {
		// It writes no file that would not stay the same.
		if status, _ := run(t, "config", dir+"/config.json", "--token-file", token, "--endpoint", s.endpoint); status != 0 {
			t.Errorf("config gave exit %d", status)
		}
	}
	configure()
	asEditorsSave(t, token, func(string) { configure() })

	s.config = dir + "/config.json"
	for _, file := range []string{s.config, dir + "/config.ca.pem"} {
		asEditorsSave(t, file, func(string) { s.want(0, "key", "ls") })
	}

	must(t, os.WriteFile(dir+"/node.yaml", []byte("zone: a\nname: b\n"), 0o600))
	asEditorsSave(t, dir+"/node.yaml", func(form string) {
		if settings, err := readSettings(new(app).serveCommand().Flags(), dir+"/node.yaml"); err != nil || settings["zone"] != "a" || settings["name"] != "b" {
			t.Errorf("%s settings are %q, %v", form, settings, err)
		}
	})

	s.put("a", blocksOf("ab"))
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	manifest := dir + "/manifest"
	digest := result[exported](s, "get", "-r", "varve://tiles@paper", dir+"/copy", "--manifest", manifest).Digest
	clean, err := os.ReadFile(manifest)
	must(t, err)
	asEditorsSave(t, manifest, func(string) { wantOffline(t, 0, "--manifest", manifest, "--digest", digest, dir+"/copy") })

	t.Log("A line that is not as Varve writes it is the manifest's fault, and not the data's.")
	for _, text := range []string{"", "x" + string(clean), string(clean[1:]), strings.ToUpper(string(clean)), strings.Replace(string(clean), " 65536 ", " -65536 ", 1)} {
		must(t, os.WriteFile(manifest, []byte(text), 0o600))
		wantOffline(t, 2, "--manifest", manifest, dir+"/copy")
	}
}

func TestAClusterThatRunsWithAMarkInItsTokenKeepsIt(t *testing.T) {
	t.Parallel()
	const marked = "\ufeff" + harness.Token
	former, err := trust.NewAuthority(marked)
	must(t, err)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	address, token := cluster.Nodes()[0].Address(), filepath.Join(cluster.Dir(), "token")
	cluster.StopDev()
	// This is how a build that took the mark for a part of the token has left the directories.
	must(t, os.WriteFile(token, []byte(marked+"\r\n"), 0o600))
	for _, dir := range []string{cluster.Dir(), cluster.Nodes()[0].Dir} {
		must(t, os.WriteFile(filepath.Join(dir, trust.AuthorityFile), former.PEM(), 0o600))
	}

	t.Log("A node on a new disk starts before there is anybody to ask.")
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	joiner := []string{"serve", "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", harness.Ports(t, 1)), "--zone", "b", "--join", address, "--token-file", token}
	serving.Go(func() { Run(ctx, joiner, nil, io.Discard, io.Discard) })
	cluster.StartDev()

	written := filepath.Join(t.TempDir(), "config.json")
	if status, _ := run(t, "config", written, "--token-file", token, "--endpoint", address); status != 0 {
		t.Fatalf("config gave exit %d", status)
	}
	for _, file := range []string{written, cluster.ConfigFile()} {
		config, err := client.LoadConfig(file)
		if must(t, err); config.SecretKey != former.Secret(config.AccessKey) {
			t.Errorf("%s has the secret of another token", file)
		}
		c, err := client.New(config)
		must(t, err)
		t.Cleanup(c.Close)
		harness.Eventually(t, "the new node to join", func() error {
			if nodes, err := c.ListNodes(t.Context()); err != nil || len(nodes) != 2 {
				return errors.Join(err, fmt.Errorf("there are %d nodes", len(nodes)))
			}
			return nil
		})
	}
}
