package node_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// send makes a request of a yard's first node, and returns nil if it cannot be put on the wire.
func (y *yard) send(t *testing.T, head string, body []byte) (*http.Response, []byte) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(strings.ReplaceAll(head, "txn-open", y.open) + "\r\nHost: n1\r\n\r\n")))
	if err != nil || !strings.HasPrefix(r.URL.Path, "/v1/") && !strings.HasPrefix(r.URL.Path, "/tiles") && r.URL.Path != "/metrics" || len(head)+len(body) > 48<<10 {
		return nil, nil
	}
	r.Header.Del("Expect")
	if r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body)); len(r.TransferEncoding) > 0 {
		r.ContentLength = -1
	}
	var wire bytes.Buffer
	if r.Write(&wire) != nil {
		return nil, nil
	}
	conn, err := y.dial(t.Context(), "n1:1")
	check(t, err)
	defer conn.Close()
	_, err = conn.Write(wire.Bytes())
	check(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	if y.checkCalm(t); err != nil {
		t.Fatalf("no reply to %q: %v", wire.Bytes(), err)
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	check(t, err)
	return response, reply
}

// judge wants a success or a plain refusal that changed nothing, and a snapshot that reads as it did. It reports
// whether the yard is unchanged.
func (y *yard) judge(t *testing.T, response *http.Response, reply []byte) (unchanged bool) {
	if response == nil {
		return true
	}
	method, route := response.Request.Method, strings.TrimPrefix(response.Request.URL.Path, "/v1/")
	onlyReads := method == http.MethodGet || method == http.MethodHead || regexp.MustCompile(`^(Get|List|Stat|Log|Diff|Find|Audit|OkTo)`).MatchString(route)
	succeeded, failure, decode := response.StatusCode/100 == 2, &varvepb.Failure{}, protojson.Unmarshal
	switch kind := response.Header.Get("Content-Type"); {
	case succeeded || method == http.MethodHead || strings.HasPrefix(kind, "text/plain"): // The last is from net/http itself.
	case kind == "application/xml" && response.StatusCode != http.StatusInternalServerError || response.StatusCode == http.StatusNotModified:
	case kind == varvepb.ContentType:
		decode = proto.Unmarshal
		fallthrough
	default:
		plain := []string{errs.Invalid, errs.Conflict, errs.NotFound, errs.Full, errs.Overloaded, errs.Unavailable}
		err := decode(reply, failure)
		forgotten := failure.Error.GetCode() == errs.Unknown && failure.Error.GetStaleRequest()
		if err != nil || !slices.Contains(plain, failure.Error.GetCode()) && !forgotten {
			t.Fatalf("the reply is %s, %q (%v)", response.Status, reply, err)
		}
	}
	if succeeded && strings.HasPrefix(route, "RemoveNode") {
		return false
	}
	if err := y.read(t.Context(), t, "s"); err != nil && (!succeeded || y.read(t.Context(), t, "t") != nil) {
		t.Fatalf("after %s, a snapshot is unreadable: %v", response.Status, err)
	}
	if succeeded && !onlyReads {
		return false
	}
	ns, err := y.client.GetNamespace(t.Context(), "tiles")
	if err != nil || ns.Head != yardHead || ns.Snapshots != 2 {
		t.Fatalf("after %s, the namespace is %+v, %v", response.Status, ns, err)
	}
	// A recorded refusal, such as a transaction's conflict, has ended something.
	return !failure.Error.GetSettled()
}

// FuzzHTTPRequests sends any route, query, headers and body to a node's doors.
func FuzzHTTPRequests(f *testing.F) {
	for _, head := range []string{
		"GET /v1/files/tiles/a HTTP/1.1\r\nRange: bytes=4090-4100", "GET /v1/files/tiles@v1/a HTTP/1.1\r\nRange: bytes=-5\r\nIf-Match: \"e\"",
		"HEAD /v1/files/tiles@s/d%2Fb HTTP/1.1\r\nRange: bytes=0-", "GET /metrics HTTP/1.1",
		"PUT /v1/files/tiles/a?if_absent&message=m&author=x HTTP/1.1\r\nVarve-Metadata: a=b&c=%ff\r\nContent-Type: image/tiff",
		"PUT /v1/files/tiles/a?if_version=1&if_head=2&protection=replicated HTTP/1.1\r\nIdempotency-Key: k\r\nTransfer-Encoding: chunked",
		fmt.Sprintf("PUT /v1/files/tiles@txn-open/c HTTP/1.1\r\nAccept: application/protobuf\r\nVarve-Sha256: %x", sha256.Sum256([]byte("body"))),
	} {
		f.Add(head, []byte("body"))
	}
	for _, head := range []string{
		"GET /tiles--s/a?response-expires=0&versionId=v1 HTTP/1.1\r\nRange: bytes=1-2\r\nIf-None-Match: *", "HEAD /tiles/a?partNumber=1 HTTP/1.1",
		"GET /tiles?list-type=2&prefix=d&delimiter=/&start-after=a&max-keys=1 HTTP/1.1", "GET /tiles?versions&key-marker=a&version-id-marker=v2 HTTP/1.1",
		"GET /tiles/a?attributes HTTP/1.1\r\nX-Amz-Object-Attributes: ObjectParts", "POST /tiles--txn-open/c?uploads HTTP/1.1\r\nX-Amz-Checksum-Algorithm: CRC32",
		"PUT /tiles/c HTTP/1.1\r\nX-Amz-Copy-Source: tiles--v1/a?versionId=v1\r\nIf-Match: e", "DELETE /tiles/a?versionId=v1 HTTP/1.1",
	} {
		f.Add(head, []byte{})
	}
	f.Add("POST /tiles?delete HTTP/1.1", []byte("<Delete><Object><Key>a</Key><ETag>e</ETag></Object></Delete>"))
	f.Add("POST /tiles/a?uploadId=txn-open HTTP/1.1", []byte("<C><Part><PartNumber>1</PartNumber></Part></C>"))
	f.Add("PUT /tiles/c HTTP/1.1\r\nX-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\nX-Amz-Decoded-Content-Length: 1\r\nX-Amz-Trailer: x-amz-checksum-crc32",
		[]byte("1\r\nx\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n"))
	f.Add("POST /v1/List HTTP/1.1", []byte(`{"namespace": "tiles", "prefix": "d/", "limit": 5}`))
	f.Add("POST /v1/Commit HTTP/1.1", []byte(`{"namespace": "tiles", "changes": [{"path": "a", "if_version": 9, "put": {"content": "YQ=="}}]}`))
	lend := fuzzYard(f)
	f.Fuzz(func(t *testing.T, head string, body []byte) {
		lend(t, func(y *yard) bool {
			response, reply := y.send(t, head, body) //nolint:bodyclose // send has
			unchanged := y.judge(t, response, reply)
			if response == nil || response.StatusCode/100 != 2 || !strings.HasPrefix(response.Request.URL.Path, "/v1/files/") {
				return unchanged
			}
			address, _ := client.ParseAddress(client.Scheme + strings.TrimPrefix(response.Request.URL.Path, "/v1/files/"))
			switch method, first, last := response.Request.Method, 0, len(yardFile())-1; {
			case method == http.MethodPut:
				if data, _, err := y.client.Read(t.Context(), address, client.ReadOptions{}); err != nil || !bytes.Equal(data, body) {
					t.Fatalf("%v reads back as %q, %v", address, data, err)
				}
			case method == http.MethodGet && address.Path == "a":
				_, _ = fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/", &first, &last) // Without it, the whole.
				if !bytes.Equal(reply, yardFile()[first:last+1]) {
					t.Fatalf("bytes %d to %d are %q", first, last, reply)
				}
			}
			return unchanged
		})
	})
}

// soundRequest fills in any method's request, by the names of its fields.
func (y *yard) soundRequest(t *testing.T, method protoreflect.MethodDescriptor) fuzztest.Message {
	name := "tiles"
	switch called := string(method.Name()); {
	case strings.Contains(called, "Node") || strings.Contains(called, "Drain"):
		name = "n1"
	case strings.HasPrefix(called, "Create"):
		name = "fresh"
	case called == "DeleteSnapshot":
		name = "s"
	}
	text := fmt.Sprintf(`{"namespace": "tiles", "name": %q, "names": ["n1"], "path": "a", "from_ref": "v1", "options": {"message": "m"},
		"settings": {"keep_versions": 1, "copies": {"data": 1}}, "changes": [{"path": "c", "put": {"content": "YQ=="}},
		{"path": "e/", "recursive": true, "copy": {"from": "d/"}}, {"path": "a", "if_version": 1, "delete": {}}]`, name)
	if strings.HasSuffix(string(method.Name()), "Transaction") {
		text += fmt.Sprintf(`, "transaction": %q`, y.open)
	}
	if method.Name() == "ReadFiles" {
		text += `, "paths": ["a", "absent"]`
	}
	if method.Name() == "FindBlocks" {
		text += fmt.Sprintf(`, "blocks": [{"sha256": "%x", "size": 1}]`, sha256.Sum256([]byte("b")))
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	check(t, err)
	request := kind.New().Interface().(fuzztest.Message)
	check(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(text+"}"), request))
	return request
}

// FuzzMethods calls each method of the API with a sound request that has been edited, in either encoding.
func FuzzMethods(f *testing.F) {
	methods := varvepb.File_varvepb_varve_proto.Services().Get(0).Methods()
	for i := range uint8(methods.Len()) {
		f.Add(i, i%2 == 0, []byte{})
		f.Add(i, i%2 == 1, []byte{i, 6, 3})
	}
	lend := fuzzYard(f)
	f.Fuzz(func(t *testing.T, which uint8, inJSON bool, edits []byte) {
		lend(t, func(y *yard) bool {
			method := methods.Get(int(which) % methods.Len())
			request := fuzztest.Edited(fuzztest.NewScript(edits, 18), y.soundRequest(t, method))
			t.Log(method.Name(), request)
			kind, body := varvepb.ContentType, fuzztest.Encode(request)
			if text, err := protojson.Marshal(request); inJSON && err == nil {
				kind, body = "application/json", text
			}
			response, reply := y.send(t, fmt.Sprintf("POST /v1/%s HTTP/1.1\r\nContent-Type: %s", method.Name(), kind), body) //nolint:bodyclose // send has
			return y.judge(t, response, reply)
		})
	})
}

// publishBody writes files in the parts of a publish, which the script may edit, and returns what the paths should hold.
func publishBody(s *fuzztest.Script) (body []byte, files map[string][]byte, edited bool) {
	add := func(part *varvepb.PublishPart) {
		if s.Byte() >= 224 {
			fuzztest.Edit(s, part)
			edited = true
		}
		body = append(binary.AppendUvarint(body, uint64(part.SizeVT())), fuzztest.Encode(part)...)
	}
	files = map[string][]byte{}
	for s.More() {
		change, data := &varvepb.Change{Path: fmt.Sprint("f", len(files)), Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, []byte{}
		add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Change{Change: change}})
		sum := uint32(0)
		for range s.Byte() % 4 {
			if size := fuzztest.Pick(s, -1, 0, 1, 100, 4095, 4096, 4097); size < 0 {
				known := &varvepb.Block{Sha256: fmt.Sprintf("%x", sha256.Sum256(yardFile()[:4096])), Size: 4096}
				add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Known{Known: known}})
				data = append(data, yardFile()[:4096]...)
			} else {
				add(&varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: uint64(size)}})
				more := yardFile()[len(files)+1:][:size]
				body, data, sum = append(body, more...), append(data, more...), crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), more)
			}
		}
		add(&varvepb.PublishPart{Part: &varvepb.PublishPart_EndCrc32C{EndCrc32C: sum}})
		files[fmt.Sprint("f", len(files))] = data
	}
	add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: &varvepb.CommitOptions{}}})
	return body, files, edited
}

// FuzzPublishBodies edits a publish's parts and damages its bytes. Nothing may be applied unless it succeeds, and then each
// file that it made must hold the bytes that were sent for one.
func FuzzPublishBodies(f *testing.F) {
	f.Add([]byte{0, 2, 0, 0, 3, 0, 0, 0, 1, 6, 0, 0, 0, 0}, []byte{})
	f.Add([]byte{0, 1, 3, 0, 0}, []byte{0, 128, 0, 0})
	f.Add([]byte{0, 1, 2, 255, 0, 1, 0, 0}, []byte{})
	lend := fuzzYard(f)
	f.Fuzz(func(t *testing.T, script, damage []byte) {
		body, files, edited := publishBody(fuzztest.NewScript(script, 40))
		if len(damage) > 0 {
			body = fuzztest.Damage(fuzztest.NewScript(damage, fuzztest.DamageBytes), body)
		}
		lend(t, func(y *yard) bool {
			response, reply := y.send(t, "POST /v1/publish/tiles?bytes=100000 HTTP/1.1", body) //nolint:bodyclose // send has
			if unchanged := y.judge(t, response, reply); response == nil || response.StatusCode != http.StatusOK {
				return unchanged
			}
			sent := slices.Collect(maps.Values(files))
			for change, err := range y.client.Diff(t.Context(), "tiles", client.DiffOptions{FromRef: "s"}) {
				if change.Kind == "deleted" && (edited || len(damage) > 0) {
					continue // Parts have no checksums of their own, so damage can make another change of a put.
				}
				data, _, readErr := y.client.Read(t.Context(), client.Address{Namespace: "tiles", Path: change.Path}, client.ReadOptions{})
				if err = errors.Join(err, readErr); err != nil || !slices.ContainsFunc(sent, func(file []byte) bool { return bytes.Equal(file, data) }) {
					t.Fatalf("%q has %d bytes that were not sent as a file (%v)", change.Path, len(data), err)
				}
			}
			return false
		})
	})
}
