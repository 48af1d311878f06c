package s3

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// listing is what all of them are asked, and what they found.
type listing struct {
	prefix, delimiter string
	limit             int32
	spelling

	entries []*pb.Listed
	folders []types.CommonPrefix
	// last is the last page that was read, and says where to go on.
	last *pb.Listing
}

func (r *request) newListing(limit utils.LimiterType) (l *listing, err error) {
	l = &listing{prefix: r.query.Get("prefix"), delimiter: r.query.Get("delimiter")}
	if l.spelling, err = r.askedSpelling(); err != nil {
		return nil, err
	}
	l.limit, err = utils.ParseMaxLimiter(r.query.Get(string(limit)), limit)
	return l, err
}

// fill reads pages of one version until it has as many entries as were asked for. If that version expires, the listing ends: to go on
// at another would be to miss a file that has been moved meanwhile.
func (r *request) fill(l *listing, from *pb.Listing, versions bool) error {
	if l.last = from; l.limit == 0 {
		return r.checkBucket(r.location)
	}
	for more := true; more; more = l.last.More && l.count() < l.limit {
		ref := r.ref
		if names.IsMoving(ref) && l.last.At != 0 {
			ref = names.VersionRef(l.last.At)
		}
		page, err := r.gateway.Reads.ListObjects(r.ctx, r.namespace, ref, &pb.ListObjects{
			Prefix: l.prefix, Delimiter: l.delimiter, After: l.last.After, AfterVersion: l.last.AfterVersion,
			Limit: uint32(l.limit - l.count()), Versions: versions, Began: l.last.Began,
		})
		if errs.Is(err, errs.NotFound) && ref != r.ref {
			return r.errListingExpired(from)
		} else if err != nil {
			return err
		}
		if !strings.HasPrefix(l.prefix, page.Folder) { // A tool that syncs would delete all that the listing lacks.
			return refusal(http.StatusForbidden, "AccessDenied", "%s is a snapshot of only the folder %q; list that", r.bucket, page.Folder)
		}
		for _, entry := range page.Entries {
			if err := l.check(entry.File.Path); err != nil {
				return err
			}
			l.add(entry)
		}
		l.last = page
	}
	r.setAt(l.last.At)
	return nil
}

// errListingExpired is no 404, which tools would take for an empty folder.
func (r *request) errListingExpired(from *pb.Listing) error {
	if err := r.checkBucket(r.location); err != nil {
		return err
	}
	if from.At == 0 {
		return errs.New(errs.Unavailable, "the version expired while it was being listed; nothing was applied")
	}
	return refusal(http.StatusGone, "ListingExpired", "the listing began at version %d, which has expired; begin it again, or list a snapshot", from.At)
}

func (l *listing) add(entry *pb.Listed) {
	if entry.RolledUp {
		l.folders = append(l.folders, types.CommonPrefix{Prefix: new(l.encode(entry.File.Path))})
	} else {
		l.entries = append(l.entries, entry)
	}
}

func (l *listing) count() int32 { return int32(len(l.entries) + len(l.folders)) }

// markerSeparator is in no key, since none has an empty part.
const markerSeparator = "//~"

// next is where a listing that was cut short goes on. The older kinds have no token, so their marker is a key, and then the
// version, the namespace's ID, and in a transaction the first page's moment.
func (r *request) next(l *listing) *string {
	if !l.last.More {
		return nil
	}
	marker := fmt.Sprintf("%s%s%d.%d", l.last.After, markerSeparator, l.last.At, bind.Found(r.ctx).GetId())
	if l.last.Began != 0 {
		marker += fmt.Sprint(".", l.last.Began)
	}
	return new(l.encode(marker))
}

// followMarker keeps the request to the marker's namespace. It also takes a key alone, after which a new listing begins.
func (r *request) followMarker(marker string) *pb.Listing {
	if i := strings.LastIndex(marker, markerSeparator); i >= 0 {
		version, rest, _ := strings.Cut(marker[i+len(markerSeparator):], ".")
		id, moment, _ := strings.Cut(rest, ".")
		at, versionErr := strconv.ParseUint(version, 10, 64)
		began, momentErr := strconv.ParseUint(cmp.Or(moment, "0"), 10, 64)
		if namespaceID, err := strconv.ParseUint(id, 10, 64); cmp.Or(versionErr, momentErr, err) == nil && namespaceID != 0 {
			r.keepTo(namespaceID)
			return &pb.Listing{At: at, After: marker[:i], Began: began}
		}
	}
	r.keepTo(0)
	return &pb.Listing{After: marker}
}

// owner is the namespace, since objects belong to no key.
func (r *request) owner() *types.Owner {
	return &types.Owner{ID: &r.namespace, DisplayName: &r.namespace}
}

func (l *listing) object(entry *pb.Listed, owner *types.Owner) s3response.Object {
	o := s3response.Object{
		Key: new(l.encode(entry.File.Path)), Size: new(int64(entry.File.Size)), ETag: new(quoted(entry.Object.GetEtag())),
		LastModified: new(inSeconds(entry.File.ModifiedUnixMs)), StorageClass: types.ObjectStorageClassStandard, Owner: owner,
	}
	if entry.Object.GetChecksum() != "" {
		o.ChecksumAlgorithm = []types.ChecksumAlgorithm{types.ChecksumAlgorithm(entry.Object.ChecksumAlgorithm)}
		o.ChecksumType = types.ChecksumType(checksumType(entry.Object))
	}
	return o
}

func (l *listing) objects(owner *types.Owner) (objects []s3response.Object) {
	for _, entry := range l.entries {
		objects = append(objects, l.object(entry, owner))
	}
	return objects
}

func (r *request) listObjects() error {
	l, err := r.newListing(utils.LimiterTypeMaxKeys)
	if err != nil {
		return err
	}
	marker := r.query.Get("marker")
	if err := r.fill(l, r.followMarker(marker), false); err != nil {
		return err
	}
	return r.reply(s3response.ListObjectsResult{
		Name: &r.bucket, Prefix: new(l.encode(l.prefix)), Delimiter: optional(l.encode(l.delimiter)), MaxKeys: &l.limit, EncodingType: l.encoding,
		Marker: new(l.encode(marker)), NextMarker: r.next(l), IsTruncated: &l.last.More, Contents: l.objects(r.owner()), CommonPrefixes: l.folders,
	})
}

func (r *request) listObjectsV2() error {
	l, err := r.newListing(utils.LimiterTypeMaxKeys)
	if err != nil {
		return err
	}
	startAfter, token := r.query.Get("start-after"), r.query.Get("continuation-token")
	from, namespaceID := &pb.Listing{After: startAfter}, uint64(0)
	if token != "" {
		from, namespaceID, err = parseToken(token)
	}
	if err != nil {
		return err
	}
	r.keepTo(namespaceID)
	if err := r.fill(l, from, false); err != nil {
		return err
	}
	var owner *types.Owner
	if r.query.Get("fetch-owner") == "true" {
		owner = r.owner()
	}
	result := s3response.ListObjectsV2Result{
		Name: &r.bucket, Prefix: new(l.encode(l.prefix)), Delimiter: optional(l.encode(l.delimiter)), MaxKeys: &l.limit, EncodingType: l.encoding,
		StartAfter: optional(l.encode(startAfter)), IsTruncated: &l.last.More, KeyCount: new(l.count()), Contents: l.objects(owner), CommonPrefixes: l.folders,
	}
	if r.query.Has("continuation-token") {
		result.ContinuationToken = &token
	}
	if l.last.More {
		next := fmt.Sprintf("%d.%d.%d/%s", l.last.At, bind.Found(r.ctx).GetId(), l.last.Began, l.last.After)
		result.NextContinuationToken = new(base64.RawURLEncoding.EncodeToString([]byte(next)))
	}
	return r.reply(result)
}

// parseToken reads the version that a listing began at, its namespace's ID, in a transaction its moment, and its last key. So its
// pages never show part of a commit, or go on in another bucket of the same name.
func parseToken(token string) (_ *pb.Listing, namespaceID uint64, _ error) {
	text, err := base64.RawURLEncoding.DecodeString(token)
	began, after, _ := strings.Cut(string(text), "/")
	version, rest, _ := strings.Cut(began, ".")
	id, entry, _ := strings.Cut(rest, ".")
	at, versionErr := strconv.ParseUint(version, 10, 64)
	namespaceID, idErr := strconv.ParseUint(cmp.Or(id, "0"), 10, 64)
	index, indexErr := strconv.ParseUint(cmp.Or(entry, "0"), 10, 64)
	if cmp.Or(err, versionErr, idErr, indexErr) != nil {
		return nil, 0, invalidArgument("the continuation token is not one that was given out")
	}
	return &pb.Listing{At: at, After: after, Began: index}, namespaceID, nil
}

// keepTo has the rest of the request mean the namespace of that ID. With 0 it means whichever has the name.
func (r *request) keepTo(namespaceID uint64) {
	r.ctx = bind.WithSame(r.ctx, &bind.Same{IDs: map[string]uint64{r.namespace: namespaceID}})
}
