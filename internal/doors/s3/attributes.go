package s3

import (
	"cmp"
	"encoding/xml"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This limit is S3's.
const maxMetadataBytes = 2 << 10

// byTurns yields a list of names and values.
func byTurns(list []string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for i := 1; i < len(list) && yield(list[i-1], list[i]); i += 2 {
		}
	}
}

// attributes returns what the request's headers say of the object that it writes.
func (r *request) attributes() (*varvepb.Put, *pb.Object, error) {
	put, o, metadataBytes := &varvepb.Put{ContentType: r.Header.Get("Content-Type"), Metadata: map[string]string{}}, &pb.Object{}, 0
	for header, values := range r.Header {
		if name, ok := strings.CutPrefix(header, metadataPrefix); ok {
			value := strings.Join(values, ",")
			put.Metadata[strings.ToLower(name)], metadataBytes = value, metadataBytes+len(name)+len(value)
		}
	}
	for _, name := range commit.KeptHeaders() {
		value := strings.Join(r.Header[name], ",")
		if name == "Content-Encoding" {
			value = withoutChunking(value)
		}
		if value != "" {
			o.Headers = append(o.Headers, name, value)
		}
	}
	switch kept := strings.Join(o.Headers, " "); {
	case metadataBytes > maxMetadataBytes:
		return nil, nil, s3err.GetMetadataTooLargeErr(metadataBytes, maxMetadataBytes)
	case len(kept) > commit.MaxKeptHeaderBytes || !utf8.ValidString(kept):
		return nil, nil, invalidArgument("an object's headers are at most %d bytes of UTF-8", commit.MaxKeptHeaderBytes)
	}
	tags, err := r.givenTags()
	o.Headers = withTags(o.Headers, tags)
	return put, o, err
}

// withoutChunking leaves out the encoding that was the request's and not the object's.
func withoutChunking(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(e string) bool { return strings.TrimSpace(e) == "aws-chunked" })
	return strings.TrimSpace(strings.Join(kept, ","))
}

func metadataList(metadata map[string]string) (list []string) {
	for _, name := range slices.Sorted(maps.Keys(metadata)) {
		list = append(list, name, metadata[name])
	}
	return list
}

type checksumAttribute struct {
	Sum          *element
	ChecksumType string
}

type partAttribute struct {
	PartNumber   int
	Size         uint64
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Sum          *element
}

// partsPage is common to the parts of an object and of an upload.
type partsPage struct {
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Parts                                            []partAttribute `xml:"Part"`
}

func newPartsPage(marker, limit string) (partsPage, error) {
	most, err := utils.ParseMaxLimiter(limit, utils.LimiterTypeMaxParts)
	after, markerErr := strconv.ParseUint(cmp.Or(marker, "0"), 10, 31)
	if markerErr != nil {
		err = invalidArgument("%.80q is not a part's number", marker)
	}
	return partsPage{PartNumberMarker: int(after), MaxParts: int(most)}, err
}

func (p *partsPage) add(part partAttribute) {
	p.Parts, p.NextPartNumberMarker = append(p.Parts, part), part.PartNumber
}

type objectParts struct {
	PartsCount int
	partsPage
}

func (r *request) getAttributes() error {
	asked, err := utils.ParseObjectAttributes(r.view)
	page, pageErr := newPartsPage(r.Header.Get("X-Amz-Part-Number-Marker"), r.Header.Get("X-Amz-Max-Parts"))
	if err = cmp.Or(err, pageErr); err != nil {
		return err
	}
	d, err := r.find(r.gateway.Reads.Peek, r.address(pb.Detail_DETAIL_BLOCKS))
	if err != nil {
		return err
	}
	o := d.Object()
	var result struct {
		XMLName            xml.Name `xml:"GetObjectAttributesResponse"`
		ETag, StorageClass string   `xml:",omitempty"`
		ObjectSize         *uint64
		Checksum           *checksumAttribute
		ObjectParts        *objectParts
	}
	for attribute := range asked {
		switch {
		case attribute == s3response.ObjectAttributesEtag:
			result.ETag = o.Etag
		case attribute == s3response.ObjectAttributesStorageClass:
			result.StorageClass = storageClass
		case attribute == s3response.ObjectAttributesObjectSize:
			result.ObjectSize = &d.File.Size
		case attribute == s3response.ObjectAttributesChecksum && o.Checksum != "":
			result.Checksum = &checksumAttribute{checksumElement(o.ChecksumAlgorithm, o.Checksum), checksumType(o)}
		case attribute == s3response.ObjectAttributesObjectParts && len(o.Parts) > 0:
			for i := page.PartNumberMarker; i < len(o.Parts) && len(page.Parts) < page.MaxParts; i++ {
				page.add(partAttribute{PartNumber: i + 1, Size: o.Parts[i].Size, Sum: checksumElement(o.ChecksumAlgorithm, o.Parts[i].Checksum)})
			}
			page.IsTruncated = page.PartNumberMarker+len(page.Parts) < len(o.Parts)
			result.ObjectParts = &objectParts{len(o.Parts), page}
		}
	}
	r.setVersionID(headerVersionID, d.File.Version)
	r.w.Header().Set("Last-Modified", modified(d).Format(http.TimeFormat))
	return r.reply(result)
}
