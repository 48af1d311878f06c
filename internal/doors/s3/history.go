package s3

import (
	"encoding/xml"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// history is a listing of versions. The library's would date them in whole seconds, and give all the markers first.
type history struct {
	s3response.ListVersionsResult
	Events []event
}

// event is a Version or a DeleteMarker.
type event struct {
	kind string
	plainVersion
	LastModified string
}

func (e event) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	type fields event
	return encoder.EncodeElement(fields(e), xml.StartElement{Name: xml.Name{Local: e.kind}})
}

// plainVersion lacks the library's way of writing it.
type plainVersion s3response.ObjectVersion

// dater dates no two entries of a key alike, since tools order them by that, and rclone takes a marker for the later of a tie.
// It has the last one's true time, and how much earlier that was dated.
type dater struct {
	path            string
	unixMs, earlyMs int64
}

// next takes a key's entries from the newest to the oldest.
func (d *dater) next(file *varvepb.File) time.Time {
	var earlyMs int64
	if d.path == file.Path {
		earlyMs = max(0, file.ModifiedUnixMs-(d.unixMs-d.earlyMs-1))
	}
	*d = dater{file.Path, file.ModifiedUnixMs, earlyMs}
	return time.UnixMilli(d.unixMs - d.earlyMs).UTC()
}

// datesUpTo is for a page that begins among a key's entries. It dates those that came just before, as far as one look reaches,
// since a marker that a client has made itself says nothing of them.
func (r *request) datesUpTo(marker *pb.Listing, at uint64, earlyMs int64) (dates dater, _ error) {
	l := &listing{prefix: marker.After, limit: versionsPerLook, spelling: spelling{encoding: types.EncodingTypeUrl}}
	if err := r.fill(l, &pb.Listing{At: at, After: marker.After, AfterVersion: marker.AfterVersion + versionsPerLook}, true); err != nil {
		return dates, err
	}
	for _, entry := range l.entries {
		if entry.File.Path == marker.After && entry.File.Version >= marker.AfterVersion {
			dates.next(entry.File)
		}
	}
	dates.earlyMs = max(dates.earlyMs, earlyMs)
	return dates, nil
}

func (r *request) eventsOf(l *listing, dates *dater) (events []event) {
	for _, entry := range l.entries {
		o := l.object(entry, r.owner())
		e := event{kind: "DeleteMarker", LastModified: dates.next(entry.File).Format("2006-01-02T15:04:05.000Z")}
		e.Key, e.VersionId, e.IsLatest, e.Owner = o.Key, new(r.versionID(entry.File.Version)), &entry.Latest, o.Owner
		if !entry.Deleted {
			e.kind, e.ETag, e.Size, e.StorageClass = "Version", o.ETag, o.Size, types.ObjectVersionStorageClassStandard
			e.ChecksumAlgorithm, e.ChecksumType = o.ChecksumAlgorithm, o.ChecksumType
		}
		events = append(events, e)
	}
	return events
}
