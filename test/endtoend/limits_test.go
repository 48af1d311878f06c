package endtoend

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// kind is a kind of access key, and its name.
type kind string

const (
	keyless        kind = "keyless"
	expired        kind = "expired"
	outsider       kind = "outsider"
	snapshot       kind = "snapshot"
	snapshotFolder kind = "snapshot-folder"
	folderReads    kind = "folder-reader"
	folderWrites   kind = "folder-writer"
	patternReads   kind = "pattern-reader"
	patternOwner   kind = "pattern-owner"
	wholeReads     kind = "reader"
	wholeWrites    kind = "writer"
	wholeOwner     kind = "owner"
)

var (
	owners        = kinds(wholeOwner, patternOwner)
	wholeWriters  = with(owners, wholeWrites)
	wholeReaders  = with(wholeWriters, wholeReads, patternReads)
	folderWriters = with(wholeWriters, folderWrites)
	folderReaders = with(wholeReaders, folderReads, folderWrites)
	partReaders   = with(folderReaders, snapshot, snapshotFolder)
)

func kinds(some ...kind) []kind             { return some }
func with(some []kind, more ...kind) []kind { return slices.Concat(some, more) }
func without(some []kind, less ...kind) []kind {
	return slices.DeleteFunc(slices.Clone(some), func(k kind) bool { return slices.Contains(less, k) })
}

// limitsScene has the namespace "tiles", in which all that some limited key must not see says "hidden".
type limitsScene struct {
	*harness.Cluster
	t           *testing.T
	admin       *client.Client
	keys        map[kind]client.Config
	transaction string
	transport   *http.Transport
}

func putText(path, content string) client.Change {
	return client.Put(path, client.Bytes([]byte(content)))
}

func newLimitsScene(t *testing.T) *limitsScene {
	s := &limitsScene{Cluster: harness.Start(t, harness.Options{Nodes: 3}), t: t, keys: map[kind]client.Config{keyless: {}}, transport: harness.Keyless()}
	s.transport.MaxIdleConnsPerHost = 64
	t.Cleanup(s.transport.CloseIdleConnections)
	s.admin = s.Client(s.Names()[0])
	for _, name := range []string{"tiles", "hidden"} {
		scene.Create(t, s.admin, name, client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 3}})
	}
	s.keys[expired] = newKey(t, s.admin, string(expired), client.KeyOptions{Rights: map[string]client.Right{"tiles": client.AdminRight}, Life: time.Second})
	s.fill()
	if status, reply := s.send(s.Config(), "POST /tiles/b-hidden?uploads", ""); status != http.StatusOK {
		t.Fatalf("an upload begins with %d %s", status, reply)
	}
	for who, options := range map[kind]client.KeyOptions{
		outsider: rightIn("hidden", client.AdminRight), snapshot: rightIn("tiles@paper", client.ReadRight),
		snapshotFolder: rightIn("tiles@paper/open/", client.ReadRight), folderReads: rightIn("tiles/open/", client.ReadRight),
		folderWrites: rightIn("tiles/open/", client.WriteRight), patternReads: rightIn("til*", client.ReadRight), patternOwner: rightIn("tiles*", client.AdminRight),
		wholeReads: rightIn("tiles", client.ReadRight), wholeWrites: rightIn("tiles", client.WriteRight), wholeOwner: rightIn("tiles", client.AdminRight),
	} {
		s.keys[who] = newKey(t, s.admin, string(who), options)
	}
	harness.Eventually(t, "the key expires", func() error {
		status, reply := s.send(s.keys[expired], "GET /v1/files/tiles/open/a", "")
		return unless(status == http.StatusForbidden && strings.Contains(reply, "expired at"), "%d %s", status, reply)
	})
	return s
}

// fill makes the snapshot "paper" of version 2. Its files are all in the open, since a key opens them, but not its past.
func (s *limitsScene) fill() {
	t, ctx := s.t, s.t.Context()
	commit := func(changes ...client.Change) {
		_, err := s.admin.Publish(ctx, "tiles", changes, client.PublishOptions{Message: "hidden", Author: "hidden"})
		must(t, err)
	}
	commit(putText("open/a", "first"), putText("open-not/a", "hidden"), putText("a", "hidden"), putText("hidden", "hidden"))
	commit(putText("open/a", "cited"), putText("open-not/a", "cited too"), putText("a", "cited"), client.Delete("hidden"))
	scene.Snapshot(t, s.admin, "tiles", "paper")
	_, err := s.admin.Begin(ctx, "tiles", client.BeginOptions{Branch: "embargo", Author: "hidden"})
	must(t, err)
	commit(putText("open-not/a", "hidden"), putText("open-not/hidden", "hidden"), putText("a", "hidden"), putText("open-hidden", "hidden"), putText("open/c", "later"))
	scene.Snapshot(t, s.admin, "tiles", "hidden-draft")
	open, err := s.admin.Begin(ctx, "tiles", client.BeginOptions{Author: "hidden", TTL: time.Hour})
	must(t, err)
	s.transaction = open.Ref
	for _, ref := range []string{"embargo", open.Ref} {
		_, err := scene.Commit(t, s.Endpoints()[0], &varvepb.CommitRequest{
			Namespace: "tiles", Transaction: ref, Changes: []*varvepb.Change{scene.InlinePut("open-not/hidden", []byte("hidden"))},
		})
		must(t, err)
	}
}

// send makes one request, to the native door or else to S3's. TXN stands for another's open transaction. It has no status if it failed.
func (s *limitsScene) send(key client.Config, line, body string) (status int, reply string) {
	fields := strings.Fields(strings.ReplaceAll(line, "TXN", s.transaction))
	r, err := http.NewRequestWithContext(s.t.Context(), fields[0], s.Endpoints()[0]+fields[1], strings.NewReader(strings.ReplaceAll(body, "TXN", s.transaction)))
	if err != nil {
		return 0, err.Error()
	}
	if len(fields) > 2 {
		r.Header.Set("X-Amz-Copy-Source", fields[2])
	}
	if key.AccessKey != "" && strings.HasPrefix(fields[1], "/v1/") {
		r.SetBasicAuth(key.AccessKey, key.SecretKey)
	} else if key.AccessKey != "" {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		r = signer.SignV4(*r, key.AccessKey, key.SecretKey, "", "us-east-1")
	}
	response, err := s.transport.RoundTrip(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	read, _ := io.ReadAll(response.Body) // The status says enough.
	return response.StatusCode, string(read)
}

// as runs the command line with a key.
func (s *limitsScene) as(key client.Config, args ...string) harness.Result {
	config := s.Config()
	config.AccessKey, config.SecretKey = key.AccessKey, key.SecretKey
	return s.Varve(append(args, "--config", s.WriteConfig(config))...)
}

func TestALimitedKeyDoesItsEverydayWorkAndLearnsNothingElse(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	lab, dir := s.keys[folderWrites], t.TempDir()

	s.as(s.keys[snapshot], "get", "-r", "varve://tiles@paper", filepath.Join(dir, "paper")).OK(t)
	s.as(s.keys[snapshot], "verify", "varve://tiles@paper").OK(t)
	if own, whole := s.as(s.keys[snapshot], "snapshot", "cite", "tiles", "paper").OK(t), s.Varve("snapshot", "cite", "tiles", "paper").OK(t); own.Stdout != whole.Stdout {
		t.Errorf("a snapshot's key cites %s, and not %s", own.Stdout, whole.Stdout)
	}
	s.as(s.keys[snapshotFolder], "snapshot", "cite", "tiles", "paper", "--json").Fails(t, client.Denied)
	if _, reply := s.send(s.keys[snapshot], "GET /tiles--paper/a?versionId=v1", ""); !strings.Contains(reply, "NoSuchVersion") {
		t.Errorf("an older version ID gives %s", reply)
	}

	scene.WriteLocal(t, filepath.Join(dir, "paper", "large"), "large", 40<<20)
	for _, args := range []string{
		"put -r DIR/paper varve://tiles/open/up/", "sync --delete DIR/paper varve://tiles/open/up/", "sync varve://tiles/open DIR/down", "ls varve://tiles/open",
		"get -r varve://tiles/open DIR/got", "du varve://tiles/open/", "log varve://tiles/open/", "diff varve://tiles@v1/open/", "ns ls", "ns show tiles", "txn ls tiles",
		"cp -r varve://tiles/open/up/ varve://tiles/open/again/", "mv varve://tiles/open/c varve://tiles/open/d", "rm -r varve://tiles/open/again/",
	} {
		if r := s.as(lab, strings.Fields(strings.ReplaceAll(args, "DIR", dir))...).OK(t); leaks(r.Stdout, "") {
			t.Errorf("%s shows %s", args, r.Stdout)
		}
	}
	if got, err := os.ReadFile(filepath.Join(dir, "down", "up", "a")); string(got) != "cited" {
		t.Errorf("the folder came back with %q: %v", got, err)
	}
	if message := s.as(lab, "ls", "varve://tiles", "--json").Fails(t, client.Denied); !strings.Contains(message, "may only write tiles/open/") {
		t.Errorf("the refusal does not say what the key opens: %s", message)
	}

	var begun struct{ Ref string }
	s.as(lab, "txn", "begin", "tiles", "--json").JSON(t, &begun)
	s.as(lab, "cp", "varve://tiles/open/a", "varve://tiles@"+begun.Ref+"/open/e").OK(t)
	s.as(lab, "txn", "commit", "varve://tiles@"+begun.Ref).OK(t)
	s.as(lab, "txn", "commit", "varve://tiles@"+begun.Ref).OK(t)
	s.as(lab, "txn", "abort", "varve://tiles@"+s.transaction, "--json").Fails(t, client.Denied)

	s.wantNoBlockOrJobOfOthers(lab)
}

func (s *limitsScene) wantNoBlockOrJobOfOthers(lab client.Config) {
	t := s.t
	body := scene.PublishBody{}.Known("open/stolen", []byte("hidden")).Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: &varvepb.CommitOptions{}}})
	if status, reply := s.send(lab, "POST /v1/publish/tiles", string(body)); status == http.StatusOK || !strings.Contains(reply, "must send every block") {
		t.Errorf("naming another folder's block gives %d %s", status, reply)
	}
	for second, want := range map[string]int{"a": http.StatusForbidden, "open/none": http.StatusOK} {
		status, reply := s.send(lab, "POST /tiles?delete", `<Delete><Object><Key>open/e</Key></Object><Object><Key>`+second+`</Key></Object></Delete>`)
		if status != want {
			t.Errorf("deleting %s gives %d %s", second, status, reply)
		}
	}

	var first, own, again client.Outcome
	s.Varve("cp", "varve://tiles/a", "varve://tiles/b", "--key", "job", "--json").JSON(t, &first)
	s.as(lab, "cp", "varve://tiles/open/a", "varve://tiles/open/f", "--key", "job", "--json").JSON(t, &own)
	s.as(lab, "cp", "varve://tiles/open/a", "varve://tiles/open/f", "--key", "job", "--json").JSON(t, &again)
	if own.Replayed || own.Version == first.Version || !again.Replayed || again.Version != own.Version {
		t.Errorf("after another's job made %+v, the folder's key got %+v and then %+v", first, own, again)
	}
}

func TestLimitsThatMakeNoSenseAreRefusedAndAnExpiredKeysNameIsFree(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	for args, code := range map[string]string{
		"--write tiles@paper": client.Invalid, "--admin-of tiles/open/": client.Invalid, "--read tiles@v2": client.Invalid, "--read tiles@paper~1": client.Invalid,
		"--read til*@paper": client.Invalid, "--read t*s": client.Invalid, "--read tiles/open/*": client.Invalid, "--read tiles/../a": client.Invalid,
		"--read tiles@embargo": client.NotFound, "--read tiles@later": client.NotFound, "--admin --expires 1h": client.Invalid, "--read tiles --expires 0s": client.Invalid,
	} {
		s.Varve(append([]string{"key", "create", "bad", "--json"}, strings.Fields(args)...)...).Fails(t, code)
	}
	s.Varve("key", "set", string(patternReads), "--none", "tiles", "--json").Fails(t, client.Invalid)

	var key client.Key
	s.Varve("key", "create", string(expired), "--read", "tiles/a,hidden/,tiles@paper", "--expires", "30d", "--json").JSON(t, &key)
	if len(key.Rights) != 2 || key.Rights["tiles/a,hidden/"] != client.ReadRight || time.Until(key.Expires).Round(time.Hour) != 30*24*time.Hour {
		t.Errorf("the key is %+v", key)
	}
	s.Varve("key", "set", string(folderReads), "--none", "tiles").OK(t)
	s.as(s.keys[folderReads], "cat", "varve://tiles/open/a", "--json").Fails(t, client.Denied)
}
