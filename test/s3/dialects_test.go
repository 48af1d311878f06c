package s3

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestWhatEachSDKSendsMeansWhatItDoesToS3(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"hosted": aBucketInTheHostsNameIsRefused, "spelled": everyNameInAReplyIsEncoded, "escaped": namesInRequestsAreDecoded,
		"probed": anEmptyETagMatchesNothing, "trailed": miniosTrailersAreTaken, "void": aRangeOfAnEmptyObjectTellsThatItIsEmpty, "granted": anACLSaysWhoMayRead,
	})
}

func aBucketInTheHostsNameIsRefused(u user, c *harness.Cluster) {
	u.ok("PUT /hosted-june", nil)
	at := func(host, line string) answer {
		r := u.unsigned(line, nil)
		r.Host = host
		return send(signer.SignV4(*r, u.accessKey, u.secretKey, "", "us-east-1"))
	}
	for _, host := range []string{
		"hosted.localhost:9000", "never-made.localhost", "hosted.s3.localhost", "hosted.127.0.0.1:9000", "HOSTED.gateway.example.", "hosted--work.gateway.example",
		"my.tiles.localhost", "longer-than-the-name-of-any-namespace-can-be.localhost",
	} {
		for _, line := range []string{"PUT /hosted-june/a", "DELETE /hosted-june/a", "GET /hosted-june/a", "PUT /hosted-july", "DELETE /hosted-june", "GET /"} {
			if a := at(host, line); a.code() != "InvalidRequest" || !strings.Contains(a.text("Message"), "path style") {
				u.t.Errorf("%s at %s gets %v", line, host, a)
			}
		}
	}
	if head(u.t, c, "hosted-june") != 0 {
		u.t.Error("another namespace was written")
	}
	for _, host := range []string{"localhost:9000", "s3.localhost", "hosted", "s3.proxy.example:443", "192.0.2.1", "[::1]:9000"} {
		if a := at(host, "PUT /hosted/a"); a.status != http.StatusOK {
			u.t.Errorf("a bucket in the path at %s gets %v", host, a)
		}
	}
}

func everyNameInAReplyIsEncoded(u user, _ *harness.Cluster) {
	const folder, escaped = "t=00%3A00 +é/", "t%3D00%253A00%20%2B%C3%A9/"
	var upload string
	for _, name := range []string{"a", "b%2Bc", "d"} {
		u.ok("PUT /spelled/"+escaped+name, nil)
		upload, _ = u.beginUpload("/spelled/" + escaped + name)
	}
	want := func(a answer, element string, begins ...string) {
		u.t.Helper()
		if !slices.EqualFunc(slices.Sorted(slices.Values(a.all(element))), begins, func(text, begin string) bool {
			name, err := url.QueryUnescape(text)
			return err == nil && strings.HasPrefix(name, begin)
		}) {
			u.t.Errorf("%s is %q, want %q", element, a.all(element), begins)
		}
	}
	for query, markers := range map[string][]string{
		"max-keys=2&marker=":                  {"Marker", "NextMarker"},
		"max-keys=2&list-type=2&start-after=": {"StartAfter"},
		"max-keys=2&versions&key-marker=":     {"KeyMarker", "NextKeyMarker"},
		"max-uploads=2&uploads&key-marker=":   {"KeyMarker", "NextKeyMarker"},
	} {
		page := u.ok("GET /spelled?encoding-type=url&delimiter=%2B&prefix="+escaped+"&"+query+escaped, nil)
		want(page, "Prefix", folder, folder+"b+")
		want(page, "Delimiter", "+")
		want(page, "Key", folder+"a")
		for _, marker := range markers {
			want(page, marker, folder)
		}
	}
	want(u.ok("GET "+upload+"&encoding-type=url", nil), "Key", folder+"d")

	u.beginUpload("/spelled/%01")
	u.want("InvalidArgument", "GET /spelled?uploads", nil)
}

func namesInRequestsAreDecoded(u user, c *harness.Cluster) {
	for _, name := range []string{"a b", "a+b", "a;b"} {
		u.ok("PUT /escaped/"+url.PathEscape(name), []byte(name))
	}
	for source, name := range map[string]string{"escaped/a+b": "a b", "/escaped/a%20b": "a b", "escaped%2Fa%2Bb": "a+b"} {
		u.ok("PUT /escaped/copy", nil, "X-Amz-Copy-Source", source)
		u.wantObject("/escaped/copy", name)
	}
	c.Varve("ns", "set", "escaped", "--public").OK(u.t)
	for prefix, name := range map[string]string{"a+": "a b", "a%2B": "a+b", "a;": "a;b"} {
		if a := send(u.unsigned("GET /escaped?prefix="+prefix, nil)); a.text("Key") != name {
			u.t.Errorf("the prefix %s gets %v", prefix, a)
		}
	}
}

// TensorStore asks so whether a key is absent.
func anEmptyETagMatchesNothing(u user, c *harness.Cluster) {
	const none = `""`
	if a := u.do("HEAD /probed/a", nil, "If-Match", none); a.status != http.StatusNotFound {
		u.t.Errorf("an absent key gets %v", a)
	}
	u.want("NoSuchKey", "PUT /probed/a", nil, "If-Match", none)
	u.ok("PUT /probed/a", []byte("1"), "If-None-Match", none)
	u.ok("GET /probed/a", nil, "If-None-Match", none)
	for _, line := range []string{"GET /probed/a", "PUT /probed/a", "DELETE /probed/a"} {
		u.want("PreconditionFailed", line, nil, "If-Match", none)
		u.want("InvalidArgument", line, nil, "If-Match", "")
	}
	u.want("PreconditionFailed", "PUT /probed/b", nil, "X-Amz-Copy-Source", "probed/a", "X-Amz-Copy-Source-If-Match", none)
	upload, complete := u.beginUpload("/probed/a", []byte("2"))
	u.want("PreconditionFailed", "POST "+upload, complete, "If-Match", none)
	if head(u.t, c, "probed") != 1 {
		u.t.Error("a false condition was dropped")
	}
}

// byteByByte sends the end of each body in as many pieces as it can.
type byteByByte struct{ http.RoundTripper }

func (b byteByByte) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.ContentLength > 0 {
		r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, r.ContentLength-400), iotest.OneByteReader(r.Body)))
		r.TransferEncoding = []string{"chunked"}
	}
	return b.RoundTripper.RoundTrip(r)
}

func miniosTrailersAreTaken(u user, c *harness.Cluster) {
	// The object's own bytes may look like a trailer.
	lookalike := []byte("x-amz-checksum-crc32:AAAAAA==\n\r\nx-amz-trailer-signature:\n\r\nx-amz-")
	for _, endpoint := range []string{"http://" + c.Nodes()[0].Address(), u.endpoint} {
		scheme, address, _ := strings.Cut(endpoint, "://")
		for _, transport := range []http.RoundTripper{harness.Keyless(), byteByByte{harness.Keyless()}} {
			sdk, err := minio.New(address, &minio.Options{
				Creds: credentials.NewStaticV4(u.accessKey, u.secretKey, ""), Secure: scheme == "https", Transport: transport, TrailingHeaders: true, MaxRetries: 1,
			})
			must(u.t, err)
			for _, data := range [][]byte{nil, {1}, lookalike, randomBytes(1, 64<<10+1), append(randomBytes(2, mib), lookalike...)} {
				for _, checksum := range []minio.ChecksumType{minio.ChecksumCRC32C, minio.ChecksumSHA256} {
					_, err := sdk.PutObject(u.t.Context(), "trailed", "a", bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{Checksum: checksum})
					if err != nil {
						u.t.Fatalf("%d bytes by %s with %v: %v", len(data), scheme, checksum, err)
					}
					u.wantObject("/trailed/a", string(data))
				}
			}
		}
	}
}

func aRangeOfAnEmptyObjectTellsThatItIsEmpty(u user, c *harness.Cluster) {
	u.ok("PUT /void/_SUCCESS", nil)
	for _, asked := range []string{"bytes=0-", "bytes=0-0", "bytes=0-5242879", "bytes=3-4"} {
		if a := u.do("GET /void/_SUCCESS", nil, "Range", asked); a.code() != "InvalidRange" || a.text("ActualObjectSize") != "0" {
			u.t.Errorf("GET of %s gets %v", asked, a)
		}
	}
	for _, asked := range []string{"bytes=-8", "bytes=-0"} {
		for _, method := range []string{"GET", "HEAD"} {
			if a := u.do(method+" /void/_SUCCESS", nil, "Range", asked); a.status != http.StatusOK || a.header.Get("Content-Length") != "0" {
				u.t.Errorf("%s of %s gets %v", method, asked, a)
			}
		}
	}
	for _, options := range []client.ReadOptions{{Offset: -8}, {Length: 8}} {
		reader, err := c.Client().Open(u.t.Context(), client.Address{Namespace: "void", Path: "_SUCCESS"}, options)
		must(u.t, err)
		if data, err := io.ReadAll(reader); err != nil || len(data) > 0 {
			u.t.Errorf("the native door gives %q, %v for %+v", data, err, options)
		}
		must(u.t, reader.Close())
	}
	u.ok("PUT /void/full", []byte("x"))
	u.want("InvalidRange", "GET /void/full", nil, "Range", "bytes=1-")
}

func anACLSaysWhoMayRead(u user, c *harness.Cluster) {
	u.ok("PUT /granted/a", nil)
	_, inTransaction := begin(u, c, "granted", 0)
	want := func(path, permissions string) {
		u.t.Helper()
		a := u.ok("GET "+path+"?acl", nil)
		if err := xml.Unmarshal(a.body, new(struct{})); err != nil || a.text("Permission") != permissions {
			u.t.Errorf("%s has %v, %v", path, a, err)
		}
	}
	want("/granted", "FULL_CONTROL")
	want("/granted/a", "FULL_CONTROL")
	u.want("NoSuchBucket", "GET /never-made?acl", nil)
	u.want("NoSuchKey", "GET /granted/b?acl", nil)
	c.Varve("ns", "set", "granted", "--public").OK(u.t)
	want("/granted", "FULL_CONTROL READ")
	want("/granted--v1/a", "FULL_CONTROL READ")
	want(inTransaction, "FULL_CONTROL")
}
