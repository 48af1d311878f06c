package scene

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// LeaseLife is short, since garbage waits for its lease to end.
	LeaseLife = 2 * time.Second
	// LongTTL outlasts any test.
	LongTTL = time.Hour
)

// Hasty are the flags of nodes that collect within a few seconds.
func Hasty(more ...string) []string {
	return append([]string{"--lease-life", LeaseLife.String(), "--trash-for", "500ms"}, more...)
}

// Scene is a cluster with one namespace, tiles, and a view of its stores. Its methods speak plain HTTP to one
// gateway, so that no library stands between a test and the answers.
type Scene struct {
	*harness.Cluster
	T     *testing.T
	C     *client.Client
	Peer  *harness.Peer
	Tiles client.Namespace
	// Gateway holds no replica of tiles, if the cluster has such a node.
	Gateway string
}

func New(t *testing.T, nodes int, settings client.Settings, serveArgs ...string) *Scene {
	t.Helper()
	return On(t, Start(t, nodes, serveArgs...), client.CreateOptions{Settings: settings})
}

func On(t *testing.T, cluster *harness.Cluster, options client.CreateOptions) *Scene {
	t.Helper()
	s := &Scene{Cluster: cluster, T: t, C: cluster.Client(), Peer: cluster.Peer()}
	s.Tiles = Create(t, s.C, "tiles", options)
	s.Gateway = append(s.Names(s.Tiles.Replicas...), s.Tiles.Leader)[0]
	return s
}

// Tapped is a scene in which traps can be set. That takes a restart, after which even a new namespace's replicas may be
// in recovery. It returns once all have been made and none is, or the first fault could make the group wait (rule 8).
func Tapped(t *testing.T, nodes int, options client.CreateOptions, serveArgs ...string) *Scene {
	t.Helper()
	cluster := Start(t, nodes, serveArgs...)
	cluster.Tap()
	s := On(t, cluster, options)
	for _, replica := range s.Tiles.Replicas {
		harness.Eventually(t, replica+" to serve", func() error {
			_, err := s.Peer.Ask(replica, s.Tiles.ID, &pb.Query{Ref: client.VersionRef(0), Op: &pb.Query_List{List: &pb.List{}}})
			return err
		})
	}
	s.AwaitRecovery()
	return s
}

func Keeping(versions uint64) client.Settings { return client.Settings{KeepVersions: &versions} }

// Through returns the same scene with another gateway.
func (s *Scene) Through(gateway string) *Scene {
	other := *s
	other.Gateway = gateway
	return &other
}

func (s *Scene) RestartAll(flags ...string) {
	s.T.Helper()
	s.Kill(s.Names()...)
	for _, name := range s.Names() {
		s.RestartWith(name, flags...)
	}
	s.AwaitMap()
	AwaitServing(s.T, s.C, "tiles")
}

func (s *Scene) Endpoint() string { return s.Node(s.Gateway).Endpoint }

// Call repeats a request, which must be safe to repeat, for as long as the answers settle nothing.
func (s *Scene) Call(method string, request, response proto.Message) error {
	for deadline := time.Now().Add(harness.Timeout); ; time.Sleep(10 * time.Millisecond) {
		err := Call(s.T, s.Endpoint(), method, request, response)
		e, _ := errors.AsType[*client.Error](err)
		if !Unsettled(err) && !e.GetInProgress() || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *Scene) Show() *varvepb.Namespace {
	s.T.Helper()
	var ns varvepb.Namespace
	must(s.T, s.Call("GetNamespace", &varvepb.GetNamespaceRequest{Name: "tiles"}, &ns))
	return &ns
}

func (s *Scene) NewID() *varvepb.RequestId {
	s.T.Helper()
	return &varvepb.RequestId{NamespaceId: s.Tiles.ID, BirthMs: s.Show().LoggedMs, Nonce: []byte(rand.Text())[:16]}
}

func (s *Scene) Keep(versions uint64) {
	s.T.Helper()
	_, err := s.C.UpdateNamespace(s.T.Context(), "tiles", Keeping(versions))
	must(s.T, err)
}

func (s *Scene) Begin(ttl time.Duration) string {
	s.T.Helper()
	var outcome varvepb.Outcome
	must(s.T, s.Call("BeginTransaction", &varvepb.BeginTransactionRequest{Namespace: "tiles", TtlMs: uint64(ttl.Milliseconds()), RequestId: s.NewID()}, &outcome))
	return outcome.Transaction
}

// Try writes to a transaction, or commits if that is empty.
func (s *Scene) Try(txn string, changes ...*varvepb.Change) (uint64, error) {
	s.T.Helper()
	var outcome varvepb.Outcome
	request := CommitOf("tiles", s.NewID(), changes...)
	request.Transaction = txn
	err := s.Call("Commit", request, &outcome)
	return outcome.Version, err
}

func (s *Scene) Write(txn string, changes ...*varvepb.Change) uint64 {
	s.T.Helper()
	version, err := s.Try(txn, changes...)
	must(s.T, err)
	return version
}

func (s *Scene) Commit(changes ...*varvepb.Change) uint64 {
	s.T.Helper()
	return s.Write("", changes...)
}

func (s *Scene) Ending(txn string) *varvepb.CommitTransactionRequest {
	s.T.Helper()
	return &varvepb.CommitTransactionRequest{Namespace: "tiles", Transaction: txn, Options: &varvepb.CommitOptions{RequestId: s.NewID()}}
}

func (s *Scene) TryEnd(txn string) (*varvepb.Outcome, error) {
	s.T.Helper()
	var outcome varvepb.Outcome
	err := s.Call("CommitTransaction", s.Ending(txn), &outcome)
	return &outcome, err
}

// End commits a transaction.
func (s *Scene) End(txn string) uint64 {
	s.T.Helper()
	outcome, err := s.TryEnd(txn)
	must(s.T, err)
	return outcome.Version
}

func (s *Scene) Abort(txn string) {
	s.T.Helper()
	must(s.T, s.Call("AbortTransaction", &varvepb.TransactionRequest{Namespace: "tiles", Transaction: txn}, &varvepb.AbortTransactionResponse{}))
}

// Transactions lists them, which is no use of them.
func (s *Scene) Transactions() []*varvepb.Transaction {
	s.T.Helper()
	var list varvepb.ListTransactionsResponse
	must(s.T, s.Call("ListTransactions", &varvepb.ListTransactionsRequest{Namespace: "tiles"}, &list))
	return list.Transactions
}

func (s *Scene) AwaitNoTransactions() {
	s.T.Helper()
	harness.Eventually(s.T, "the transactions to end", func() error { return unless(len(s.Transactions()) == 0, "open are %v", s.Transactions()) })
}

func (s *Scene) Audit() *varvepb.AuditResponse {
	s.T.Helper()
	var report varvepb.AuditResponse
	must(s.T, s.Call("Audit", &varvepb.AuditRequest{Namespace: "tiles"}, &report))
	return &report
}

func (s *Scene) WantClean() {
	s.T.Helper()
	if report := s.Audit(); !report.Clean || report.FaultCount > 0 || report.MissingShards > 0 {
		s.T.Fatalf("the audit is not clean: %v", report)
	}
}

// Get reads a file at an address such as "tiles@v2/a", once.
func (s *Scene) Get(file string) Reply {
	return Send(s.T, http.MethodGet, s.Endpoint()+"/v1/files/"+file, nil)
}

func (s *Scene) AwaitExpired(version uint64) {
	s.T.Helper()
	harness.Eventually(s.T, fmt.Sprint("version ", version, " to expire"), func() error {
		err := s.Call("List", &varvepb.ListRequest{Namespace: "tiles", Ref: client.VersionRef(version), Limit: 1}, &varvepb.ListResponse{})
		return unless(client.Code(err) == client.NotFound, "listing it gives %v", err)
	})
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// WantSays wants an error with a code, and a word in its message.
func WantSays(t *testing.T, what string, err error, code, word string) {
	t.Helper()
	if client.Code(err) != code || !strings.Contains(err.Error(), word) {
		t.Fatalf("%s: want %s that says %q, got %v", what, code, word, err)
	}
}

func Deletion(path string) *varvepb.Change {
	return &varvepb.Change{Path: path, Recursive: strings.HasSuffix(path, "/"), Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
}

func Copying(from, ref, to string) *varvepb.Change {
	return &varvepb.Change{Path: to, Recursive: strings.HasSuffix(to, "/"), Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: from, FromRef: ref}}}
}

func Moving(from, to string) *varvepb.Change {
	change := Copying(from, "", to)
	change.GetCopy().Move = true
	return change
}

func blockOf(data []byte) *varvepb.Block {
	return &varvepb.Block{Sha256: fmt.Sprintf("%x", sha256.Sum256(data)), Size: uint64(len(data))}
}

// Known adds a file of one block without its bytes.
func (b PublishBody) Known(path string, data []byte) PublishBody {
	return b.Change(InlinePut(path, nil)).Part(&varvepb.PublishPart{Part: &varvepb.PublishPart_Known{Known: blockOf(data)}}).End(nil)
}

// Withhold sends a request but for its last byte, and returns what sends that and takes the reply.
func (s *Scene) Withhold(route string, body []byte) (release func() Reply) {
	s.T.Helper()
	head := fmt.Appendf(nil, "POST /v1/%s HTTP/1.1\r\nHost: varve\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", route, varvepb.ContentType, len(body))
	conn := SendRaw(s.T, s.Node(s.Gateway), append(head, body[:len(body)-1]...))
	s.T.Cleanup(func() { _ = conn.Close() })
	return func() Reply {
		_ = conn.SetDeadline(time.Now().Add(AnswerBound))
		_, _ = conn.Write(body[len(body)-1:]) // The gateway may have answered already.
		return AwaitReply(conn)
	}
}

func Encoded(t *testing.T, message proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(message)
	must(t, err)
	return data
}

func (s *Scene) Found(data []byte) bool {
	s.T.Helper()
	var answer varvepb.FindBlocksResponse
	must(s.T, s.Call("FindBlocks", &varvepb.FindBlocksRequest{Namespace: "tiles", Blocks: []*varvepb.Block{blockOf(data)}}, &answer))
	return answer.Found[0]
}

func (s *Scene) PublishKnown(to, path string, data []byte) {
	s.T.Helper()
	must(s.T, Send(s.T, http.MethodPost, s.Endpoint()+"/v1/publish/"+to, PublishBody{}.Known(path, data).Commit()).Failure())
}
