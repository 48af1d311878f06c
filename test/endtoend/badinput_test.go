package endtoend

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// besieged is a cluster with one file, tiles/kept. When its test ends it must have just that, and be whole.
type besieged struct {
	*harness.Cluster
	gateway harness.Node
	api     string
}

func newBesieged(t *testing.T) (b besieged, wantUnharmed func()) {
	t.Helper()
	b.Cluster = scene.Start(t, 4)
	b.gateway = b.Node("n1")
	b.api = b.gateway.Endpoint + "/v1/"
	c := b.Client("n1")
	scene.Create(t, c, "tiles", client.CreateOptions{})
	scene.Put(t, c, "tiles/kept", []byte("kept"))
	return b, func() {
		t.Helper()
		b.AwaitMap()
		scene.WantTree(t, c, "tiles", 1, "kept")
		scene.WantFile(t, c, "tiles/kept", []byte("kept"))
		snapshots, err := c.ListSnapshots(t.Context(), "tiles")
		if got := scene.Status(t, c); err != nil || len(snapshots) > 0 || got.Namespaces != 1 || len(got.Nodes) != 4 {
			t.Errorf("the snapshots are %v, %v, and the status is %+v", snapshots, err, got)
		}
		for _, name := range b.Names() {
			scene.Put(t, b.Client(name), "tiles/"+name, scene.Content(name, 2*mib))
		}
	}
}

func wantInvalid(t *testing.T, what string, r scene.Reply) {
	t.Helper()
	scene.WantCode(t, what, r.Failure(), client.Invalid)
	if r.Err == nil && r.Status != http.StatusBadRequest {
		t.Errorf("%s: the status is %d", what, r.Status)
	}
}

func methods() []string {
	var names []string
	described := varvepb.File_varvepb_varve_proto.Services().Get(0).Methods()
	for i := range described.Len() {
		names = append(names, string(described.Get(i).Name()))
	}
	return names
}

// needsNoArgument includes RotateToken, which without a token's ID only checks the cluster's level.
func needsNoArgument(method string) bool {
	return slices.Contains([]string{"Status", "ListNamespaces", "ListNodes", "ListKeys", "ListPublications", "GetUpgrade", "FinishUpgrade", "RotateToken"}, method)
}

func TestMalformedRequestsAreInvalid(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	for _, method := range methods() {
		for _, body := range []string{"{", "[]", `{"no_such_field": 1}`, `{} {}`, "\xff\xfe", strings.Repeat("[", 50_000)} {
			wantInvalid(t, fmt.Sprintf("%s with %.20q", method, body), scene.Send(t, http.MethodPost, b.api+method, []byte(body)))
		}
		wantInvalid(t, method+" in broken protobuf", scene.Send(t, http.MethodPost, b.api+method, []byte{0x0a, 0x7f}, "Content-Type", varvepb.ContentType))
		wantInvalid(t, method+" by GET", scene.Send(t, http.MethodGet, b.api+method, nil))
		if method != "Init" && method != "RecoverRoot" && !needsNoArgument(method) {
			wantInvalid(t, method+" of nothing", scene.Send(t, http.MethodPost, b.api+method, []byte("{}")))
		}
	}
	for _, rest := range []string{
		`"changes": []`, `"changes": [{}]`, `"changes": [{"path": "a"}]`, `"changes": [{"path": "a", "copy": {}}]`,
		`"changes": [{"path": "a", "put": {}}, {"path": "a", "put": {}}]`, `"changes": [{"path": "a/", "recursive": true, "put": {}}]`,
		`"changes": [{"path": "a", "put": {"content": "aGk=", "size": 3}}]`, `"changes": [{"path": "a", "put": {"size": "18446744073709551615"}}]`,
		`"changes": [{"path": "a", "put": {"content_type": "a\r\nb"}}]`, `"changes": [{"path": "a", "put": {"metadata": {"k": "` + strings.Repeat("v", mib) + `"}}}]`,
		`"changes": [{"path": "a", "copy": {"from": "kept", "from_ref": "V!"}}]`, `"changes": [{"path": "a", "put": {}}], "protection": "none"`,
		`"changes": [{"path": "a", "put": {}}], "options": {"request_id": {}}`,
		`"changes": [{"path": "a", "put": {}}], "options": {"idempotency_key": "` + strings.Repeat("k", mib) + `"}`,
	} {
		wantInvalid(t, fmt.Sprintf("a commit with %.100s", rest), scene.Send(t, http.MethodPost, b.api+"Commit", []byte(`{"namespace": "tiles", `+rest+"}")))
	}
	for _, settings := range []string{
		`"block_size": 0`, `"block_size": 4294967295`, `"protection": "none"`, `"stripe": {}`, `"copies": {"data": 2, "parity": 1}`,
		`"stripe": {"data": 4294967295, "parity": 2}`, `"copies": {"data": 1, "parity": 4294967295}`,
	} {
		wantInvalid(t, "a new namespace with "+settings, scene.Send(t, http.MethodPost, b.api+"CreateNamespace", []byte(`{"name": "new", "settings": {`+settings+"}}")))
		wantInvalid(t, "an update with "+settings, scene.Send(t, http.MethodPost, b.api+"UpdateNamespace", []byte(`{"name": "tiles", "settings": {`+settings+"}}")))
	}
	for _, request := range []string{
		"POST NoSuchMethod", "POST ", "DELETE files/tiles/kept", "GET files", "GET files/tiles", "GET files/tiles@/kept", "GET files/tiles@v99999999999999999999/kept",
		"PUT files/tiles@v1/a", "PUT files/tiles/a?if_version=x", "PUT files/tiles/a?if_head=-1", "PUT files/tiles/a?if_absnet=true",
		"PUT files/tiles/a?protection=none", "GET publish/tiles", "POST publish/tiles", "POST publish/tiles?bytes=-1",
	} {
		method, path, _ := strings.Cut(request, " ")
		wantInvalid(t, request, scene.Send(t, method, b.api+path, nil))
	}
	for _, spec := range []string{"bytes=3-1", "bytes=-", "bytes=a-b", "lines=1-2", "bytes=0-99999999999999999999x"} {
		wantInvalid(t, "the range "+spec, scene.Send(t, http.MethodGet, b.api+"files/tiles/kept", nil, "Range", spec))
	}
}

func TestImpossiblePathsAndNamesAreInvalid(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	endpoint := b.gateway.Endpoint
	for _, path := range []string{"", "/", "/a", "a/", "a//b", ".", "..", "../a", "a/../b", "a/./b", "a/..", "a\x00b", "a\xffb", strings.Repeat("p", 1025)} {
		what, file := fmt.Sprintf("%.20q", path), b.api+"files/tiles/"+strings.ReplaceAll(url.PathEscape(path), "%2F", "/")
		wantInvalid(t, "PUT "+what, scene.Send(t, http.MethodPut, file, []byte("x")))
		wantInvalid(t, "GET "+what, scene.Send(t, http.MethodGet, file, nil))
		for _, change := range []*varvepb.Change{
			scene.InlinePut(path, nil),
			{Path: path, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}},
			{Path: path, Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "kept", Move: true}}},
			{Path: "fine", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: path}}},
		} {
			// The good file before it must not be published either.
			body := scene.PublishBody{}.File("good", []byte("good")).Change(change)
			if change.GetPut() != nil {
				body = body.End(nil)
			}
			wantInvalid(t, "a publish with "+what, scene.Send(t, http.MethodPost, b.api+"publish/tiles", body.Commit()))
		}
	}
	// Each part is fine, but the copy's path would be too long.
	_, err := scene.Commit(t, endpoint, scene.CommitOf("tiles", nil, &varvepb.Change{
		Path: strings.Repeat("p", 1022) + "/", Recursive: true, Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{}},
	}))
	scene.WantCode(t, "a copy into a long folder", err, client.Invalid)

	unfit := []string{"", "Upper", "a--b", "-ab", "ab-", "a_b", "a b", "a/b", "a@b", "a..b", "..", "ünï", "x-s3alias", strings.Repeat("n", 64)}
	for _, name := range append([]string{"ab", "a.b.c", "192.168.5.4", "sthree-x"}, unfit...) {
		scene.WantCode(t, "the namespace "+name, scene.Call(t, endpoint, "CreateNamespace", &varvepb.CreateNamespaceRequest{Name: name}, &varvepb.Namespace{}), client.Invalid)
	}
	for _, name := range append([]string{"v1", "v007", "2027-06-01", "a~1", "txn-8f3ak2q7", "ol-s3", "x-s3", "table-s3", strings.Repeat("n", 57)}, unfit...) {
		request := &varvepb.CreateSnapshotRequest{Namespace: "tiles", Name: name}
		scene.WantCode(t, "the snapshot "+name, scene.Call(t, endpoint, "CreateSnapshot", request, &varvepb.Outcome{}), client.Invalid)
	}
}

func TestABodyThatIsCutShortOrFailsItsChecksumPublishesNothing(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	wantRefused := func(what string, body scene.PublishBody) {
		t.Helper()
		wantInvalid(t, what, scene.Send(t, http.MethodPost, b.api+"publish/tiles", body))
	}
	data := scene.Content("body", 40)
	whole := scene.PublishBody{}.File("a", data).File("b", data).Commit()
	for length := range whole {
		wantRefused(fmt.Sprintf("the first %d bytes of a publish", length), whole[:length])
	}
	head := scene.PublishBody{}.File("a", data).Change(scene.InlinePut("b", nil))
	wantRefused("a wrong checksum", head.Data(data).End(data[1:]).Commit())
	wantRefused("no checksum", head.Data(data).Commit())
	wantRefused("bytes after the commit", whole.Data(data))
	wantRefused("bytes of no file", scene.PublishBody{}.Data(data).End(data).Commit())
	wantRefused("a part of 2^63 bytes", scene.PublishBody("\x80\x80\x80\x80\x80\x80\x80\x80\x80\x01"))
	wantRefused("a file of 2^64 bytes", head.Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: 1<<64 - 1}}).Commit())

	// The large body has a whole block on the stores by the time that its fault shows.
	for _, size := range []int{1000, scene.FullBlock + mib} {
		data := scene.Content("cut", size)
		sum := fmt.Sprintf("%x", sha256.Sum256(data[1:]))
		wantInvalid(t, "a PUT with a wrong hash", scene.Send(t, http.MethodPut, b.api+"files/tiles/a", data, varvepb.HeaderSHA256, sum))
		for _, framing := range []string{fmt.Sprintf("Content-Length: %d\r\n\r\n", size+1), fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", size)} {
			request := append([]byte("PUT /v1/files/tiles/a HTTP/1.1\r\nHost: varve\r\n"+framing), data...)
			wantInvalid(t, fmt.Sprintf("a PUT that is cut short after %q", framing), scene.SendAndHangUp(t, b.gateway, request))
		}
	}

	// Uploads that are abandoned must give their memory back: together these would take all of it.
	for range 32 {
		_ = scene.SendRaw(t, b.gateway, []byte("PUT /v1/files/tiles/a HTTP/1.1\r\nHost: varve\r\nContent-Length: 67108864\r\n\r\nsome")).Close()
	}
	_, err := b.Client().Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Stream(11, strings.NewReader("0123456789")))}, client.PublishOptions{})
	scene.WantCode(t, "a source that ends early", err, client.Invalid)
}

func TestASmallClusterRefusesWhatDoesNotFitAndAutoSaysWhatItTook(t *testing.T) {
	t.Parallel()
	// The strongest protection survives as many losses as 6+3 does, or else that of all nodes but one.
	for nodes, losses := range map[int]int{1: 0, 3: 2, 6: 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			cluster := scene.Start(t, nodes)
			c, data := cluster.Client(), scene.Content("large", 2*mib)
			cluster.Varve("ns", "create", "tiles", "--protection", "erasure").Fails(t, client.Invalid)
			cluster.Varve("ns", "create", "tiles", "--copies", fmt.Sprint(nodes+1)).Fails(t, client.Invalid)
			if nodes < 5 {
				cluster.Varve("ns", "create", "tiles", "--replicas", "5").Fails(t, client.Invalid)
			}
			if nodes < 3 {
				cluster.Varve("ns", "create", "tiles", "--protection", "replicated").Fails(t, client.Invalid)
			}
			cluster.Varve("ns", "show", "tiles").Fails(t, client.NotFound)

			said := cluster.Run(harness.Command{Args: []string{"ns", "create", "tiles"}}).OK(t).Stdout
			cluster.Varve("ns", "set", "tiles", "--stripe", "6+3").Fails(t, client.Invalid)
			scene.Put(t, c, "tiles/a", data)
			stat, err := c.Stat(t.Context(), scene.Address(t, "tiles/a"))
			must(t, err)
			block := stat.Blocks[0]
			if notes := scene.Describe(t, c, "tiles").Notes; len(notes) == 0 || !strings.Contains(said, "6+3") || !strings.Contains(said, block.Protection) {
				t.Errorf("blocks are kept as %s; the command said %q, and the notes are %q", block.Protection, said, notes)
			}
			for _, holder := range block.Nodes[:losses] {
				for _, file := range scene.StoreFiles(cluster, holder, "large") {
					flip(t, file, 100*kib)
				}
			}
			scene.WantFile(t, c, "tiles/a", data)
		})
	}
}

func TestAFullDiskRefusesWritesAndStillReads(t *testing.T) {
	cluster := scene.Start(t, 4)
	c, data := cluster.Client(), scene.Content("kept", 2*mib)
	scene.Create(t, c, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	scene.Publish(t, c, "tiles", client.Put("kept", client.Bytes(data)), client.Put("spare", client.Bytes(data[1:])))
	restart := func(name string, flags ...string) {
		cluster.Stop(name)
		cluster.RestartWith(name, flags...)
		cluster.AwaitMap()
	}
	const allOfIt = "--reserve-bytes=1000TiB"

	restart("n1", allOfIt)
	for _, size := range []int{100, 2 * mib} {
		scene.Put(t, c, "tiles/around", scene.Content("around", size))
		if nodes := scene.OnlyBlock(t, c, "tiles/around", "3x", 3).Nodes; slices.Contains(nodes, "n1") {
			t.Errorf("n1 is full, and the block lies on %v", nodes)
		}
	}
	// Two stores have room, and two copies are not what was asked for.
	restart("n2", allOfIt)
	for _, size := range []int64{100, 2 * mib} {
		cluster.Varve("put", scene.LocalFile(t, "refused", size), "varve://tiles/refused").Fails(t, client.Full)
	}
	for _, endpoint := range cluster.Endpoints() {
		r := scene.Send(t, http.MethodPut, endpoint+"/v1/files/tiles/refused", []byte("refused"))
		if scene.WantCode(t, "a PUT", r.Failure(), client.Full); r.Header.Get("Retry-After") == "" {
			t.Error("the refusal does not say when to retry")
		}
	}
	scene.WantTree(t, c, "tiles", 3, "around", "kept", "spare")
	wantProblem(t, cluster, "warn", "n2")
	scene.WantFile(t, c, "tiles/kept", data)
	wantCommit(t, cluster.Varve("rm", "varve://tiles/spare"), 4, false)

	restart("n2")
	scene.Put(t, c, "tiles/room", scene.Content("room", 2*mib))
}
