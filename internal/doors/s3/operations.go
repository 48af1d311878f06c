package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
)

// resource is what a request's path names.
type resource int

const (
	service resource = iota
	bucket
	object
)

// operation is one of S3's. The first that fits a request serves it.
type operation struct {
	method string
	on     resource
	// selector is a parameter that the query must have, and parameters are the others that it may have.
	selector   string
	parameters []string
	right      access.Right
	serve      func(*request) error
}

func (op *operation) takes(parameter string) bool {
	return parameter == op.selector || slices.Contains(op.parameters, parameter)
}

// resembles reports whether a parameter is one of the operation's, however its case and hyphens are spelt.
func (op *operation) resembles(parameter string) bool {
	plain := func(name string) string { return strings.ReplaceAll(strings.ReplaceAll(name, "-", ""), "_", "") }
	given := plain(parameter)
	same := func(name string) bool { return strings.EqualFold(plain(name), given) }
	return same(op.selector) || slices.ContainsFunc(op.parameters, same)
}

// publishes reports whether the operation writes or deletes objects or parts.
func (op *operation) publishes() bool {
	switch op.method {
	case http.MethodPut:
		return op.on == object
	case http.MethodPost:
		return op.selector != "uploads"
	}
	return op.method == http.MethodDelete && op.on == object && op.selector != "uploadId"
}

// describesObject reports whether the operation's headers say what an object is to have.
func (op *operation) describesObject() bool {
	return op.on == object && (op.method == http.MethodPut && op.selector == "" || op.selector == "uploads")
}

func operations() []operation {
	const get, head, put, post, del = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	listing := func(more ...string) []string { return append(more, "prefix", "delimiter", "encoding-type") }
	reading := []string{"versionId", "partNumber", "response-content-type"}
	for _, name := range commit.KeptHeaders() {
		reading = append(reading, overridePrefix+strings.ToLower(name))
	}
	return []operation{
		{get, service, "", []string{"prefix", "max-buckets", "continuation-token"}, access.Read, (*request).listBuckets},

		{get, bucket, "list-type", listing("max-keys", "continuation-token", "start-after", "fetch-owner"), access.Read, (*request).listObjectsV2},
		{get, bucket, "versions", listing("max-keys", "key-marker", "version-id-marker"), access.Read, (*request).listVersions},
		{get, bucket, "uploads", listing("max-uploads", "key-marker", "upload-id-marker"), access.Write, (*request).listUploads},
		{get, bucket, "location", nil, access.Read, (*request).getLocation},
		{get, bucket, "acl", nil, access.Read, (*request).getBucketACL},
		{get, bucket, "versioning", nil, access.Read, (*request).getVersioning},
		{get, bucket, "", listing("max-keys", "marker"), access.Read, (*request).listObjects},
		{head, bucket, "", nil, access.Read, (*request).headBucket},
		{put, bucket, "versioning", nil, access.Write, (*request).putVersioning},
		{put, bucket, "", nil, access.Write, (*request).createBucket},
		{post, bucket, "delete", nil, access.Write, (*request).deleteObjects},
		{del, bucket, "", nil, access.Admin, (*request).deleteBucket},

		{get, object, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, access.Write, (*request).listParts},
		{get, object, "attributes", []string{"versionId"}, access.Read, (*request).getAttributes},
		{get, object, "acl", []string{"versionId"}, access.Read, (*request).getObjectACL},
		{get, object, "tagging", []string{"versionId"}, access.Read, (*request).getTagging},
		{get, object, "", reading, access.Read, (*request).getObject},
		{head, object, "", reading, access.Read, (*request).getObject},
		{put, object, "uploadId", []string{"partNumber"}, access.Write, (*request).uploadPart},
		{put, object, "tagging", nil, access.Write, (*request).putTagging},
		{put, object, "", nil, access.Write, (*request).putObject},
		{post, object, "uploads", nil, access.Write, (*request).createUpload},
		{post, object, "uploadId", nil, access.Write, (*request).completeUpload},
		{del, object, "uploadId", nil, access.Write, (*request).abortUpload},
		{del, object, "tagging", nil, access.Write, (*request).deleteTagging},
		{del, object, "", []string{"versionId"}, access.Write, (*request).deleteObject},
	}
}

// supportedHeaders are S3's own headers that mean something here, or ask for nothing but what Varve does anyway. Those with
// values may have only these.
func supportedHeaders() map[string][]string {
	headers := map[string][]string{
		"X-Amz-Acl":                        {"private", "bucket-owner-full-control"},
		"X-Amz-Bucket-Object-Lock-Enabled": {"false", "False"},
		"X-Amz-Metadata-Directive":         {"COPY", "REPLACE"},
		"X-Amz-Object-Ownership":           {"BucketOwnerEnforced"},
		"X-Amz-Tagging-Directive":          {"COPY", "REPLACE", "ACCESS"}, // By the last, mc asks a read for tags, and then for them by themselves.
		commit.TagsHeader:                  nil,
		// STANDARD gives all that these promise. The archives' classes would have an object restored before it is read.
		headerStorageClass: {storageClass, "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "REDUCED_REDUNDANCY"},
	}
	for _, name := range strings.Fields(`Api-Version Bypass-Governance-Retention Content-Sha256 Date Decoded-Content-Length
		Copy-Source Copy-Source-Range Copy-Source-If-Match Copy-Source-If-None-Match Copy-Source-If-Modified-Since
		Copy-Source-If-Unmodified-Since If-Match-Last-Modified-Time If-Match-Size Max-Parts Mp-Object-Size Object-Attributes
		Optional-Object-Attributes Part-Number-Marker Sdk-Checksum-Algorithm Te Trailer User-Agent`) {
		headers[amzPrefix+name] = nil
	}
	return headers
}

const (
	amzPrefix      = "X-Amz-"
	metadataPrefix = "X-Amz-Meta-"
	checksumPrefix = "X-Amz-Checksum-"

	headerStorageClass = "X-Amz-Storage-Class"
)

func (r *request) findOperation() (*operation, error) {
	on := object
	if r.key == "" && r.bucket == "" {
		on = service
	} else if r.key == "" {
		on = bucket
	}
	for i := range r.operations {
		if op := &r.operations[i]; op.method == r.Method && op.on == on && (op.selector == "" || r.query.Has(op.selector)) {
			return op, r.checkSupported(op)
		}
	}
	return nil, notImplemented("this use of %.20q", r.Method)
}

// otherSubresources are those of S3's that a GET can name, and that no operation here serves.
const otherSubresources = ` abac accelerate analytics cors encryption intelligent-tiering inventory legal-hold lifecycle logging
	metadataConfiguration metadataTable metrics notification object-lock ownershipControls policy policyStatus publicAccessBlock
	replication requestPayment retention session torrent website`

// passesOver reports whether a parameter that the operation does not take is one that S3 ignores too. Those that begin with x- are for
// logs: SDKs name the operation in x-id. A read also drops any that S3 gives no meaning, such as minio-go's metadata=true.
// One with no value is spelt as a subresource is, and to answer it with a listing or an object would be to answer another question.
// So it would be for a misspelt one: VersionId=v1 must not read the newest version.
func (r *request) passesOver(parameter string) bool {
	if strings.HasPrefix(parameter, "x-") {
		return true // Any x-amz- has become a header by now.
	}
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	hasMeaning := r.query.Get(parameter) == "" || strings.HasPrefix(parameter, overridePrefix) ||
		slices.Contains(strings.Fields(otherSubresources), parameter) ||
		slices.ContainsFunc(r.operations, func(other operation) bool { return other.resembles(parameter) })
	return reads && !hasMeaning
}

// checkSupported refuses all else that it does not know, since to drop a request for a lock or for encryption would be to lie.
func (r *request) checkSupported(op *operation) error {
	if r.ContentLength != 0 && (r.Method != http.MethodPut && r.Method != http.MethodPost || r.Header[headerCopySource] != nil) {
		return s3err.GetAPIError(s3err.ErrNonEmptyRequestBody)
	}
	if r.query.Has("versionId") && r.query.Get("versionId") == "" {
		return errEmptyVersionID()
	}
	for name := range r.query {
		if !op.takes(name) && !r.passesOver(name) {
			return notImplemented("the parameter %.80q here", name)
		}
	}
	for name, values := range r.Header {
		allowed, known := r.headers[name]
		switch {
		case len(values) > 1 && (name == "Content-Type" || name == "Content-Md5" || strings.HasPrefix(name, checksumPrefix)):
			// One would be checked, against a signature or a body, and another would be kept or dropped.
			return invalidArgument("%.80s must be given once", name)
		case isChecksum(name) && (values[0] == "" || r.Header[headerCopySource] != nil):
			return invalidArgument("%.80s would not be checked, since it is empty or this is a copy", name)
		case name == commit.TagsHeader && values[0] != "" && !op.describesObject():
			return notImplemented("the header %.80q here", name)
		case name == "Content-Range":
			return notImplemented("writing a part of an object")
		case !strings.HasPrefix(name, amzPrefix) || strings.HasPrefix(name, metadataPrefix) || strings.HasPrefix(name, checksumPrefix):
		case !known:
			return notImplemented("the header %.80q", name)
		case allowed != nil && (len(values) > 1 || !slices.Contains(allowed, values[0])):
			return notImplemented("%s: %.80q", name, values[0])
		}
	}
	return r.checkConditions(op)
}
