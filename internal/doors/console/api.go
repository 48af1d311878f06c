package console

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// retryFor outlasts an election, and is as long as a person will wait.
const retryFor = 5 * time.Second

// request makes one for the API, in the visitor's name.
func (v *visit) request(method, path string, body []byte) *http.Request {
	r, _ := http.NewRequestWithContext(v.r.Context(), method, "/", bytes.NewReader(body)) // Its method and URL are sound.
	r.URL.Path = "/v1/" + path
	r.Header.Set("Content-Type", varvepb.ContentType)
	r.Header.Set("Accept", varvepb.ContentType)
	r.Header.Set(varvepb.HeaderKnows, varvepb.KnowsFolders)
	if v.namespaceID != "" {
		r.Header.Set(varvepb.HeaderNamespace, v.Namespace+"="+v.namespaceID)
	}
	if v.accessKey != "" {
		r.SetBasicAuth(v.accessKey, v.guard.SecretOf(v.proof))
	}
	return r
}

// call asks one of the API's methods.
func call[T any, Out interface {
	*T
	proto.Message
}](v *visit, method string, in proto.Message) (Out, error) {
	body, err := proto.Marshal(in)
	if err != nil {
		return nil, errs.New(errs.Invalid, "names and paths must be UTF-8")
	}
	answer, out := &reply{}, Out(new(T))
	if err := v.ask(answer, func() *http.Request { return v.request(http.MethodPost, method, body) }); err != nil {
		return nil, err
	}
	return out, proto.Unmarshal(answer.held.Bytes(), out)
}

// ask repeats a request that was refused for now, and so applied nothing.
func (v *visit) ask(answer *reply, request func() *http.Request) error {
	for began := time.Now(); ; {
		answer.held.Reset()
		answer.header = http.Header{}
		v.api.ServeHTTP(answer, request())
		if id, named := strings.CutPrefix(answer.header.Get(varvepb.HeaderNamespace), v.Namespace+"="); named {
			v.namespaceID = id
		}
		err := answer.failure()
		if !errs.Is(err, errs.Unavailable) && !errs.Is(err, errs.Overloaded) || time.Since(began) > retryFor {
			return err
		}
		select {
		case <-v.r.Context().Done():
			return err
		case <-time.After(retryFor / 10):
		}
	}
}

// reply holds what the API answers.
type reply struct {
	held   bytes.Buffer
	header http.Header
	status int
	// pass, if set, is told of a success, and returns where its body goes. A failure is held all the same.
	pass func(status int, header http.Header) io.Writer
	body io.Writer
	// visitor is set with pass.
	visitor http.ResponseWriter
}

// SetWriteDeadline lets the API drop a visitor who has stalled.
func (r *reply) SetWriteDeadline(deadline time.Time) error {
	if r.visitor == nil {
		return nil
	}
	return http.NewResponseController(r.visitor).SetWriteDeadline(deadline)
}

func (r *reply) Header() http.Header { return r.header }

func (r *reply) WriteHeader(status int) {
	if r.status, r.body = status, &r.held; r.pass != nil && status < http.StatusBadRequest {
		r.body = r.pass(status, r.header)
	}
}

func (r *reply) Write(data []byte) (int, error) { return r.body.Write(data) }

func (r *reply) failure() error {
	if r.status < http.StatusBadRequest {
		return nil
	}
	var failure varvepb.Failure
	if err := proto.Unmarshal(r.held.Bytes(), &failure); err != nil {
		return err
	}
	return failure.Error
}
