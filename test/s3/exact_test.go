package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestARequestGetsWhatItAsksForOrAnError(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"expired": aListingEndsWithItsVersion, "older": olderListingsAreOfOneVersion, "odd-keys": noListingShowsAnotherKey,
		"blank": noEmptyConditionIsDropped, "framed": chunksAreNotStoredWithTheirLines, "churning": aRetainedVersionIsFoundWhileOthersExpire,
		"prefixed": anOldSignatureOpensNoListing, "forged": anOldSignatureOpensNoOtherObject, "typed": aSignedHeaderCannotBeOverridden,
		"swallowed": anOldSignatureSetsNoResponseHeader, "emptied": aRemovalOutlastsItsListing,
		"succeeded": noListingGoesOnInASuccessor, "summed": noChecksumIsDropped, "unmeasured": aPutWithoutALengthEmptiesNothing,
	})
}

func keepVersions(u user, c *harness.Cluster, namespace string, versions uint64) {
	_, err := c.Client().UpdateNamespace(u.t.Context(), namespace, client.Settings{KeepVersions: &versions})
	must(u.t, err)
}

// secondPages lists one key in each of the three ways, and returns the requests that go on from there.
func secondPages(u user, bucket string) []string {
	next := func(query, parameter, element string) string {
		line := "GET /" + bucket + "?" + query
		return line + "&" + parameter + "=" + url.QueryEscape(u.ok(line+"&max-keys=1", nil).text(element))
	}
	return []string{next("list-type=2", "continuation-token", "NextContinuationToken"), next("prefix=", "marker", "NextMarker"), next("versions=", "key-marker", "NextKeyMarker")}
}

func aListingEndsWithItsVersion(u user, c *harness.Cluster) {
	publishEmpty(u, c, "expired", "a", "b")
	pages := secondPages(u, "expired")
	c.Varve("mv", "varve://expired/b", "varve://expired/0").OK(u.t)
	keepVersions(u, c, "expired", 1)
	harness.Eventually(u.t, "expiry", func() error {
		if a := u.do("GET /expired--v1", nil); a.code() != "Gone" {
			return fmt.Errorf("%v", a)
		}
		return nil
	})
	for _, line := range pages {
		u.want("ListingExpired", line, nil)
	}
}

// These are the requests of `aws s3 rm --recursive`, which deletes one page's keys before it asks for the next.
func aRemovalOutlastsItsListing(u user, c *harness.Cluster) {
	publishEmpty(u, c, "emptied", "a", "b")
	c.Varve("ns", "set", "emptied", "--keep-versions", "1", "--yes").OK(u.t)
	const list = "GET /emptied?list-type=2&max-keys=1"
	token := u.ok(list, nil).text("NextContinuationToken")
	u.ok("DELETE /emptied/a", nil)

	// A neighbour that keeps no time shows when expiry has had its turn, twice over.
	u.ok("PUT /emptied-at-once", nil)
	keepVersions(u, c, "emptied-at-once", 1)
	publishEmpty(u, c, "emptied-at-once", "a")
	for _, version := range []string{"v1", "v2"} {
		publishEmpty(u, c, "emptied-at-once", "a")
		harness.Eventually(u.t, "expiry", func() error {
			if a := u.do("GET /emptied-at-once--"+version, nil); a.code() != "Gone" {
				return fmt.Errorf("%v", a)
			}
			return nil
		})
	}
	if next := u.do(list+"&continuation-token="+url.QueryEscape(token), nil); next.text("Key") != "b" {
		u.t.Errorf("the next page is %v", next)
	}
}

func olderListingsAreOfOneVersion(u user, c *harness.Cluster) {
	publishEmpty(u, c, "older", "a", "b")
	pages := secondPages(u, "older")
	c.Varve("mv", "varve://older/b", "varve://older/c").OK(u.t)
	for _, line := range pages {
		if keys := u.ok(line, nil).text("Key"); keys != "b" {
			u.t.Errorf("%s has %q", line, keys)
		}
	}
	for _, own := range []string{"a", "a//~1", "a//~1.0", "a//~1.txt"} {
		if keys := u.ok("GET /older?marker="+own, nil).text("Key"); keys != "c" {
			u.t.Errorf("after %q alone come %q", own, keys)
		}
	}
}

func noListingGoesOnInASuccessor(u user, c *harness.Cluster) {
	publishEmpty(u, c, "succeeded", "a", "b")
	pages := secondPages(u, "succeeded")
	must(u.t, c.Client().DeleteNamespace(u.t.Context(), "succeeded"))
	u.reuse(c, "/succeeded")
	publishEmpty(u, c, "succeeded", "a", "c")
	for _, line := range pages {
		u.want("NoSuchBucket", line, nil)
	}
}

func noListingShowsAnotherKey(u user, c *harness.Cluster) {
	publishEmpty(u, c, "odd-keys", "a\x01")
	u.want("InvalidArgument", "GET /odd-keys?list-type=2", nil)
	if keys := u.ok("GET /odd-keys?list-type=2&encoding-type=url", nil).text("Key"); keys != "a%01" {
		u.t.Errorf("the keys are %q", keys)
	}
}

func noEmptyConditionIsDropped(u user, c *harness.Cluster) {
	u.ok("PUT /blank/a", nil)
	u.want("InvalidArgument", "GET /blank/a?versionId=", nil)
	u.want("InvalidArgument", "PUT /blank/b", nil, "X-Amz-Copy-Source", "blank/a?versionId=")
	u.want("InvalidArgument", "DELETE /blank/a?versionId=", nil)
	for _, condition := range []string{"<ETag></ETag>", "<VersionId/>", "<Size/>", "<Etag>other</Etag>", "<Size>1</Size><Size>0</Size>"} {
		u.want("MalformedXML", "POST /blank?delete", []byte("<Delete><Object><Key>a</Key>"+condition+"</Object></Delete>"))
	}
	if head(u.t, c, "blank") != 1 {
		u.t.Error("something was applied")
	}
}

func noChecksumIsDropped(u user, _ *harness.Cluster) {
	const header, ofX, wrong = "X-Amz-Checksum-Crc32", "jNwWgw==", "AAAAAA=="
	upload := "/summed/a?uploadId=" + u.ok("POST /summed/a?uploads", nil, "X-Amz-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Type", "FULL_OBJECT").text("UploadId")
	etag := u.ok("PUT "+upload+"&partNumber=1", []byte("x")).header.Get("Etag")
	document := []byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>")
	for range 2 {
		u.want("BadDigest", "POST "+upload, document, header, wrong)
		u.ok("POST "+upload, document, header, ofX)
	}
	u.want("InvalidArgument", "PUT /summed/b", nil, "X-Amz-Copy-Source", "summed/a", header, wrong)
	u.want("InvalidArgument", "PUT /summed/b", nil, header, "")
}

func aPutWithoutALengthEmptiesNothing(u user, c *harness.Cluster) {
	u.endpoint = "http://" + c.Nodes()[0].Address()
	r := u.signed("PUT /unmeasured/a", nil, "X-Amz-Content-Sha256", unsignedPayload)
	conn, err := net.Dial("tcp", r.URL.Host)
	must(u.t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "PUT /unmeasured/a HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n", r.URL.Host)
	must(u.t, r.Header.Write(conn))
	fmt.Fprint(conn, "\r\n")
	if a := await(conn); a.status != http.StatusLengthRequired {
		u.t.Errorf("got %v", a)
	}
}

func chunksAreNotStoredWithTheirLines(u user, _ *harness.Cluster) {
	u.want("InvalidArgument", "PUT /framed/a", []byte("1\r\nx\r\n0\r\n\r\n"),
		"X-Amz-Content-Sha256", unsignedPayload, "Content-Encoding", "aws-chunked", "X-Amz-Decoded-Content-Length", "1")
}

// The commit that wrote the object has expired, and the oldest version, which still has it, keeps changing.
func aRetainedVersionIsFoundWhileOthersExpire(u user, c *harness.Cluster) {
	const kept = 150
	u.ok("PUT /churning/a", []byte("old"))
	for range kept {
		u.ok("PUT /churning/other", nil)
	}
	u.ok("PUT /churning/a", []byte("new"))
	keepVersions(u, c, "churning", kept)
	var readers sync.WaitGroup
	done := make(chan struct{})
	for range 4 {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if a := u.do("HEAD /churning/a?versionId=v1", nil); a.status == http.StatusNotFound {
					u.t.Error("a version that is retained was not found")
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer close(done)
	for range kept - 10 {
		u.ok("PUT /churning/other", nil)
	}
}

// oldSignature returns the query of a URL that is presigned by version 2, for a resource as that version writes it.
func (u user) oldSignature(expires, resource string) url.Values {
	mac := hmac.New(sha1.New, []byte(u.secretKey))
	mac.Write([]byte("GET\n\n\n" + expires + "\n" + resource))
	return url.Values{"AWSAccessKeyId": {u.accessKey}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
}

func (u user) follow(path string, query url.Values) answer {
	r := u.unsigned("GET "+path+"?"+query.Encode(), nil)
	r.Header.Del("X-Amz-Content-Sha256")
	return send(r)
}

func inAnHour() string { return strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10) }

// This is also the signature of a listing with any prefix.
func anOldSignatureOpensNoListing(u user, _ *harness.Cluster) {
	u.ok("PUT /prefixed/private", nil)
	if a := u.follow("/prefixed", u.oldSignature(inAnHour(), "/prefixed/")); a.status != http.StatusForbidden {
		u.t.Errorf("got %v", a)
	}
	if a := u.follow("/prefixed/private", u.oldSignature(inAnHour(), "/prefixed/private")); a.status != http.StatusOK {
		u.t.Errorf("an object's URL gets %v", a)
	}
}

// A site presigns a download, under a name that its visitor has chosen.
func anOldSignatureOpensNoOtherObject(u user, _ *harness.Cluster) {
	u.ok("PUT /forged/private", []byte("secret"))
	expires, before := inAnHour(), "/forged/shared?response-content-disposition=attachment; filename="
	query := u.oldSignature(expires, before+"\n9999999999\n/forged/private")
	query.Set("Expires", "9999999999")
	query.Set("Content-Type", "\n"+expires+"\n"+before)
	if a := u.follow("/forged/private", query); a.status != http.StatusForbidden {
		u.t.Errorf("got %v", a)
	}
}

// A site presigns a download, and its visitor has chosen the file's name. Each of these queries has the text that was signed.
func anOldSignatureSetsNoResponseHeader(u user, _ *harness.Cluster) {
	const disposition = "response-content-disposition"
	u.ok("PUT /swallowed/page", []byte("<p>"), "Content-Type", "text/html")
	for _, brought := range []string{"response-content-language=xx", "response-content-type=text/plain", "response-content-security-policy=none", "versionId=v1"} {
		name, value, _ := strings.Cut(brought, "=")
		for _, parameters := range []url.Values{{disposition: {"filename=a&" + brought}}, {disposition: {"filename=a"}, name: {value}}} {
			query := u.oldSignature(inAnHour(), "/swallowed/page?"+disposition+"=filename=a&"+brought)
			maps.Copy(query, parameters)
			if a := u.follow("/swallowed/page", query); a.status != http.StatusForbidden || !strings.Contains(a.text("Message"), "version 4") {
				u.t.Errorf("%v gets %v", parameters, a)
			}
		}
	}
	// Nor can the version be swallowed by the one other parameter that a read has signed.
	query := u.oldSignature(inAnHour(), "/swallowed/page?partNumber=1&versionId=v1")
	query.Set("partNumber", "1&versionId=v1")
	if a := u.follow("/swallowed/page", query); a.status/100 != 4 {
		u.t.Errorf("a part's number with a version in it gets %v", a)
	}
}

func aSignedHeaderCannotBeOverridden(u user, _ *harness.Cluster) {
	r := u.unsigned("PUT /typed/a", nil, "Content-Type", "image/png")
	r.Header.Del("X-Amz-Content-Sha256")
	r = signer.PreSignV4(*r, u.accessKey, u.secretKey, "", "us-east-1", 600)
	if !strings.Contains(r.URL.RawQuery, "content-type") {
		u.t.Fatalf("the type is not signed in %s", r.URL)
	}
	r.Header["Content-Type"] = []string{"text/html", "image/png"}
	if a := send(r); a.status/100 != 4 {
		u.t.Errorf("got %v, and the type is %s", a, u.do("HEAD /typed/a", nil).header.Get("Content-Type"))
	}
}
