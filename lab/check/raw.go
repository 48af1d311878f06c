package check

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// inlineBytes is the largest file that is sent within a CommitRequest.
const inlineBytes = 16 << 10

// skippableBytes is the smallest file whose upload the Go client may skip.
const skippableBytes = 64 << 10

var errMalformed = errors.New("malformed reply")

// rawDoor makes single HTTP attempts at one gateway, and never retries.
type rawDoor struct {
	name, url string
	transport http.RoundTripper
}

func (d rawDoor) gateway() string { return d.name }

func (d rawDoor) write(ctx context.Context, namespace string, w *Write, id *varvepb.RequestId, call *Call) error {
	var outcome varvepb.Outcome
	var err error
	commit := commitRequest(namespace, w, id)
	switch {
	case call.Kind == kindSettle:
		err = d.method(ctx, "Settle", &varvepb.SettleRequest{Namespace: namespace, RequestId: id}, &outcome)
	case w.Remove:
		err = d.method(ctx, "DeleteSnapshot", &varvepb.DeleteSnapshotRequest{Namespace: namespace, Name: w.Snapshot, RequestId: id}, &outcome)
	case w.TTL != 0:
		begin := &varvepb.BeginTransactionRequest{Namespace: namespace, TtlMs: uint64(w.sentTTL().Milliseconds()), Branch: w.Branch, ReadOnly: w.ReadOnly, Ref: versionRef(w.Of), RequestId: id}
		err = d.method(ctx, "BeginTransaction", begin, &outcome)
	case w.End == endAbort:
		err = d.method(ctx, "AbortTransaction", &varvepb.TransactionRequest{Namespace: namespace, Transaction: w.Ref}, &varvepb.AbortTransactionResponse{})
	case w.End == endCommit:
		end := &varvepb.CommitTransactionRequest{Namespace: namespace, Transaction: w.Ref, Options: commit.Options, OnConflict: w.OnConflict, IfState: w.IfState}
		err = d.method(ctx, "CommitTransaction", end, &outcome)
	case w.Snapshot != "":
		create := &varvepb.CreateSnapshotRequest{Namespace: namespace, Name: w.Snapshot, Ref: versionRef(w.Of), Folder: folderOf(w.Snapshot), RequestId: id}
		create.Labels = commit.Options.Labels
		err = d.method(ctx, "CreateSnapshot", create, &outcome)
	case call.Request%2 == 0 && proto.Size(commit) < inlineBytes && !w.appends():
		err = d.method(ctx, "Commit", commit, &outcome)
	default:
		if w.In != 0 {
			namespace += "@" + w.Ref
		}
		body, skippedBytes := publishBody(commit, w)
		call.SkippedBytes = skippedBytes
		var reply []byte
		if reply, _, err = d.exchange(ctx, http.MethodPost, "publish/"+namespace, body, "Content-Type", varvepb.ContentType); err == nil {
			err = malformed(proto.Unmarshal(reply, &outcome))
		}
	}
	call.Version, call.Replayed, call.Ref = outcome.Version, outcome.Replayed, outcome.Transaction
	return err
}

func (d rawDoor) read(ctx context.Context, file client.Address, call *Call) error {
	byteRange := ""
	if call.Length != 0 {
		byteRange = fmt.Sprintf("bytes=%d-%d", call.Offset, call.Offset+call.Length-1)
	}
	data, header, err := d.exchange(ctx, http.MethodGet, "files/"+strings.TrimPrefix(file.String(), client.Scheme), nil, "Range", byteRange)
	if err != nil {
		return err
	}
	// A header that is missing reads as 0, which no model agrees with.
	found := File{Path: file.Path, Size: int64(len(data))}
	if _, size, ok := strings.Cut(header.Get("Content-Range"), "/"); ok {
		found.Size, _ = strconv.ParseInt(size, 10, 64)
	}
	found.Version, _ = strconv.ParseUint(header.Get(varvepb.HeaderVersion), 10, 64)
	call.Version, _ = strconv.ParseUint(header.Get(varvepb.HeaderAt), 10, 64)
	tag := sha256.Sum256([]byte(header.Get("Etag")))
	call.Files, call.Digest, call.Tag = []File{found}, digest(data), binary.LittleEndian.Uint64(tag[:])
	return nil
}

func (d rawDoor) list(ctx context.Context, root client.Address, pageSize int, call *Call) error {
	request := &varvepb.ListRequest{Namespace: root.Namespace, Ref: root.Ref, Prefix: root.Path, Recursive: true, Limit: uint32(pageSize)}
	for {
		var page varvepb.ListResponse
		if err := d.method(ctx, "List", request, &page); err != nil {
			return err
		}
		if err := call.addPage(page.At); err != nil {
			return err
		}
		for _, file := range page.Files {
			if !call.addFile(File{file.Path, file.Version, int64(file.Size)}, file.ContentType) {
				return nil
			}
		}
		if len(page.Next) == 0 {
			return nil
		}
		request.Ref, request.From = root.Pin(page.At).Ref, page.Next
	}
}

// method calls the API in JSON, as curl would.
func (d rawDoor) method(ctx context.Context, name string, request, reply proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return malformed(err)
	}
	if body, _, err = d.exchange(ctx, http.MethodPost, name, body, "Content-Type", "application/json"); err != nil {
		return err
	}
	return malformed(protojson.Unmarshal(body, reply))
}

func (d rawDoor) exchange(ctx context.Context, method, path string, body []byte, header, value string) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, d.url+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, malformed(err)
	}
	if value != "" {
		request.Header.Set(header, value)
	}
	request.Header.Set(varvepb.HeaderKnows, varvepb.KnowsFolders)
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode/100 == 2 {
		return reply, response.Header, err
	}
	decode := protojson.Unmarshal
	if response.Header.Get("Content-Type") == varvepb.ContentType {
		decode = proto.Unmarshal
	}
	var failure varvepb.Failure
	if decode(reply, &failure) != nil || failure.GetError().GetCode() == "" {
		return nil, nil, malformed(fmt.Errorf("status %d with %q", response.StatusCode, reply))
	}
	return nil, nil, failure.Error
}

func commitRequest(namespace string, w *Write, id *varvepb.RequestId) *varvepb.CommitRequest {
	request := &varvepb.CommitRequest{
		Namespace:   namespace,
		Options:     &varvepb.CommitOptions{RequestId: id, IdempotencyKey: w.Key, IfHead: w.IfHead, Message: w.message(), Labels: names.JoinLabels(w.labels())},
		Transaction: w.Ref,
	}
	if path := w.signsAt(); path != "" {
		request.Changes = []*varvepb.Change{{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{ContentType: w.signature()}}}}
	}
	for _, change := range unbind(w.Changes) {
		sent := &varvepb.Change{Path: change.Path, Recursive: isFolder(change.Path), IfVersion: change.IfVersion}
		switch {
		case change.Content != nil:
			sent.Op = &varvepb.Change_Put{Put: &varvepb.Put{Content: change.Content.Bytes(), Appends: change.appends()}}
		case change.Restore:
			sent.Op = &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: versionRef(change.FromVersion)}}
		case change.From != "":
			sent.Op = &varvepb.Change_Copy{Copy: &varvepb.Copy{From: change.From, FromRef: versionRef(change.FromVersion), Move: change.Move, MissingOk: sent.Recursive}}
		default:
			sent.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: sent.Recursive}}
		}
		request.Changes = append(request.Changes, sent)
	}
	return request
}

// publishBody moves the request's inline bytes into the parts of a publish. To skip, it claims without asking that
// the namespace has every large file's blocks, which is as stale as a hint can be.
func publishBody(request *varvepb.CommitRequest, w *Write) (body []byte, skippedBytes int64) {
	add := func(part *varvepb.PublishPart) {
		encoded, _ := proto.Marshal(part) // It fails only for a string that is not UTF-8.
		body = append(binary.AppendUvarint(body, uint64(len(encoded))), encoded...)
	}
	for _, change := range request.Changes {
		put := change.GetPut()
		data := put.GetContent()
		if put != nil {
			put.Content = nil
		}
		add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Change{Change: change}})
		var named []int64
		if put.GetAppends() {
			named = w.Changes[slices.IndexFunc(w.Changes, func(c Change) bool { return c.Path == change.Path })].Content.keptSizes()
		} else if w.Skip && len(data) >= skippableBytes {
			named = Content{Size: int64(len(data))}.blockSizes()
		}
		for _, size := range named {
			known := &varvepb.Block{Sha256: fmt.Sprintf("%x", sha256.Sum256(data[:size])), Size: uint64(size)}
			add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Known{Known: known}})
			data, skippedBytes = data[size:], skippedBytes+size
		}
		if len(data) > 0 {
			add(&varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: uint64(len(data))}})
			body = append(body, data...)
		}
		if put != nil {
			add(&varvepb.PublishPart{Part: &varvepb.PublishPart_EndCrc32C{EndCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))}})
		}
	}
	add(&varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: request.Options}})
	return body, skippedBytes
}

func malformed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %v", errMalformed, err)
}
