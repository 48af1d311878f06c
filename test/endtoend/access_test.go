package endtoend

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// rank orders callers by what they may do to tiles, and operations by what they need.
type rank int

const (
	refused rank = iota
	anonymous
	anyKey
	reader
	writer
	owner
	operator
	node
)

type operation struct {
	method, route, body string
	needs               rank
	// public says that anyone may, once tiles is public.
	public bool
}

// operations are all that the native door has. TXN stands for a writer's transaction.
func operations() []operation {
	const in = `{"namespace": "tiles"`
	call := func(route, body string, needs rank) operation {
		return operation{http.MethodPost, route, body + "}", needs, false}
	}
	read := func(route, body string) operation { return operation{http.MethodPost, route, body + "}", reader, true} }
	publish := string(scene.PublishBody{}.File("new", []byte("new")).Commit())
	return []operation{
		{http.MethodGet, "files/tiles/kept", "", reader, true},
		{http.MethodHead, "files/tiles/kept", "", reader, true},
		{http.MethodGet, "files/tiles@v1/kept", "", reader, true},
		{http.MethodGet, "files/tiles@paper/kept", "", reader, true},
		read("GetNamespace", `{"name": "tiles"`),
		read("Stat", in+`, "path": "kept"`),
		read("List", in),
		read("ReadFiles", in+`, "paths": ["kept"]`),
		read("Log", in),
		read("Watch", in),
		read("MeasureHistory", in),
		read("Diff", in+`, "from_ref": "v0"`),
		read("ListSnapshots", in),
		read("Feed", in),
		read("FeedKeys", in),
		read("Watch", in),
		read("MeasureHistory", in),
		read("ListLost", in),
		call("ListNamespaces", "{", anyKey),
		call("ListPublications", "{", anyKey),
		call("ListPublications", in, anonymous),
		call("BeginTransaction", in+`, "read_only": true`, reader),

		{http.MethodGet, "files/tiles@TXN/kept", "", writer, false},
		{http.MethodPut, "files/tiles/new", "new", writer, false},
		{http.MethodPut, "files/tiles@TXN/new", "new", writer, false},
		{http.MethodPost, "publish/tiles", publish, writer, false},
		{http.MethodPost, "publish/tiles@TXN", publish, writer, false},
		call("Stat", in+`, "ref": "TXN", "path": "kept"`, writer),
		call("List", in+`, "ref": "TXN"`, writer),
		call("ReadFiles", in+`, "ref": "TXN", "paths": ["kept"]`, writer),
		call("Log", in+`, "ref": "TXN"`, writer),
		call("Diff", in+`, "from_ref": "TXN"`, writer),
		call("Diff", in+`, "from_ref": "v0", "to_ref": "TXN"`, writer),
		call("Commit", in+`, "changes": [{"path": "kept", "delete": {}}]`, writer),
		call("Settle", in, writer),
		call("FindBlocks", in, writer),
		call("BeginTransaction", in, writer),
		call("BeginTransaction", in+`, "read_only": true, "ref": "TXN"`, writer),
		call("ListTransactions", in, writer),
		call("RenewTransaction", in+`, "transaction": "TXN"`, writer),
		call("CommitTransaction", in+`, "transaction": "TXN"`, writer),
		call("AbortTransaction", in+`, "transaction": "TXN"`, writer),
		call("CreateSnapshot", in+`, "name": "another"`, writer),

		call("CreateNamespace", `{"name": "tiles"`, owner),
		call("UpdateNamespace", `{"name": "tiles", "settings": {"keep_versions": 1}`, owner),
		call("DeleteSnapshot", in+`, "name": "paper"`, owner),
		call("DeleteNamespace", `{"name": "tiles"`, owner),
		call("SetPublic", in+`, "public": true`, owner),
		call("Audit", in, owner),
		call("CreateShare", in+`, "snapshot": "paper", "life_seconds": 60`, owner),
		call("ListShares", in, owner),
		call("RevokeShare", in+`, "name": "share-none"`, owner),
		call("PublishSnapshot", in+`, "snapshot": "paper"`, owner),
		call("UnpublishSnapshot", in+`, "snapshot": "paper"`, owner),

		call("CreateNamespace", `{"name": "unheard-of"`, operator),
		call("CreateNamespace", `{"name": "tiles", "mirror_of": 7`, operator),
		call("Import", in, operator),
		call("Status", "{", operator),
		call("GetUpgrade", "{", operator),
		call("FinishUpgrade", "{", operator),
		call("ListNodes", "{", operator),
		call("OkToStop", `{"names": ["n1"]`, operator),
		call("MaintainNodes", `{"names": ["n2"], "end": true`, operator),
		call("DrainNode", `{"name": "n2", "cancel": true`, operator),
		call("GetDrain", `{"name": "n2"`, operator),
		call("RemoveNode", `{"name": "n2"`, operator),
		call("CreateKey", `{"name": "mine", "admin": true`, operator),
		call("UpdateKey", `{"name": "other-lab", "grants": [{"namespace": "unheard-of", "right": "READ"}]`, operator),
		call("RevokeKey", `{"name": "spare"`, operator),
		call("ListKeys", "{", operator),
		call("RotateKey", `{"name": "spare"`, operator),
		call("RotateToken", "{", operator),
		call("RecoverNamespace", `{"name": "tiles"`, operator),
		call("RecoverRoot", "{", node),
		call("Init", "{", node),
	}
}

type caller struct {
	name   string
	config client.Config
	rank   rank
}

func newKey(t *testing.T, c *client.Client, name string, options client.KeyOptions) client.Config {
	t.Helper()
	key, err := c.CreateKey(t.Context(), name, options)
	must(t, err)
	return client.Config{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
}

func rightIn(namespace string, right client.Right) client.KeyOptions {
	return client.KeyOptions{Rights: map[string]client.Right{namespace: right}}
}

func callers(t *testing.T, c *client.Client) []caller {
	stranger, err := trust.NewAuthority(trust.NewToken())
	must(t, err)
	revoked, reading := newKey(t, c, "revoked", client.KeyOptions{Admin: true}), newKey(t, c, "reader", rightIn("tiles", client.ReadRight))
	must(t, c.RevokeKey(t.Context(), "revoked"))
	newKey(t, c, "spare", client.KeyOptions{})
	return []caller{
		{"no key", client.Config{}, anonymous},
		{"no secret", client.Config{AccessKey: trust.FirstAccessKey}, refused},
		{"another key's secret", client.Config{AccessKey: trust.FirstAccessKey, SecretKey: reading.SecretKey}, refused},
		{"another cluster's key", client.Config{AccessKey: trust.FirstAccessKey, SecretKey: stranger.Secret(trust.FirstAccessKey)}, refused},
		{"a revoked key", revoked, refused},
		{"another lab's key", newKey(t, c, "other-lab", rightIn("tiles-2", client.AdminRight)), anyKey},
		{"a read-only key", reading, reader},
		{"a writer's key", newKey(t, c, "writer", rightIn("tiles", client.WriteRight)), writer},
		{"the owner's key", newKey(t, c, "owner", rightIn("tiles", client.AdminRight)), owner},
		{"an admin's key", harness.Admin(), operator},
	}
}

// sendAs makes one request with a key, or with none.
func sendAs(t *testing.T, key client.Config, method, url string, body io.Reader) scene.Reply {
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	if err != nil {
		return scene.Reply{Err: err}
	}
	own := harness.Keyless()
	defer own.CloseIdleConnections()
	response, err := key.WithKey(own).RoundTrip(request)
	if err != nil {
		return scene.Reply{Err: err}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return scene.Reply{Status: response.StatusCode, Header: response.Header, Body: text, Err: err}
}

func TestEveryOperationIsAllowedToJustThoseWhoMay(t *testing.T) {
	s := scene.New(t, 3, client.Settings{})
	for _, method := range methods() {
		if !slices.ContainsFunc(operations(), func(o operation) bool { return o.route == method }) {
			t.Errorf("the table lacks %s", method)
		}
	}
	scene.Put(t, s.C, "tiles/kept", []byte("kept"))
	scene.Snapshot(t, s.C, "tiles", "paper")
	txn, all := s.Begin(scene.LongTTL), callers(t, s.Client(s.Gateway))
	try := func(who caller, o operation, allowed bool) {
		r := sendAs(t, who.config, o.method, s.Endpoint()+"/v1/"+strings.ReplaceAll(o.route, "TXN", txn), strings.NewReader(strings.ReplaceAll(o.body, "TXN", txn)))
		denied := r.Status == http.StatusForbidden && (o.method == http.MethodHead || client.Code(r.Failure()) == client.Denied)
		if r.Err != nil || denied == allowed || allowed && o.public && r.Status != http.StatusOK {
			t.Errorf("%s %s %.60q with %s gives %d %s, %v; allowed is %v", o.method, o.route, o.body, who.name, r.Status, r.Body, r.Err, allowed)
		}
	}
	state := func() []any {
		ns := scene.Describe(t, s.C, "tiles")
		keys, err := s.C.ListKeys(t.Context())
		must(t, err)
		return []any{ns.Head, ns.Snapshots, ns.Transactions, ns.Settings, ns.Public, keys, s.Transactions()[0].Changes, scene.Status(t, s.C).Namespaces}
	}
	for _, public := range []bool{false, true} {
		must(t, s.C.SetPublic(t.Context(), "tiles", public))
		before := state()
		var tries sync.WaitGroup
		for _, who := range all {
			for _, o := range operations() {
				if allowed := who.rank >= o.needs || public && o.public && who.rank > refused; !allowed || o.public {
					tries.Go(func() { try(who, o, allowed) })
				}
			}
		}
		if tries.Wait(); !reflect.DeepEqual(state(), before) {
			t.Fatalf("what was denied has changed %v into %v", before, state())
		}
	}
	for _, who := range all {
		for _, o := range operations() {
			if who.rank >= o.needs && !o.public {
				try(who, o, true)
			}
		}
	}
}

func TestALabsKeyThroughItsLife(t *testing.T) {
	cluster := scene.Start(t, 3)
	file := filepath.Join(t.TempDir(), "lab.json")
	lab := func(args ...string) harness.Result {
		return cluster.Varve(append([]string{"--config", file}, args...)...)
	}
	nobody := cluster.Config()
	nobody.AccessKey, nobody.SecretKey = "", ""
	cat := []string{"--config", cluster.WriteConfig(nobody), "cat", "varve://tiles/a"}
	local := scene.LocalFile(t, "a", 5*mib)

	t.Log("An admin makes the key. Its holder makes the namespace, and sees no other.")
	cluster.Varve("key", "create", "lab-7", "--admin-of", "tiles", "--write-config", file).OK(t)
	cluster.Varve("key", "create", "lab-7").Fails(t, client.Conflict)
	cluster.Varve("ns", "create", "theirs").OK(t)
	lab("ns", "create", "tiles", "--keep-versions", "5").OK(t)
	var listed []client.NamespaceEntry
	if lab("ns", "ls").JSON(t, &listed); len(listed) != 1 || listed[0].Name != "tiles" {
		t.Errorf("the lab sees %v", listed)
	}
	if a, b := lab("ls", "varve://theirs/").Fails(t, client.Denied), lab("ls", "varve://nobody/").Fails(t, client.Denied); a != strings.ReplaceAll(b, "nobody", "theirs") {
		t.Errorf("a refusal tells whether a namespace exists: %q, %q", a, b)
	}

	t.Log("The log names the key, whoever the caller says it is.")
	lab("put", local, "varve://tiles/a", "--author", "admin").OK(t)
	config, err := client.LoadConfig(file)
	must(t, err)
	forged := `{"namespace": "tiles", "options": {"committer": "admin"}, "changes": [{"path": "b", "put": {}}]}`
	must(t, sendAs(t, config, http.MethodPost, config.Endpoints[0]+"/v1/Commit", strings.NewReader(forged)).Failure())
	var txn struct{ Ref string }
	cluster.Varve("txn", "begin", "tiles").JSON(t, &txn)
	cluster.Varve("rm", "varve://tiles@"+txn.Ref+"/b").OK(t)
	lab("txn", "commit", "varve://tiles@"+txn.Ref).OK(t)
	var log []client.LogEntry
	if lab("log", "varve://tiles").JSON(t, &log); len(log) != 3 || slices.ContainsFunc(log, func(e client.LogEntry) bool { return e.Committer != "lab-7" }) {
		t.Errorf("the log is %+v", log)
	}

	t.Log("Anyone reads it while it is public.")
	cluster.Varve(cat...).Fails(t, client.Denied)
	lab("ns", "set", "tiles", "--public").OK(t)
	if got := cluster.Varve(cat...).OK(t).Stdout; len(got) != 5*mib {
		t.Errorf("%d bytes were read", len(got))
	}
	lab("ns", "set", "tiles", "--public=false").OK(t)
	harness.Eventually(t, "tiles to be private", func() error { return exits(cluster.Varve(cat...), 7) })

	t.Log("A reader holds the version that it reads, lets go of it, and cannot write.")
	cluster.Varve("key", "set", "lab-7", "--read", "tiles").OK(t)
	harness.Eventually(t, "the right to go", func() error { return exits(lab("put", local, "varve://tiles/c"), 7) })
	reading := cluster.ClientWith(config)
	hold, err := reading.Begin(t.Context(), "tiles", client.BeginOptions{ReadOnly: true})
	must(t, err)
	must(t, hold.Abort(t.Context()))
	hold, err = cluster.Client().Begin(t.Context(), "tiles", client.BeginOptions{ReadOnly: true, Author: "lab-7"})
	must(t, err)
	scene.WantCode(t, "ending another's hold", reading.Transaction("tiles", hold.Ref).Abort(t.Context()), client.Denied)
	must(t, hold.Abort(t.Context()))

	t.Log("Rights end with their namespace, and keys outlive a restart.")
	cluster.Varve("ns", "rm", "tiles", "--yes").OK(t)
	cluster.Varve("ns", "create", "tiles", "--reuse").OK(t)
	cluster.Varve("key", "set", "lab-7", "--write", "theirs").OK(t)
	cluster.StopDev()
	cluster.StartDev()
	lab("ls", "varve://tiles/").Fails(t, client.Denied)
	lab("put", local, "varve://theirs/a").OK(t)
	cluster.Varve("key", "rm", "admin").Fails(t, client.Conflict)
	cluster.Varve("key", "rm", "lab-7").OK(t)
	harness.Eventually(t, "the key to go", func() error { return exits(lab("ls", "varve://theirs/"), 7) })

	wantSecretsPrivate(t, filepath.Dir(file), config.SecretKey)
	wantSecretsPrivate(t, cluster.Dir(), config.SecretKey, harness.Admin().SecretKey, harness.Token)
}

func exits(r harness.Result, status int) error {
	if r.Exit != status {
		return errors.New(r.String())
	}
	return nil
}

// wantSecretsPrivate requires that only configs and the token's file hold a secret, and that only their owner can read them.
func wantSecretsPrivate(t *testing.T, dir string, secrets ...string) {
	t.Helper()
	must(t, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		text, _ := os.ReadFile(path) // A folder, or a file that has gone, holds nothing.
		for _, secret := range secrets {
			if bytes.Contains(text, []byte(secret)) && (info.Mode().Perm() != 0o600 || filepath.Ext(path) != ".json" && info.Name() != "token") {
				t.Errorf("%s, with the mode %v, holds a secret", path, info.Mode())
			}
		}
		return nil
	}))
}

func TestARevokedKeyStopsOnEveryGatewayAndInTheMiddleOfATransfer(t *testing.T) {
	s := scene.New(t, 6, client.Settings{})
	scene.Create(t, s.C, "models", client.CreateOptions{Settings: client.Settings{BlockSize: mib}})
	scene.Put(t, s.C, "models/large", scene.Content("large", 64*mib))
	scene.Put(t, s.C, "tiles/kept", []byte("kept"))
	key := newKey(t, s.C, "lab", client.KeyOptions{Admin: true})
	get := func(endpoint string) error {
		return sendAs(t, key, http.MethodGet, endpoint+"/v1/files/tiles/kept", nil).Failure()
	}
	for _, endpoint := range s.Endpoints() {
		must(t, get(endpoint))
	}
	body, feed := io.Pipe()
	uploaded := make(chan scene.Reply)
	go func() { uploaded <- sendAs(t, key, http.MethodPut, s.Endpoint()+"/v1/files/tiles/late", body) }()
	// This is more than sockets hold, so the gateway has begun to take it.
	_, err := feed.Write(make([]byte, 32*mib))
	must(t, err)

	download, err := (&http.Client{Transport: key.WithKey(harness.Keyless())}).Get(s.Endpoint() + "/v1/files/models/large")
	must(t, err)
	defer download.Body.Close()

	must(t, s.C.RevokeKey(t.Context(), "lab"))
	revoked := time.Now()
	for _, endpoint := range s.Endpoints() {
		for asked := time.Now(); client.Code(get(endpoint)) != client.Denied; asked = time.Now() {
			if asked.Sub(revoked) > 10*time.Second {
				t.Fatalf("%s still takes the key", endpoint)
			}
		}
	}
	if got, err := io.Copy(io.Discard, download.Body); err == nil || download.StatusCode != http.StatusOK {
		t.Errorf("the download gave %s, and all of its %d bytes", download.Status, got)
	}
	must(t, feed.Close())
	scene.WantCode(t, "the upload", (<-uploaded).Failure(), client.Denied)
	scene.WantTree(t, s.C, "tiles", 1, "kept")
}
