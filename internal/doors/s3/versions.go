package s3

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// An object's version ID is the ref of the commit that wrote it, such as v42. What a transaction has written has none yet.
const noVersionID = "null"

const versionsPerLook = 1000

// versionID is of the namespace that the request has last used. One whose name was another's before binds its IDs to itself,
// so that no two of a name give the same.
func (r *request) versionID(version uint64) string {
	if version == 0 {
		return noVersionID
	} else if ns := bind.Found(r.ctx); ns.GetSuccessor() || r.isOldSuccessor(ns) {
		return names.BoundRef(version, ns.Id)
	}
	return names.VersionRef(version)
}

// isVersionID takes a bound ID in any bucket, since it can be no other's.
func (r *request) isVersionID(id string, version uint64) bool {
	return id == r.versionID(version) || version != 0 && id == names.BoundRef(version, bind.Found(r.ctx).GetId())
}

// isOldSuccessor spares a listing a search of the map for each version.
func (r *request) isOldSuccessor(ns *clusterpb.Namespace) bool {
	if r.searched != ns {
		r.searched, r.oldSuccessor = ns, r.gateway.Namespaces.IsOldSuccessor(ns)
	}
	return r.oldSuccessor
}

func parseVersionID(id string) (uint64, error) {
	plain, _ := names.Unbind(id)
	ref, err := names.ParseRef(plain)
	if id != noVersionID && (err != nil || ref.Version == 0 || ref.Back != 0) {
		return 0, s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, id)
	}
	return ref.Version, nil
}

// errEmptyVersionID is for a variable that was never set. To take it for no version would be to read or delete the newest.
func errEmptyVersionID() error { return invalidArgument("a version ID must not be empty") }

func (r *request) setVersionID(header string, version uint64) {
	if version != 0 {
		r.w.Header().Set(header, r.versionID(version))
	}
}

// setAt tells a reader which version of the namespace it saw, so that it can go on in that one's bucket.
func (r *request) setAt(version uint64) {
	r.w.Header().Set(varvepb.HeaderAt, strconv.FormatUint(version, 10))
}

// opener is the gateway's Open or Peek.
type opener func(context.Context, read.Address) (*read.Download, error)

// openVersion finds an object, at a version ID unless that is empty. The commit that wrote it may have expired while the object
// lived on: at the bucket's own ref, at the newest version, until the commit that replaced it, or in a snapshot.
func (r *request) openVersion(open opener, a read.Address, id string) (*read.Download, error) {
	if id == "" {
		return open(r.ctx, a)
	}
	version, err := parseVersionID(id)
	if err != nil {
		return nil, err
	}
	onlyFolder, err := r.checkReached(a, version)
	if err != nil {
		return nil, err
	}
	at := func(ref string) (*read.Download, error) {
		a.Ref = ref
		d, err := open(r.ctx, a)
		if err == nil && !r.isVersionID(id, d.File.Version) {
			d.Close()
			if id == names.VersionRef(d.File.Version) && r.isOldSuccessor(bind.Found(r.ctx)) {
				return nil, invalidArgument("a deleted bucket of this name may have given the version ID %s too; this bucket's is now %s", id, r.versionID(version))
			}
			another := errs.New(errs.NotFound, "it is another version")
			another.Paths = []*varvepb.PathVersion{{Path: a.Path}}
			return nil, another
		}
		return d, err
	}
	if !r.caller.Allows(access.ToRead(a.Namespace, "", a.Path)) {
		// A snapshot's key opens no history, so it gets the object only as the snapshot has it.
		d, err := at(a.Ref)
		if noSuchKey(err) {
			err = s3err.GetNoSuchVersionErr(a.Path, id)
		}
		return d, err
	}
	if onlyFolder { // It has no history, and nothing outside its folder may be read through it.
		d, err := at(a.Ref)
		if errs.Is(err, errs.NotFound) {
			return nil, s3err.GetNoSuchVersionErr(a.Path, id)
		}
		return d, err
	}
	for _, ref := range slices.Compact([]string{names.VersionRef(version), a.Ref, ""}) {
		if d, err := at(ref); !errs.Is(err, errs.NotFound) {
			return d, err
		}
	}
	switch holder, err := r.lastHolder(a, version); {
	case err != nil:
		return nil, err
	case holder != "":
		if d, err := at(holder); !errs.Is(err, errs.NotFound) {
			return d, err
		}
	}
	ns, err := r.gateway.Namespaces.GetNamespace(r.ctx, &varvepb.GetNamespaceRequest{Name: a.Namespace})
	if err != nil {
		return nil, err
	}
	if version == 0 || version >= ns.Oldest {
		return nil, s3err.GetNoSuchVersionErr(a.Path, id)
	}
	// A snapshot may be removed meanwhile, and the next may have the object too.
	snapshots, err := r.snapshotsBetween(a.Namespace, version, ns.Oldest)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		if d, err := at(snapshot.Name); !errs.Is(err, errs.NotFound) {
			return d, err
		} else if noSuchKey(err) {
			break
		}
	}
	return nil, errGone("version %d has expired, and no version that is kept has %.200q as it was then", version, a.Path)
}

// snapshotsBetween returns those of the versions from one up to another, the oldest first.
func (r *request) snapshotsBetween(namespace string, first, end uint64) (found []*varvepb.Snapshot, _ error) {
	for from, more := "", true; more; more = from != "" {
		page, err := r.gateway.Reads.ListSnapshots(r.ctx, &varvepb.ListSnapshotsRequest{Namespace: namespace, From: from})
		if err != nil {
			return nil, err
		}
		others := func(s *varvepb.Snapshot) bool { return s.Version < first || s.Version >= end }
		found, from = append(found, slices.DeleteFunc(page.Snapshots, others)...), page.Next
	}
	slices.SortFunc(found, func(a, b *varvepb.Snapshot) int { return cmp.Compare(a.Version, b.Version) })
	return found, nil
}

// lastHolder returns the ref of a version that may still have what the given one wrote: one that thinning keeps, or else that before
// the next which wrote or deleted the object. It is "" if there is none.
func (r *request) lastHolder(a read.Address, version uint64) (ref string, err error) {
	for asked := (&pb.ListObjects{Prefix: a.Path, Versions: true, Limit: versionsPerLook}); ; {
		page, err := r.gateway.Reads.ListObjects(r.ctx, a.Namespace, "", asked)
		if err != nil {
			return "", err
		}
		for _, entry := range page.Entries {
			if entry.File.Path == a.Path && entry.File.Version == version && entry.KeptIn != 0 {
				return names.VersionRef(entry.KeptIn), nil
			}
			if entry.File.Path != a.Path || entry.File.Version <= version {
				return ref, nil
			}
			ref = names.RefBefore(entry.File.Version)
		}
		if !page.More || page.After != a.Path {
			return ref, nil
		}
		asked.After, asked.AfterVersion = page.After, page.AfterVersion
	}
}

// checkReached keeps a snapshot's bucket, or any other with a ref, from serving what was written after it.
func (r *request) checkReached(a read.Address, version uint64) (onlyFolder bool, _ error) {
	if a.Ref == "" {
		return false, nil
	}
	page, err := r.gateway.Reads.ListObjects(r.ctx, a.Namespace, a.Ref, &pb.ListObjects{Prefix: "/"})
	if err == nil && version > page.At {
		return false, s3err.GetNoSuchVersionErr(a.Path, r.versionID(version))
	}
	return page.GetFolder() != "", err
}

func (r *request) listVersions() error {
	l, err := r.newListing(utils.LimiterTypeMaxKeys)
	if err != nil {
		return err
	}
	// Its own writes have no versions, so the list would give what they have replaced or deleted as the latest.
	if branch, err := r.gateway.Reads.IsBranch(r.ctx, r.namespace, r.ref); err != nil {
		return err
	} else if branch || names.IsTransaction(r.ref) {
		return notImplemented("listing the versions of a transaction or a branch; list its objects, or the namespace's versions")
	}
	from, id := r.followMarker(r.query.Get("key-marker")), r.query.Get("version-id-marker")
	// Only a transaction's listing has a moment of its own, so here that place of the marker says how early its entry was dated.
	earlyMs := int64(from.Began)
	from.Began = 0
	if id != "" {
		if from.AfterVersion, err = parseVersionID(id); err != nil {
			return err
		}
	}
	result := s3response.ListVersionsResult{
		Name: &r.bucket, Prefix: new(l.encode(l.prefix)), Delimiter: optional(l.encode(l.delimiter)), MaxKeys: &l.limit, EncodingType: l.encoding,
		KeyMarker: new(l.encode(r.query.Get("key-marker"))), VersionIdMarker: &id,
	}
	if err := r.fill(l, from, true); err != nil {
		return err
	}
	var dates dater
	if len(l.entries) > 0 && l.entries[0].File.Path == from.After {
		if dates, err = r.datesUpTo(from, l.last.At, earlyMs); err != nil {
			return err
		}
	}
	events := r.eventsOf(l, &dates)
	if dates.path == l.last.After {
		l.last.Began = uint64(dates.earlyMs)
	}
	result.CommonPrefixes, result.IsTruncated, result.NextKeyMarker = l.folders, &l.last.More, r.next(l)
	if l.last.More {
		result.NextVersionIdMarker = new(r.versionID(l.last.AfterVersion))
	}
	return r.reply(history{result, events})
}
