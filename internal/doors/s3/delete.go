package s3

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxDeletions is S3's limit, and what one entry holds.
const maxDeletions = min(1000, schema.MaxPieceChanges)

// deletion is of one key, on the conditions that are not empty.
type deletion struct {
	Key                                     string
	VersionId, ETag, LastModifiedTime, Size string

	refusal error
}

// UnmarshalXML refuses a condition that is empty, unknown or given in two ways. To drop it would be to delete what it protects.
func (d *deletion) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var given struct {
		Elements []element `xml:",any"`
	}
	if err := decoder.DecodeElement(&given, &start); err != nil {
		return err
	}
	fields := map[string]*string{"Key": &d.Key, "VersionId": &d.VersionId, "ETag": &d.ETag, "LastModifiedTime": &d.LastModifiedTime, "Size": &d.Size}
	for _, e := range given.Elements {
		field := fields[e.XMLName.Local]
		if field == nil || e.Text == "" && field != &d.Key || *field != "" && *field != e.Text {
			return errs.New(errs.Invalid, "malformed deletion")
		}
		*field = e.Text
	}
	return nil
}

func (r *request) deleteObject() error {
	d := &deletion{
		Key: r.key, VersionId: r.query.Get("versionId"),
		ETag: r.Header.Get("If-Match"), LastModifiedTime: r.Header.Get("X-Amz-If-Match-Last-Modified-Time"), Size: r.Header.Get("X-Amz-If-Match-Size"),
	}
	version, err := r.deleteOrFence([]*deletion{d})
	if version != 0 {
		r.setVersionID(headerVersionID, version)
		r.w.Header().Set("X-Amz-Delete-Marker", "true")
	}
	return r.noContent(cmp.Or(err, d.refusal))
}

func (r *request) deleteObjects() error {
	var asked struct {
		XMLName   xml.Name `xml:"Delete"`
		Quiet     bool
		Deletions []*deletion `xml:"Object"`
	}
	if err := r.readXML(&asked); err != nil {
		return err
	}
	if len(asked.Deletions) == 0 || len(asked.Deletions) > maxDeletions {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	for _, d := range asked.Deletions {
		if err := r.writer.MayChange(r.ctx, r.ref, &varvepb.Change{Path: d.Key}); err != nil {
			return err
		}
	}
	// The reply repeats the keys, escaped, and cannot be refused once they are deleted.
	replyBytes := 0
	for _, d := range asked.Deletions {
		replyBytes += 5*(len(d.Key)+len(d.VersionId)) + 256
	}
	release, err := r.replies.Hold(r.ctx, r.caller.Name(), replyBytes)
	if err != nil {
		return err
	}
	defer release()
	version, err := r.deleteOrFence(asked.Deletions)
	if err != nil {
		return err
	}
	var result s3response.DeleteResult
	for _, d := range asked.Deletions {
		if d.refusal != nil {
			why := translate(d.refusal).BaseError()
			result.Error = append(result.Error, types.Error{Key: &d.Key, VersionId: optional(d.VersionId), Code: &why.Code, Message: &why.Description})
		} else if !asked.Quiet {
			deleted := types.DeletedObject{Key: &d.Key, VersionId: optional(d.VersionId)}
			if version != 0 {
				deleted.DeleteMarker, deleted.DeleteMarkerVersionId = new(true), new(r.versionID(version))
			}
			result.Deleted = append(result.Deleted, deleted)
		}
	}
	return r.reply(result)
}

func (d *deletion) conditional() bool { return d.VersionId+d.ETag+d.LastModifiedTime+d.Size != "" }

// deleteOrFence fences a call that has succeeded by finding nothing to delete.
func (r *request) deleteOrFence(deletions []*deletion) (version uint64, err error) {
	version, err = r.deleteOnce(deletions)
	if err == nil && r.outcome == nil && !r.final {
		err = r.fence("there was nothing to delete")
	}
	return version, err
}

// deleteOnce gives a repeat the first answer, although the conditions have been held against other objects by then.
func (r *request) deleteOnce(deletions []*deletion) (version uint64, err error) {
	if !slices.ContainsFunc(deletions, (*deletion).conditional) {
		return r.deleteAll(deletions)
	}
	asked := sha256.New()
	for _, d := range deletions {
		_, _ = fmt.Fprintf(asked, "%q %q %q %q %q", d.Key, d.VersionId, d.ETag, d.LastModifiedTime, d.Size) // A hash takes all.
	}
	// The reply has a byte for each deletion: its refusal's place here.
	refusals := []error{nil, errHistory(), s3err.GetAPIError(s3err.ErrPreconditionFailed)}
	r.asked, r.keep = fmt.Sprintf("delete %x", asked.Sum(nil)), func(*pb.Object) (reply []byte) {
		for _, d := range deletions {
			reply = append(reply, byte(slices.IndexFunc(refusals, func(refusal error) bool { return errors.Is(d.refusal, refusal) })))
		}
		return reply
	}
	version, err = r.deleteAll(deletions)
	var refused error
	for _, d := range deletions {
		refused = cmp.Or(refused, d.refusal)
	}
	earlier, failure := r.findEarlier(cmp.Or(err, refused))
	if earlier == nil {
		if err == nil && errors.Is(failure, refused) {
			failure = nil // It is only that key's.
		}
		return version, failure
	}
	for i, place := range earlier.Attempt.Reply {
		deletions[i].refusal = refusals[place]
	}
	r.final = true
	return earlier.Version, nil
}

// deleteAll makes one commit of the deletions that are not refused. It makes no version if there was nothing to delete.
func (r *request) deleteAll(deletions []*deletion) (version uint64, err error) {
	changes, err := r.planDeletions(deletions)
	if err != nil {
		return 0, err
	} else if len(changes) == 0 {
		return 0, r.checkBucket(r.location)
	}
	version, err = r.publish(r.ref, nil, changes...)
	switch e := errs.From(err, errs.Unknown); {
	case lostRace(err):
		// What came between may have left every condition false, or may have the very ETag that was asked for.
		changes, err = r.planDeletions(deletions)
		if err == nil && len(changes) > 0 {
			err = errRace()
		}
		return 0, err
	case e.GetCode() == errs.NotFound && e.Settled && !e.StaleRequest && r.ref == "":
		return 0, nil // The log found none of the keys.
	}
	return version, err
}

func (r *request) planDeletions(deletions []*deletion) (changes []*pb.Change, _ error) {
	for _, d := range deletions {
		change, err := r.planDeletion(d)
		if err != nil {
			return nil, err
		} else if change != nil {
			changes = append(changes, change)
		}
	}
	return changes, nil
}

// planDeletion returns no change if the deletion is refused, or has nothing to do. An error fails them all.
// A condition on an absent object is false, or two deletions could both win on it.
func (r *request) planDeletion(d *deletion) (*pb.Change, error) {
	if d.VersionId != "" {
		d.refusal = errHistory()
		return nil, nil
	}
	if namespace.CheckKey(d.Key) != nil {
		if d.conditional() {
			d.refusal = s3err.GetAPIError(s3err.ErrPreconditionFailed)
		}
		return nil, nil // No object has that key.
	}
	gone := &varvepb.Delete{MissingOk: !d.conditional()}
	change := &pb.Change{Change: &varvepb.Change{Path: d.Key, Op: &varvepb.Change_Delete{Delete: gone}}, Object: &pb.Object{}}
	if gone.MissingOk {
		return change, nil
	}
	found, err := r.gateway.Reads.Peek(r.ctx, locate(r.bucket, d.Key).address(pb.Detail_DETAIL_OBJECT))
	switch {
	case err != nil && !noSuchKey(err):
		return nil, err
	case err != nil || d.ETag != "" && !matches(d.ETag, found) || d.Size != "" && d.Size != strconv.FormatUint(found.File.Size, 10) ||
		d.LastModifiedTime != "" && !sameSecond(d.LastModifiedTime, modified(found)):
		d.refusal = s3err.GetAPIError(s3err.ErrPreconditionFailed)
		return nil, nil
	}
	ifUnchanged(change, found.File)
	return change, nil
}

func sameSecond(date string, t time.Time) bool {
	parsed, err := http.ParseTime(date)
	if err != nil {
		parsed, err = time.Parse(time.RFC3339, date)
	}
	return err == nil && parsed.Unix() == t.Unix()
}

// errHistory is S3's answer for a locked object. The newest version gets it too: a commit could hide that one, but someone
// who removes a leaked file by its version ID would take the success to mean that it no longer reads.
func errHistory() error {
	return refusal(http.StatusForbidden, "AccessDenied", "a version cannot be deleted, and stays readable until it expires. "+
		"To take the object out of the newest version, delete it by its object key alone")
}
