package console

import (
	"cmp"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (v *visit) snapshots() error {
	snapshots, err := call[varvepb.ListSnapshotsResponse](v, "ListSnapshots", &varvepb.ListSnapshotsRequest{Namespace: v.Namespace, From: v.Value("page")})
	if err != nil {
		return err
	}
	branches, err := call[varvepb.ListTransactionsResponse](v, "ListTransactions", &varvepb.ListTransactionsRequest{Namespace: v.Namespace, Branches: true})
	if err != nil {
		return err
	}
	// The form names a version, so that sending it twice asks for the same one.
	newest, err := v.firstFile("", "/")
	if err != nil {
		return err
	}
	return v.show("snapshots", struct {
		*varvepb.ListSnapshotsResponse
		Branches []*varvepb.Transaction
		Newest   uint64
	}{snapshots, branches.Transactions, newest.At})
}

func (v *visit) pin() error {
	name := strings.TrimSpace(v.Value("name"))
	if _, err := call[varvepb.Outcome](v, "CreateSnapshot", &varvepb.CreateSnapshotRequest{Namespace: v.Namespace, Ref: v.Ref, Name: name}); err != nil {
		v.showFailure("pin", err)
		return nil
	}
	return v.redirect(v.Link("cite", "at", name))
}

func (v *visit) cite() error {
	cited, err := v.findSnapshot()
	if err == nil {
		err = cited.WriteManifest(io.Discard, v.citedFiles())
	}
	if err != nil {
		return err
	}
	return v.show("cite", cited)
}

func (v *visit) manifest() error {
	cited, err := v.findSnapshot()
	if err != nil {
		return err
	}
	// A part must not pass for the whole. Under HTTP/1.0, which proxies speak, only its length shows that it is one.
	var length byteCount
	if err := cited.WriteManifest(&length, v.citedFiles()); err != nil {
		return err
	}
	v.attach(v.Ref+".manifest", "")
	v.w.Header().Set("Content-Length", strconv.FormatInt(int64(length), 10))
	if cited.WriteManifest(patient.Writer(v.w), v.citedFiles()) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

type byteCount int64

func (c *byteCount) Write(data []byte) (int, error) {
	*c += byteCount(len(data))
	return len(data), nil
}

func (v *visit) findSnapshot() (*cite.Citation, error) {
	list, err := call[varvepb.ListSnapshotsResponse](v, "ListSnapshots", &varvepb.ListSnapshotsRequest{Namespace: v.Namespace, From: v.Ref})
	if err != nil {
		return nil, err
	}
	if len(list.Snapshots) == 0 || list.Snapshots[0].Name != v.Ref {
		return nil, errs.New(errs.NotFound, "%s has no snapshot %.80q", v.Namespace, v.Ref)
	}
	s := list.Snapshots[0]
	return &cite.Citation{
		Address: "varve://" + v.Namespace + "@" + s.Name + "/", Namespace: v.Namespace, Snapshot: s.Name,
		// Version 0 was never committed.
		Version: s.Version, Date: time.UnixMilli(cmp.Or(s.CommittedUnixMs, s.CreatedUnixMs)).UTC(),
	}, nil
}

func (v *visit) citedFiles() iter.Seq2[cite.File, error] {
	return func(yield func(cite.File, error) bool) {
		request := &varvepb.ListRequest{Namespace: v.Namespace, Ref: v.Ref, Recursive: true, Blocks: true}
		release := func() {}
		defer func() { release() }()
		for {
			list, err := call[varvepb.ListResponse](v, "List", request)
			if release(); err == nil {
				// The page stays in memory for as long as the visitor takes over its lines.
				release, err = v.replies.Hold(v.r.Context(), v.accessKey, list.SizeVT())
			}
			if err != nil {
				release = func() {}
				yield(cite.File{}, err)
				return
			}
			for _, listed := range list.Files {
				file := cite.File{Path: listed.Path, Size: int64(listed.Size)}
				for _, b := range listed.Blocks {
					file.Blocks = append(file.Blocks, cite.Block{SHA256: b.Sha256, Size: int64(b.Size)})
				}
				if !yield(file, nil) {
					return
				}
			}
			if request.From = list.Next; len(list.Next) == 0 {
				return
			}
		}
	}
}
