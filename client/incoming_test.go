package client

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"
)

const plainReply = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nvarve-at:  7 \r\nDate: today\r\nVarve-Gateways: a b\r\n\r\nhi"

func buffered(reply []byte) *bufio.Reader {
	in := bufio.NewReader(bytes.NewReader(reply))
	_, _ = in.Peek(1)
	return in
}

func TestASmallReplyHasAPlainHead(t *testing.T) {
	want := head{code: 200, status: "200 OK", length: 2, at: "7", gateways: "a b", namesGateways: true}
	if h, ok := readPlainHead(buffered([]byte(plainReply)), new(string)); !ok || h != want {
		t.Fatalf("got %+v, %v", h, ok)
	}
}

// FuzzPlainHeads wants a head to be read just as net/http reads it, or else left whole.
func FuzzPlainHeads(f *testing.F) {
	f.Add([]byte(plainReply))
	for _, line := range []string{
		"Connection: close", "Transfer-Encoding: chunked", "Content-Length: 3", "Varve-Cluster: a\r\nVarve-Cluster: b", "Varve-Gateways:",
		"Etag: a\r\n b", "Etag : a", "Etag: a\nVarve-At: 1", "Etag: \ra", "Etag", "Trailer: Etag",
	} {
		f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n" + line + "\r\n\r\nhi"))
	}
	for _, status := range []string{"1.0 200 OK", "1.1 102 Processing", "1.1 204 None", "1.1 304 Same", "1.1 +20 OK", "1.1 200"} {
		f.Add([]byte("HTTP/" + status + "\r\nContent-Length: 2\r\n\r\nhi"))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		in, reference := buffered(reply), buffered(reply)
		h, ok := readPlainHead(in, new(string))
		if ok {
			response, err := http.ReadResponse(reference, nil) //nolint:bodyclose // It is in memory.
			if err != nil || response.Close || response.TransferEncoding != nil || headOf(response) != h {
				t.Fatalf("%+v was read, and net/http has %+v, %v", h, response, err)
			}
		}
		rest, _ := io.ReadAll(in)
		if want, _ := io.ReadAll(reference); !bytes.Equal(rest, want) {
			t.Fatalf("%q is left, and not %q", rest, want)
		}
	})
}
