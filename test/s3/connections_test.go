package s3

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// boto3 sends every object so, and would otherwise shake hands for each.
func TestAnUploadInChunksWithinChunksKeepsItsConnection(t *testing.T) {
	t.Parallel()
	u := admin(t, harness.Start(t, harness.Options{Nodes: 1}))
	u.ok("PUT /tiles", nil)
	r := u.inUnsignedChunks("5", "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n")
	r.Header.Set("Expect", "100-continue")
	r.ContentLength, r.Body = -1, lateEnd{r.Body}
	reply, err := harness.Keyless().RoundTrip(r)
	must(t, err)
	if must(t, reply.Body.Close()); reply.StatusCode != http.StatusOK || reply.Close {
		t.Errorf("the reply is %s, and closes the connection: %v", reply.Status, reply.Close)
	}
}

// lateEnd has the end of a request arrive after its last bytes, and not with them.
type lateEnd struct{ io.ReadCloser }

func (l lateEnd) Read(into []byte) (int, error) {
	n, err := l.ReadCloser.Read(into)
	if err != nil {
		time.Sleep(100 * time.Millisecond)
	}
	return n, err
}
