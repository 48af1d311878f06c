package scene

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// AnswerBound is how long a gateway may take to answer one request, if only to say that it cannot.
const AnswerBound = 30 * time.Second

// Reply is what came of one plain HTTP request, which nothing retries.
type Reply struct {
	Status int
	Header http.Header
	// Body is as much as arrived before err.
	Body []byte
	Err  error
}

// Send makes a request on a connection of its own. The headers are names and values in turn.
func Send(t *testing.T, method, url string, body []byte, headers ...string) Reply {
	ctx, cancel := context.WithTimeout(t.Context(), AnswerBound)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Reply{Err: err}
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	own := harness.HTTP()
	defer own.CloseIdleConnections()
	response, err := own.Transport.RoundTrip(request)
	if err != nil {
		return Reply{Err: err}
	}
	defer response.Body.Close()
	return readReply(response)
}

func readReply(response *http.Response) Reply {
	body, err := io.ReadAll(response.Body)
	return Reply{response.StatusCode, response.Header, body, err}
}

// Failure returns nil for a success, the gateway's *client.Error for a refusal, and any other error if there
// was no proper answer.
func (r Reply) Failure() error {
	if r.Err != nil || r.Status/100 == 2 {
		return r.Err
	}
	var failure varvepb.Failure
	if err := r.decode(&failure); err != nil {
		return err
	}
	if failure.GetError().GetMessage() == "" {
		return io.ErrUnexpectedEOF
	}
	return failure.Error
}

func (r Reply) decode(into proto.Message) error {
	if r.Header.Get("Content-Type") == varvepb.ContentType {
		return proto.Unmarshal(r.Body, into)
	}
	return protojson.Unmarshal(r.Body, into)
}

// Call calls a method once, in JSON.
func Call(t *testing.T, endpoint, method string, request, response proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	r := Send(t, http.MethodPost, endpoint+"/v1/"+method, body, "Content-Type", "application/json")
	if err := r.Failure(); err != nil {
		return err
	}
	return r.decode(response)
}

func Commit(t *testing.T, endpoint string, request *varvepb.CommitRequest) (uint64, error) {
	var outcome varvepb.Outcome
	err := Call(t, endpoint, "Commit", request, &outcome)
	return outcome.Version, err
}

// CommitPatiently repeats a request that has an ID for as long as the answers settle nothing.
func CommitPatiently(t *testing.T, endpoint string, request *varvepb.CommitRequest) (version uint64, err error) {
	for deadline := time.Now().Add(2 * AnswerBound); time.Now().Before(deadline); {
		version, err = Commit(t, endpoint, request)
		if !Unsettled(err) {
			break
		}
	}
	return version, err
}

func Unsettled(err error) bool {
	e, _ := err.(*client.Error) //nolint:errorlint // call does not wrap.
	return !e.GetSettled() && (e.GetCode() == client.Unavailable || e.GetCode() == client.Unknown)
}

func NewRequestID(t *testing.T, endpoint, namespace, nonce string) *varvepb.RequestId {
	t.Helper()
	var ns varvepb.Namespace
	must(t, Call(t, endpoint, "GetNamespace", &varvepb.GetNamespaceRequest{Name: namespace}, &ns))
	return &varvepb.RequestId{NamespaceId: ns.Id, BirthMs: ns.LoggedMs, Nonce: Content(nonce, 16)}
}

func InlinePut(path string, data []byte) *varvepb.Change {
	return &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{Content: data}}}
}

func CommitOf(namespace string, id *varvepb.RequestId, changes ...*varvepb.Change) *varvepb.CommitRequest {
	return &varvepb.CommitRequest{Namespace: namespace, Changes: changes, Options: &varvepb.CommitOptions{RequestId: id}}
}

// PublishBody builds the body of /v1/publish by hand, from what varve.proto says of it.
type PublishBody []byte

func (b PublishBody) Part(part *varvepb.PublishPart) PublishBody {
	encoded, _ := part.MarshalVT()
	return append(binary.AppendUvarint(b[:len(b):len(b)], uint64(len(encoded))), encoded...)
}

func (b PublishBody) Change(change *varvepb.Change) PublishBody {
	return b.Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_Change{Change: change}})
}

func (b PublishBody) Data(data []byte) PublishBody {
	return append(b.Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: uint64(len(data))}}), data...)
}

func (b PublishBody) End(data []byte) PublishBody {
	sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return b.Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_EndCrc32C{EndCrc32C: sum}})
}

func (b PublishBody) File(path string, data []byte) PublishBody {
	return b.Change(InlinePut(path, nil)).Data(data).End(data)
}

func (b PublishBody) Commit() PublishBody {
	return b.Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: &varvepb.CommitOptions{}}})
}

// RawConn is a connection that can stop sending and still listen.
type RawConn interface {
	net.Conn
	CloseWrite() error
}

// SendRaw writes bytes to a node, for what no HTTP client would send. They come from a node if they are for /peer/,
// and otherwise with the admin's key, if they get as far as headers.
func SendRaw(t *testing.T, node harness.Node, request []byte) RawConn {
	t.Helper()
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if line, rest, whole := bytes.Cut(request, []byte(" HTTP/1.1\r\n")); whole && bytes.Contains(line, []byte(" /peer/")) {
		dial = harness.AsNode().Dial(nil)
	} else if admin := harness.Admin(); whole {
		key := base64.StdEncoding.EncodeToString([]byte(admin.AccessKey + ":" + admin.SecretKey))
		request = fmt.Appendf(nil, "%s HTTP/1.1\r\nAuthorization: Basic %s\r\n%s", line, key, rest)
	}
	ctx, cancel := context.WithTimeout(t.Context(), AnswerBound)
	defer cancel()
	conn, err := dial(ctx, node.Address())
	must(t, err)
	must(t, conn.SetDeadline(time.Now().Add(AnswerBound)))
	_, _ = conn.Write(request) // The node may hang up before it has read all of it.
	return conn.(RawConn)
}

// AwaitReply reads one reply, and closes the connection.
func AwaitReply(conn net.Conn) Reply {
	defer conn.Close()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return Reply{Err: err}
	}
	defer response.Body.Close()
	return readReply(response)
}

// SendAndHangUp is sendRaw by a client that sends no more, but still listens.
func SendAndHangUp(t *testing.T, node harness.Node, request []byte) Reply {
	t.Helper()
	conn := SendRaw(t, node, request)
	_ = conn.CloseWrite()
	return AwaitReply(conn)
}
