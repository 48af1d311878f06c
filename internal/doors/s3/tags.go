package s3

import (
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Tags belong to a version, which never changes. So to change them is a commit, of the same bytes (journal 434).

// splitTags returns an object's other headers, and its encoded tags.
func splitTags(headers []string) (others []string, tags string) {
	if n := len(headers) - 2; n >= 0 && headers[n] == commit.TagsHeader {
		return headers[:n], headers[n+1]
	}
	return headers, ""
}

// withTags replaces those among an object's headers.
func withTags(headers []string, tags string) []string {
	others, _ := splitTags(headers)
	if tags == "" {
		return others
	}
	return append(slices.Clip(others), commit.TagsHeader, tags)
}

func decodeTags(tags string) url.Values {
	decoded, _ := url.ParseQuery(tags) // They were checked as they were written.
	return decoded
}

// acceptTags takes the result of their check. A gateway of the release before would neither show nor copy them.
func (r *request) acceptTags(tags string, malformed error) (string, error) {
	switch {
	case malformed != nil:
		return "", refusal(http.StatusBadRequest, "InvalidTag", "%s", errs.From(malformed, errs.Invalid).Message)
	case tags != "" && !r.gateway.Namespaces.HasLevel(level.Three):
		return "", notImplemented("tags before `varve upgrade finish`")
	}
	return tags, nil
}

// givenTags returns those of the request's header.
func (r *request) givenTags() (string, error) {
	given := r.Header[commit.TagsHeader]
	switch len(given) {
	case 0:
		return "", nil
	case 1:
		return r.acceptTags(commit.CheckTags(given[0]))
	}
	return "", invalidArgument("%s must be given once", commit.TagsHeader)
}

// tagsOfCopy takes the source's headers. Tags follow a directive of their own, whatever becomes of the metadata.
func (r *request) tagsOfCopy(source []string) (string, error) {
	if r.Header.Get(commit.TagsHeader+"-Directive") == "REPLACE" {
		return r.givenTags()
	}
	_, tags := splitTags(source)
	return tags, nil
}

func (r *request) getTagging() error {
	d, err := r.find(r.gateway.Reads.Peek, r.address(pb.Detail_DETAIL_OBJECT))
	if err != nil {
		return err
	}
	_, encoded := splitTags(d.Object().Headers)
	tags, document := decodeTags(encoded), s3response.Tagging{}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: key, Value: tags.Get(key)})
	}
	r.setVersionID(headerVersionID, d.File.Version)
	return r.reply(document)
}

func (r *request) putTagging() error {
	var document struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  *s3response.TagSet
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	if document.TagSet == nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	given := url.Values{}
	for _, tag := range document.TagSet.Tags {
		given.Add(tag.Key, tag.Value)
	}
	tags, err := r.acceptTags(commit.EncodeTags(given))
	if err != nil {
		return err
	}
	return r.retagOnce(tags)
}

func (r *request) deleteTagging() error {
	if err := r.retagOnce(""); err != nil {
		return err
	}
	r.w.WriteHeader(http.StatusNoContent)
	return nil
}

// retagOnce keeps an SDK's repeat from tagging an object that has replaced the one that its first attempt tagged.
func (r *request) retagOnce(tags string) error {
	r.asked, r.keep = fmt.Sprintf("tags %q %q", r.key, tags), func(*pb.Object) []byte { return []byte("tagged") }
	earlier, err := r.findEarlier(r.retag(tags))
	if earlier != nil {
		r.setVersionID(headerVersionID, earlier.Version)
	}
	return err
}

// retag makes no version if the object has those tags.
func (r *request) retag(tags string) error {
	d, err := r.find(r.gateway.Reads.Peek, r.address(pb.Detail_DETAIL_BLOCKS))
	if err != nil {
		return err
	}
	old := d.Object()
	if _, had := splitTags(old.Headers); had == tags {
		r.setVersionID(headerVersionID, d.File.Version)
		return nil
	}
	o := &pb.Object{Etag: old.Etag, ChecksumAlgorithm: old.ChecksumAlgorithm, Checksum: old.Checksum, Parts: old.Parts, Headers: withTags(old.Headers, tags)}
	change := newPut(r.key, &varvepb.Put{ContentType: d.File.ContentType, Metadata: d.File.Metadata}, o)
	change.Blocks, change.Reuse = d.Blocks(), (&source{Download: d}).reuse()
	ifUnchanged(change, d.File) // It must not bring the old bytes back over a write that comes between.
	return r.writeObject(change, nil)
}
