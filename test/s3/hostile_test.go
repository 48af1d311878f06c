package s3

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/test/harness"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

type chunkHash struct{ hash.Hash }

func (chunkHash) Close() {}

// inSignedChunks signs as Java's SDK does over plain HTTP, and then lets a man in the middle have the body.
func (u user) inSignedChunks(data []byte, at time.Time, tamper func([]byte) []byte) *http.Request {
	r := signer.StreamingSignV4(u.unsigned("PUT /tiles/a", data), u.accessKey, u.secretKey, "", "us-east-1", int64(len(data)), at.UTC(), chunkHash{sha256.New()})
	encoded, err := io.ReadAll(r.Body)
	must(u.t, err)
	return withBody(r, tamper(encoded))
}

func withBody(r *http.Request, body []byte) *http.Request {
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return r
}

func (u user) inUnsignedChunks(size, body string) *http.Request {
	return u.signed("PUT /tiles/a", []byte(body), "X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
		"X-Amz-Decoded-Content-Length", size, "X-Amz-Trailer", "x-amz-checksum-crc32")
}

func flipped(body []byte, at int) []byte {
	body = bytes.Clone(body)
	body[at] ^= 1
	return body
}

func same(body []byte) []byte { return body }

// hostileRequests are by name, after the code that they must get.
func hostileRequests(u user, upload string) map[string]*http.Request {
	data, now := randomBytes(1, 2*mib), time.Now()
	lastChunk := func(body []byte) int { return bytes.LastIndex(body, []byte("\r\n0;chunk-signature=")) }
	changed := func(change func(*http.Request)) *http.Request {
		r := u.signed("PUT /tiles/a", []byte("x"), "X-Amz-Meta-Lab", "ours")
		change(r)
		return r
	}
	return map[string]*http.Request{
		"SignatureDoesNotMatch another key":    changed(func(r *http.Request) { r.URL.Path = "/tiles/b" }),
		"SignatureDoesNotMatch another header": changed(func(r *http.Request) { r.Header.Set("X-Amz-Meta-Lab", "theirs") }),
		"SignatureDoesNotMatch another query":  changed(func(r *http.Request) { r.URL.RawQuery = "x-id=PutObject" }),
		"AccessDenied an added header":         changed(func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "tiles/kept") }),
		"InvalidArgument no signature at all":  changed(func(r *http.Request) { r.Header.Set("Authorization", "AWS4-HMAC-SHA256") }),

		"XAmzContentSHA256Mismatch another body": withBody(u.signed("PUT /tiles/a", data), flipped(data, mib)),
		"XAmzContentSHA256Mismatch another part": withBody(u.signed("PUT "+upload+"&partNumber=1", data), flipped(data, 0)),
		"XAmzContentSHA256Mismatch another XML":  withBody(u.signed("POST /tiles?delete", deletionOf("none")), deletionOf("kept")),
		"BadDigest a wrong MD5":                  u.signed("PUT /tiles/a", data, "Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg=="),
		"BadDigest a wrong CRC":                  u.signed("PUT /tiles/a", data, "X-Amz-Checksum-Crc32c", "AAAAAA=="),

		"SignatureDoesNotMatch a first chunk": u.inSignedChunks(data, now, func(body []byte) []byte { return flipped(body, 200) }),
		"SignatureDoesNotMatch a last chunk":  u.inSignedChunks(data, now, func(body []byte) []byte { return flipped(body, lastChunk(body)-1) }),
		"IncompleteBody a last chunk, and no end": u.inSignedChunks(data, now, func(body []byte) []byte {
			return flipped(body, lastChunk(body)-1)[:lastChunk(body)]
		}),
		"IncompleteBody a negative chunk": u.inSignedChunks(data, now, func(body []byte) []byte {
			return bytes.Replace(body, []byte("\r\n0;chunk-signature="), []byte("\r\n-1;chunk-signature="), 1)
		}),
		"BadDigest a wrong trailer":      u.inUnsignedChunks("1", "1\r\nx\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n"),
		"IncompleteBody no last chunk":   u.inUnsignedChunks("1", "1\r\nx"),
		"IncompleteBody an endless line": u.inUnsignedChunks("1", strings.Repeat("0", 100_000)+"1\r\nx\r\n0\r\nx-amz-checksum-crc32:jNwWgw==\r\n\r\n"),

		"EntityTooLarge six gibibytes": u.inUnsignedChunks(strconv.Itoa(6<<30), "1\r\nx"),
		"MetadataTooLarge metadata":    u.signed("PUT /tiles/a", nil, "X-Amz-Meta-A", strings.Repeat("x", 3000)),
		"KeyTooLongError a key":        u.signed("PUT /tiles/"+strings.Repeat("k", 1025), nil),

		"MalformedXML unclosed":         u.signed("POST /tiles?delete", []byte("<Delete><Object><Key>kept</Key></Object>")),
		"MalformedXML binary":           u.signed("POST "+upload, data[:1000]),
		"MalformedXML 1,001 keys":       u.signed("POST /tiles?delete", deletionOf(strings.Fields(strings.Repeat("kept ", 1001))...)),
		"MalformedXML entities":         u.signed("POST /tiles?delete", append([]byte(`<!DOCTYPE d [<!ENTITY e "kept">]>`), deletionOf("&e;")...)),
		"MaxMessageLengthExceeded deep": u.signed("POST "+upload, bytes.Repeat([]byte("<a>"), 200_000)),
	}
}

// open sends a request's line and headers, for a body of the given size, which the caller then sends or not.
func (u user) open(line string, size int) net.Conn {
	r := u.signed(line, nil, "X-Amz-Content-Sha256", unsignedPayload)
	conn, err := net.Dial("tcp", r.URL.Host)
	must(u.t, err)
	u.t.Cleanup(func() { _ = conn.Close() })
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", line, r.URL.Host, size)
	must(u.t, r.Header.Write(conn))
	fmt.Fprint(conn, "\r\n")
	return conn
}

// await reads the answer, and needs the door to have hung up after it.
func await(conn net.Conn) answer {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute + harness.Timeout))
	text, err := io.ReadAll(conn)
	response, parseErr := http.ReadResponse(bufio.NewReader(bytes.NewReader(text)), nil)
	if os.IsTimeout(err) || parseErr != nil {
		return answer{body: fmt.Append(nil, err, parseErr)}
	}
	defer response.Body.Close()
	return answer{status: response.StatusCode, body: text}
}

func peakBytes(t *testing.T, node harness.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	must(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	return kib << 10
}

func TestHostileRequestsGetErrorsPublishNothingAndLeaveMemoryBounded(t *testing.T) {
	t.Parallel()
	const gatewayBytes, otherBytes = 192 * mib, 320 * mib
	c := start(t, "--gateway-memory", strconv.Itoa(gatewayBytes))
	u := admin(t, c)
	u.endpoint = "http://" + c.Nodes()[0].Address()
	u.ok("PUT /tiles", nil)
	u.ok("PUT /tiles/kept", []byte("kept"))
	upload, _ := u.beginUpload("/tiles/big")
	stalled := []net.Conn{u.open("PUT /tiles/stalled", 1000), u.open("POST /tiles?delete", 1000)}

	for name, r := range hostileRequests(u, upload) {
		if a := send(r); a.status/100 != 4 || a.code() != strings.Fields(name)[0] {
			t.Errorf("%s: %v", name, a)
		}
	}
	replay := u.inSignedChunks([]byte("x"), time.Now().Add(-time.Hour), same)
	if a := send(replay); a.status != http.StatusServiceUnavailable || !strings.HasPrefix(a.text("Message"), "RequestTimeTooSkewed") {
		t.Errorf("a replay after an hour: %v", a)
	}
	if a := u.do("PUT /tiles/a", nil, "X-Amz-Meta-A", strings.Repeat("x", 70<<10)); a.status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("70 KiB of headers: %v", a)
	}
	for _, line := range []string{"PUT /tiles/a", "POST /tiles?delete", "DELETE /tiles/kept"} {
		if a := await(u.open(line, 1<<40)); a.status != http.StatusBadRequest {
			t.Errorf("%s with a tebibyte: %v", line, a)
		}
	}
	flood(u, upload)
	for _, conn := range stalled {
		if a := await(conn); a.status != http.StatusBadRequest {
			t.Errorf("a client that stalled: %v", a)
		}
	}

	if parts := u.ok("GET "+upload, nil).all("PartNumber"); head(t, c, "tiles") != 1 || len(parts) > 0 {
		t.Errorf("the head is %d, and the upload has parts %v", head(t, c, "tiles"), parts)
	}
	peak := peakBytes(t, c.Nodes()[0])
	if t.Logf("the gateway's node took %d MiB", peak/mib); peak > gatewayBytes+otherBytes && !harness.Race() {
		t.Error("that is too much")
	}
	// Untampered, they pass. The first needs nearly all of the gateway's memory, so none has leaked.
	data := randomBytes(2, 64*mib+1)
	if a := send(u.inSignedChunks(data, time.Now(), same)); a.status != http.StatusOK || !bytes.Equal(u.ok("GET /tiles/a", nil).body, data) {
		t.Errorf("signed chunks: %v", a)
	}
	if a := send(u.inUnsignedChunks("1", "1\r\nx\r\n0\r\nx-amz-checksum-crc32:jNwWgw==\r\n\r\n")); a.status != http.StatusOK {
		t.Errorf("unsigned chunks: %v", a)
	}
}

// flood offers 3 GiB at once, in bodies that all fall short and in the XML that costs most to decode.
func flood(u user, upload string) {
	data, costly := randomBytes(3, 32*mib), [][]byte{[]byte("<a " + strings.Repeat(`b="" `, 600_000) + ">"), bytes.Repeat([]byte("<a>"), 119_000)}
	var clients sync.WaitGroup
	for range 96 {
		conn := u.open("PUT /tiles/short", len(data)+1)
		clients.Go(func() {
			_, _ = conn.Write(data) // It may have been refused already.
			_ = conn.(*net.TCPConn).CloseWrite()
			if a := await(conn); a.status/100 == 2 {
				u.t.Errorf("a body that fell short: %v", a)
			}
		})
		clients.Go(func() {
			if a := u.do("POST "+upload, costly[0]); a.status/100 == 2 {
				u.t.Errorf("many attributes: %v", a)
			}
			if a := u.do("POST "+upload, costly[1]); a.status/100 == 2 {
				u.t.Errorf("deep XML: %v", a)
			}
		})
	}
	clients.Wait()
}
