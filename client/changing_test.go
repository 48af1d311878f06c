package client

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestBytesThatDifferFromTheirFirstReadingAreNotPublished(t *testing.T) {
	first := randomBytes(3*testBlockBytes + 100)
	for _, changedAt := range []int{testBlockBytes, len(first) - 1} {
		second := bytes.Clone(first)
		second[changedAt]++
		for name, open := range map[string]func([]byte) io.ReadCloser{
			"can seek":    func(data []byte) io.ReadCloser { return inMemory{bytes.NewReader(data)} },
			"cannot seek": func(data []byte) io.ReadCloser { return io.NopCloser(bytes.NewReader(data)) },
		} {
			t.Run(name, func(t *testing.T) {
				var opened atomic.Bool
				source := Opener(int64(len(first)), func() (io.ReadCloser, error) {
					if opened.Swap(true) {
						return open(second), nil
					}
					return open(first), nil
				})
				s := skipScript(t, func(s *script, w http.ResponseWriter, r *http.Request) {
					if _, err := io.Copy(io.Discard, r.Body); err == nil {
						outcome(7)(s, w, r)
					}
				})
				_, err := s.client(Config{}).Publish(t.Context(), "tiles", []Change{Put("a", source)}, PublishOptions{SkipKnown: true})
				wantCode(t, err, Invalid)
			})
		}
	}
}
