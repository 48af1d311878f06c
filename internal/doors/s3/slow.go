package s3

import (
	"bytes"
	"encoding/xml"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/doors/patient"
)

// slowAfter is within the 30 s or more that S3's clients wait for a byte, and beyond the time that any refusal takes.
const slowAfter = 20 * time.Second

// slowReply keeps a client waiting while the stores read back a large object, in the way that S3 does for a copy and for the end
// of an upload in parts: it says 200, and sends spaces until it has the document, which may then be an error's. Headers that are
// set later, such as the version's ID, are not sent.
type slowReply struct {
	http.ResponseWriter
	// header is the handler's own, so that the timer can send the real one meanwhile.
	header http.Header

	mu           sync.Mutex
	timer        *time.Timer
	begun, ended bool
}

// mayBeSlow must follow the reading of the request's body.
func (r *request) mayBeSlow() { r.w = newSlowReply(r.w, slowAfter) }

// newSlowReply's caller must write a status or call end before it returns.
func newSlowReply(w http.ResponseWriter, after time.Duration) *slowReply {
	s := &slowReply{ResponseWriter: w, header: w.Header().Clone()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(after, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ended {
			return
		}
		filler := " "
		if !s.begun {
			w.Header().Set("Content-Type", "application/xml")
			w.WriteHeader(http.StatusOK)
			s.begun, filler = true, xml.Header
		}
		if _, err := patient.Writer(w).Write([]byte(filler)); err == nil && http.NewResponseController(w).Flush() == nil {
			s.timer.Reset(after / 4)
		}
	})
	return s
}

func (s *slowReply) end() (begun bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	s.timer.Stop()
	return s.begun
}

func (s *slowReply) Header() http.Header { return s.header }

func (s *slowReply) WriteHeader(status int) {
	if !s.end() {
		clear(s.ResponseWriter.Header())
		maps.Copy(s.ResponseWriter.Header(), s.header)
		s.ResponseWriter.WriteHeader(status)
	}
}

// Write leaves out the document's declaration if that has been sent.
func (s *slowReply) Write(data []byte) (int, error) {
	rest := data
	if s.end() {
		rest = bytes.TrimPrefix(data, []byte(xml.Header))
	}
	n, err := s.ResponseWriter.Write(rest)
	return n + len(data) - len(rest), err
}

// Unwrap is for deadlines.
func (s *slowReply) Unwrap() http.ResponseWriter { return s.ResponseWriter }
