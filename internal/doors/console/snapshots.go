package console

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const manifestsAtOnce = 4

func (v *visit) snapshots() error {
	snapshots, err := call[varvepb.ListSnapshotsResponse](v, "ListSnapshots", &varvepb.ListSnapshotsRequest{Namespace: v.Namespace, From: v.Value("page")})
	if err != nil {
		return err
	}
	// A key for some snapshots sees neither the branches nor the newest version.
	if !v.Whole() {
		return v.show("snapshots", snapshotsPage{ListSnapshotsResponse: snapshots})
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
	return v.show("snapshots", snapshotsPage{snapshots, branches.Transactions, newest.At})
}

type snapshotsPage struct {
	*varvepb.ListSnapshotsResponse
	Branches []*varvepb.Transaction
	Newest   uint64
}

// Whole reports whether the visitor may read all of the namespace.
func (v *visit) Whole() bool { return v.Caller != nil && v.Caller.Sees(v.Namespace) }

// Published returns the path of a snapshot's public page, or "" if it has none.
func (v *visit) Published(snapshot string) string {
	if v.guard.Publication(v.Namespace, snapshot) == nil {
		return ""
	}
	return access.PublicationPrefix + v.Namespace + "/" + snapshot + "/"
}

// Parts returns the links to what a limited key opens in a namespace.
func (v *visit) Parts(namespace string) (parts []crumb) {
	there := visit{Namespace: namespace}
	for _, grant := range v.Caller.Parts(namespace) {
		scope := names.Scope{Namespace: namespace, Snapshot: grant.Snapshot, Folder: grant.Folder}
		parts = append(parts, crumb{scope.String(), there.Link("files", "at", grant.Snapshot, "path", grant.Folder)})
	}
	return parts
}

func (v *visit) pin() error {
	name, folder := strings.TrimSpace(v.Value("name")), asFolder(v.Value("folder"))
	if _, err := call[varvepb.Outcome](v, "CreateSnapshot", &varvepb.CreateSnapshotRequest{Namespace: v.Namespace, Ref: v.Ref, Name: name, Folder: folder}); err != nil {
		v.showFailure("pin", err)
		return nil
	}
	return v.redirect(v.Link("cite", "at", name))
}

func (v *visit) cite() error {
	cited, _, err := v.citation()
	if err != nil {
		return err
	}
	return v.show("cite", cited)
}

// citation also returns the length of the manifest. It lists the files unless the snapshot is published, which has done that once.
func (v *visit) citation() (_ *cite.Citation, manifestBytes uint64, _ error) {
	cited, err := v.findSnapshot()
	if err != nil {
		return nil, 0, err
	}
	if published := v.guard.Publication(v.Namespace, v.Ref); published != nil && published.Version == cited.Version {
		return cite.OfPublication(published), published.ManifestBytes, nil
	}
	release, err := v.takeManifestTurn()
	if err != nil {
		return nil, 0, err
	}
	defer release()
	var length cite.Length
	err = v.writeManifest(cited, &length)
	return cited, uint64(length), err
}

// takeManifestTurn bounds the listings that strangers can have a gateway make.
func (v *visit) takeManifestTurn() (release func(), _ error) {
	if v.accessKey != "" {
		return func() {}, nil
	}
	select {
	case v.manifests <- struct{}{}:
		return func() { <-v.manifests }, nil
	case <-v.r.Context().Done():
	case <-time.After(retryFor):
	}
	return nil, errs.New(errs.Overloaded, "too many manifests are being fetched without an access key; try again shortly")
}

func (v *visit) manifest() error {
	cited, length, err := v.citation()
	if err != nil {
		return err
	}
	release, err := v.takeManifestTurn()
	if err != nil {
		return err
	}
	defer release()
	v.attach(v.Ref+".manifest", "")
	// A part must not pass for the whole. Under HTTP/1.0, which proxies speak, only its length shows that it is one.
	v.w.Header().Set("Content-Length", strconv.FormatUint(length, 10))
	if v.r.Method != http.MethodHead && v.writeManifest(cited, patient.Writer(v.w)) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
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
		Address: "varve://" + v.Namespace + "@" + s.Name + "/" + s.Folder, Namespace: v.Namespace, Snapshot: s.Name, Folder: s.Folder,
		// Version 0 was never committed.
		Version: s.Version, Date: time.UnixMilli(cmp.Or(s.CommittedUnixMs, s.CreatedUnixMs)).UTC(),
	}, nil
}

func (v *visit) writeManifest(cited *cite.Citation, w io.Writer) error {
	release := func() {}
	defer func() { release() }()
	return cited.WriteManifest(w, cite.Listed(v.Namespace, v.Ref, func(request *varvepb.ListRequest) (*varvepb.ListResponse, error) {
		release()
		release = func() {}
		page, err := call[varvepb.ListResponse](v, "List", request)
		if err != nil {
			return nil, err
		}
		// The page stays in memory for as long as the visitor takes over its lines.
		held, err := v.replies.Hold(v.r.Context(), v.accessKey, page.SizeVT())
		if err == nil {
			release = held
		}
		return page, err
	}))
}
