package s3

import (
	"encoding/xml"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"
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

// eventsOf dates no two of a key alike, since tools order them by that, and rclone takes a marker for the later of a tie.
func (r *request) eventsOf(l *listing) (events []event) {
	var unixMs int64
	for i, entry := range l.entries {
		if i > 0 && l.entries[i-1].File.Path == entry.File.Path {
			unixMs = min(unixMs-1, entry.File.ModifiedUnixMs)
		} else {
			unixMs = entry.File.ModifiedUnixMs
		}
		o := l.object(entry, r.owner())
		e := event{kind: "DeleteMarker", LastModified: time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")}
		e.Key, e.VersionId, e.IsLatest, e.Owner = o.Key, new(r.versionID(entry.File.Version)), &entry.Latest, o.Owner
		if !entry.Deleted {
			e.kind, e.ETag, e.Size, e.StorageClass = "Version", o.ETag, o.Size, types.ObjectVersionStorageClassStandard
			e.ChecksumAlgorithm, e.ChecksumType = o.ChecksumAlgorithm, o.ChecksumType
		}
		events = append(events, e)
	}
	return events
}
