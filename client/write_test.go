package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func publishSmallFile(ctx context.Context, c *Client) (Outcome, error) {
	return c.Publish(ctx, "tiles", []Change{Put("a", Bytes([]byte("tile"))), Put("empty", Source{})}, PublishOptions{})
}

func TestOnlyTheLogsRecordEndsDoubt(t *testing.T) {
	errorPage := func(_ *script, w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "bad gateway", http.StatusBadGateway)
	}
	emptyOK := func(*script, http.ResponseWriter, *http.Request) {}
	for name, test := range map[string]struct {
		publish, settle []step
		code, ids       string
	}{
		"a lost reply is sent again under its ID":     {[]step{drop, outcome(7)}, nil, "", "aa"},
		"unknown is sent again under its ID":          {[]step{refuse(Unknown), refuse(Overloaded), outcome(7)}, nil, "", "aaa"},
		"a recorded conflict ends doubt":              {[]step{drop, settled(Conflict)}, nil, Conflict, "aa"},
		"an unrecorded error does not":                {[]step{drop, refuse(NotFound)}, []step{refuse(NotFound)}, Unknown, "aa"},
		"nor does a stale ID":                         {[]step{drop, stale()}, []step{stale()}, Unknown, "aa"},
		"a proxy's error page is doubt":               {[]step{errorPage, refuse(Invalid)}, []step{stale()}, Unknown, "aa"},
		"a success that is not Varve's is doubt":      {[]step{emptyOK, refuse(Invalid)}, []step{stale()}, Unknown, "aa"},
		"Settle finds that the lost attempt applied":  {[]step{drop, refuse(Full)}, []step{drop, outcome(7)}, "", "aa"},
		"Settle cancels, and the refusal is true":     {[]step{drop, refuse(Full)}, []step{settled(Unavailable)}, Full, "aab"},
		"a cancelled request starts under a new ID":   {[]step{drop, settled(Unavailable), outcome(7)}, nil, "", "aab"},
		"an ID that is too old is replaced":           {[]step{fail(&Error{Code: Unknown, StaleRequest: true}), outcome(7)}, nil, "", "ab"},
		"a stale ID without doubt is replaced":        {[]step{stale(), outcome(7)}, nil, "", "ab"},
		"full is not retried":                         {[]step{refuse(Full), outcome(7)}, nil, Full, "a"},
		"a refusal that passes is retried":            {[]step{refuse(Unavailable), outcome(7)}, nil, "", "aa"},
		"doubt does not outlive the ID that it is of": {[]step{drop, settled(Unavailable), refuse(Invalid)}, nil, Invalid, "aab"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i, next := range test.publish {
				test.publish[i] = take(next)
			}
			s := newScript(t, map[string][]step{"publish": test.publish, "Settle": test.settle})
			got, err := publishSmallFile(t.Context(), s.client(Config{}))
			wantCode(t, err, test.code)
			if err == nil && got.Version != 7 || s.ids() != test.ids {
				t.Fatalf("got %+v after the attempts %q, want %q", got, s.ids(), test.ids)
			}
			if files := s.body(len(test.ids) - 1).files; len(files) != 2 || files["a"] != "tile" {
				t.Fatalf("the last attempt carried %q", files)
			}
		})
	}
}

func deadEndpoint(t *testing.T) string {
	// A port that a connection is using refuses others, and cannot be given to a server of another test.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.LocalAddr().String()
}

// pausedEndpoint accepts connections in the kernel and never reads them, as a stopped process does.
func pausedEndpoint(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestRefusalsAndFailedDialsAreUnavailableNotUnknown(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(refuse(Unavailable))}})
	c := s.client(Config{Endpoints: []string{deadEndpoint(t), deadEndpoint(t)}, RetryBudget: 300 * time.Millisecond})
	c.clocks.hear("tiles", 77, 0)
	_, err := publishSmallFile(t.Context(), c)
	wantCode(t, err, Unavailable)
}

func TestDoubtThatOutlastsTheBudgetIsUnknownAndSaysHowToRetry(t *testing.T) {
	s := newScript(t, map[string][]step{"Commit": {drop, refuse(Unavailable)}, "Settle": {refuse(Unavailable)}})
	c := s.client(Config{RetryBudget: 100 * time.Millisecond})
	_, err := c.Commit(t.Context(), "tiles", []Change{Delete("a")}, PublishOptions{Key: "job-1"})
	wantCode(t, err, Unknown)
	if !strings.Contains(err.Error(), "same idempotency key") || s.count("Settle") == 0 {
		t.Fatalf("after %d calls of Settle: %v", s.count("Settle"), err)
	}
}

func TestAContextThatEndsIsUnknownOnlyIfTheWriteWasSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cutOff := func(s *script, w http.ResponseWriter, r *http.Request) { cancel(); stall(s, w, r) }
	s := newScript(t, map[string][]step{"publish": {take(cutOff)}})
	c := s.client(Config{})
	_, err := publishSmallFile(ctx, c)
	wantCode(t, err, Unknown)
	_, err = publishSmallFile(ctx, c)
	wantCode(t, err, Unavailable)
}

func TestAStalledRequestIsSentAgainThroughAnotherGateway(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(stall), take(outcome(7))}})
	_, err := publishSmallFile(t.Context(), s.client(Config{AnswerTimeout: 500 * time.Millisecond}))
	wantCode(t, err, "")
	if !strings.HasPrefix(s.ids(), "aa") || s.hosts[0] == s.hosts[1] {
		t.Fatalf("the attempts %q went to %v", s.ids(), s.hosts)
	}
}

func TestAPausedGatewayIsLeftLongBeforeASlowOneAndThenAvoided(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(outcome(7))}})
	c := s.client(Config{Endpoints: []string{pausedEndpoint(t)}, SilenceTimeout: 400 * time.Millisecond, AnswerTimeout: time.Hour})
	r := c.anywhere()
	for c.gateways.pick(r.key, nil) != 0 {
		r.key++
	}
	wantCode(t, c.query(t.Context(), r, "GetNamespace", &varvepb.GetNamespaceRequest{}, &varvepb.Namespace{}), "")
	if c.gateways.avoided[0].until.IsZero() {
		t.Fatal("the paused gateway is not avoided")
	}
}

func TestRequestIDsFollowLoggedTimeWithoutAskingAgain(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(outcome(7))}})
	c := s.client(Config{})
	for range 2 {
		_, err := publishSmallFile(t.Context(), c)
		wantCode(t, err, "")
	}
	first, second := s.body(0).options.RequestId, s.body(1).options.RequestId
	if s.count("GetNamespace") != 1 || s.ids() != "ab" || first.NamespaceId != 77 || first.BirthMs < 5000 || second.BirthMs < 9000 {
		t.Fatalf("%d look-ups gave the IDs %v and %v", s.count("GetNamespace"), first, second)
	}
}

func TestARetryWaitsAsLongAsItWasTold(t *testing.T) {
	s := newScript(t, map[string][]step{"publish": {take(fail(&Error{Code: Overloaded, RetryAfterMs: 300})), take(outcome(7))}})
	start := time.Now()
	_, err := publishSmallFile(t.Context(), s.client(Config{}))
	wantCode(t, err, "")
	if took := time.Since(start); took < 300*time.Millisecond {
		t.Fatalf("it came back after %v", took)
	}
}

func TestANamespaceThatMayHaveBeenCreatedIsNotReportedAsTaken(t *testing.T) {
	s := newScript(t, map[string][]step{"CreateNamespace": {drop, refuse(Conflict)}})
	c := s.client(Config{})
	_, err := c.CreateNamespace(t.Context(), "tiles", CreateOptions{})
	wantCode(t, err, Unknown)
	_, err = c.CreateNamespace(t.Context(), "tiles", CreateOptions{})
	wantCode(t, err, Conflict)
}

func TestAnIDThatStaysAheadOfTheNamespaceIsNotTheCallersFault(t *testing.T) {
	t.Parallel()
	ahead := take(fail(&Error{Code: Invalid, Message: "from the future", StaleRequest: true}))
	s := newScript(t, map[string][]step{"publish": {ahead}})
	_, err := publishSmallFile(t.Context(), s.client(Config{RetryBudget: time.Millisecond}))
	wantCode(t, err, Unavailable)
}

// heedless is a transport that takes a request in, to deliver it later, even if the request's context has ended.
type heedless struct{ taken int }

func (h *heedless) RoundTrip(*http.Request) (*http.Response, error) {
	h.taken++
	return nil, errors.New("the request is held up")
}

func TestAnAttemptWhoseTimeIsUpIsEitherNotHandedOverOrInDoubt(t *testing.T) {
	transport := &heedless{}
	c := newClient(t, Config{Endpoints: []string{"a:1"}, Transport: transport})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if f := c.post(ctx, route{"http://a:1", c.anywhere()}, "/v1/Commit", []byte("commit"), &varvepb.Outcome{}); transport.taken > 0 && !f.doubt {
		t.Errorf("the transport has the request, and the client is sure that it was not sent: %v", f.err)
	}
}

func TestOverloadIsWaitedOutAtTheGatewayThatToldOfIt(t *testing.T) {
	busy := take(fail(&Error{Code: Overloaded, RetryAfterMs: 1}))
	s, told := newScript(t, map[string][]step{"publish": {busy, busy, busy, take(outcome(7))}}), 0
	_, err := publishSmallFile(t.Context(), s.client(Config{OnRefusal: func(time.Duration) { told++ }}))
	wantCode(t, err, "")
	if hosts := slices.Compact(s.hosts[len(s.hosts)-4:]); len(hosts) != 1 || told != 3 {
		t.Fatalf("it went to %v, and told of %d refusals", hosts, told)
	}
}
