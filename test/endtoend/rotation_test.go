package endtoend

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// drillOf returns the commands of a section of the page on security. Each file that they name lies in dir.
func drillOf(t *testing.T, heading, dir string) (commands [][]string) {
	page, err := os.ReadFile("../../docs/security.md")
	must(t, err)
	_, section, _ := strings.Cut(string(page), "### "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	for _, line := range regexp.MustCompile(`(?m)^ *varve (.*)$`).FindAllStringSubmatch(section, -1) {
		args := strings.Fields(strings.ReplaceAll(line[1], "'", ""))
		for i := 1; i < len(args); i++ {
			if args[i-1] == "--token-file" || strings.HasSuffix(args[i-1], "config") {
				args[i] = filepath.Join(dir, args[i])
			}
		}
		commands = append(commands, args)
	}
	return commands
}

func clientOf(t *testing.T, file string) *client.Client {
	config, err := client.LoadConfig(file)
	must(t, err)
	c, err := client.New(config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// keepCommitting fails the test at the first commit that fails.
func keepCommitting(t *testing.T, c *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var working sync.WaitGroup
	commit := func(i int) {
		path := fmt.Sprintf("load/%p/%d", c, i)
		if _, err := c.Publish(t.Context(), "tiles", []client.Change{putText(path, path)}, client.PublishOptions{}); err != nil {
			t.Errorf("a commit failed while the token changed: %v", err)
			cancel()
		}
	}
	working.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			commit(i)
		}
	})
	return func() {
		cancel()
		working.Wait()
		commit(-1)
	}
}

func TestTheTokenChangesAsTheManualSaysWhileCommitsGoOn(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{Nodes: 4}), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	copyFile := func(from, to string) {
		text, err := os.ReadFile(from)
		must(t, err)
		must(t, os.WriteFile(to, text, 0o600))
	}
	nodesFile, drill := filepath.Join(c.Dir(), "token"), drillOf(t, "Changing the token", dir)
	if len(drill) != 4 {
		t.Fatalf("the manual has the commands %q", drill)
	}
	c.Varve("ns", "create", "tiles").OK(t)
	c.Varve("key", "create", "lab-7", "--write", "tiles", "--write-config", in("lab-7.json")).OK(t)
	stop := keepCommitting(t, clientOf(t, in("lab-7.json")))

	c.Varve("token", in("other")).OK(t)
	c.Varve("token", "rotate", "--token-file", in("other")).Fails(t, client.Invalid)
	copyFile(nodesFile, in("token"))
	if pending := c.Varve(drill[0]...).Fails(t, client.Unknown); !strings.Contains(pending, "n1, n2, n3, n4") {
		t.Errorf("before the file is copied: %s", pending)
	}
	copyFile(in("token"), nodesFile)
	c.Varve(drill[0]...).OK(t)
	c.Varve("token", "rotate", "--finish", "--token-file", in("token")).Fails(t, client.Conflict)
	c.Varve(drill[1]...).OK(t)
	c.Varve(drill[2]...).OK(t)
	stopNew := keepCommitting(t, clientOf(t, in("lab-7-new.json")))
	stop()

	c.Varve(drill[3]...).Fails(t, client.Unknown)
	copyFile(in("token"), nodesFile)
	c.Varve(drill[3]...).OK(t)
	stopNew()

	// With the right authority, the old secret is still refused. The token gives the new one again.
	copyFile(in("lab-7-new.ca.pem"), in("lab-7.ca.pem"))
	c.Varve("ls", "varve://tiles", "--config", in("lab-7.json")).Fails(t, client.Denied)
	c.Varve("config", "--token-file", in("token"), "--endpoint", c.Endpoints()[0], in("again.json")).OK(t)
	c.Varve("audit", "tiles", "--config", in("again.json")).OK(t)
}

func TestAnOldSecretLastsForItsOverlapOnEveryDoor(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	works := func(key client.Config) error {
		for _, line := range []string{"GET /v1/files/tiles/open/a", "GET /tiles/open/a"} {
			if status, reply := s.send(key, line, ""); status != http.StatusOK {
				return fmt.Errorf("%s gives %d %s", line, status, reply)
			}
		}
		return nil
	}
	refused := func(key client.Config) error {
		native, _ := s.send(key, "GET /v1/files/tiles/open/a", "")
		byS3, _ := s.send(key, "GET /tiles/open/a", "")
		return unless(native == http.StatusForbidden && byS3 == http.StatusForbidden, "an old secret gives %d and %d", native, byS3)
	}
	rotate := func(overlap time.Duration) client.Config {
		key, err := s.admin.RotateKey(t.Context(), string(wholeReads), overlap)
		must(t, err)
		return client.Config{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
	}
	first := s.keys[wholeReads]
	must(t, works(first))
	second := rotate(time.Hour)
	must(t, works(first))
	must(t, works(second))
	third := rotate(time.Second)
	must(t, refused(first))
	harness.Eventually(t, "the overlap ends", func() error { return refused(second) })
	must(t, works(third))
	must(t, works(rotate(0)))
	must(t, refused(third))
}

func TestAShareEndsWithItsMakersRightAndAPublicationDoesNot(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	var share client.Key
	s.as(s.keys[wholeOwner], "share", "varve://tiles@paper", "--for", "1h").JSON(t, &share)
	s.as(s.keys[wholeOwner], "snapshot", "publish", "tiles", "hidden-draft").OK(t)
	for args, code := range map[string]string{
		"share varve://tiles --for 1h": client.Invalid, "share varve://tiles@v2 --for 1h": client.Invalid, "share varve://tiles@paper": client.Invalid,
		"share varve://tiles@embargo --for 1h": client.NotFound, "share varve://tiles@paper/none/ --for 1h": client.NotFound, "share rm tiles reader": client.NotFound,
		"share varve://hidden@paper --for 1h": client.Denied, "snapshot publish tiles embargo": client.NotFound, "snapshot unpublish tiles paper": client.NotFound,
		"snapshot publish tiles paper --doi 123": client.Invalid, "snapshot publish tiles paper --license a/b": client.Invalid,
		"snapshot rm tiles hidden-draft --yes": client.Conflict,
	} {
		s.as(s.keys[wholeOwner], strings.Fields(args)...).Fails(t, code)
	}
	s.Varve("key", "set", share.Name, "--read", "tiles").Fails(t, client.Invalid)
	s.as(s.keys[outsider], "share", "rm", "hidden", share.Name).Fails(t, client.NotFound)
	brief := newKey(t, s.admin, "brief", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.AdminRight}, Life: time.Hour})
	s.as(brief, "share", "varve://tiles@paper", "--for", "2h").Fails(t, client.Invalid)

	reviewer := client.Config{AccessKey: share.AccessKey, SecretKey: share.SecretKey}
	s.as(reviewer, "cat", "varve://tiles@paper/a").OK(t)
	s.Varve("key", "set", string(wholeOwner), "--write", "tiles").OK(t)
	s.Varve("key", "set", string(wholeOwner), "--admin-of", "tiles").OK(t)
	s.as(reviewer, "cat", "varve://tiles@paper/a").Fails(t, client.Denied)
	if status, reply := s.send(client.Config{}, "GET /_pub/tiles/hidden-draft/files/open/c", ""); reply != "later" {
		t.Errorf("the publication gives %d %s", status, reply)
	}

	for _, args := range drillOf(t, "Limited and expiring access keys", t.TempDir()) {
		for i := range args {
			args[i] = strings.Replace(args[i], "models@paper-2027", "tiles@paper", 1)
		}
		s.Varve(args...).OK(t)
	}
}
