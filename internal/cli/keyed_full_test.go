package cli

import (
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestAKeyedPipeOrPlainRequestIsReplayedAtAFullQuota(t *testing.T) {
	s, content := newShell(t), strings.Repeat("0123456789", 30_000)
	succeeds := map[string]func(key, content string) bool{
		"pipe ü": func(key, content string) bool {
			return s.start(t.Context(), strings.NewReader(strings.Repeat(content, 120)), io.Discard, t.Output(), "put", "-", "varve://tiles/a", "--key", key)() == 0
		},
		"PUT": func(key, content string) bool {
			return scene.Send(t, http.MethodPut, s.endpoint+"/v1/files/tiles/a", []byte(content), varvepb.HeaderIdempotencyKey, key).Status == http.StatusOK
		},
		"Commit": func(key, content string) bool {
			body := `{"namespace": "tiles", "options": {"idempotency_key": "` + key + `"},
				"changes": [{"path": "a", "put": {"content": "` + base64.StdEncoding.EncodeToString([]byte(content)) + `"}}]}`
			return scene.Send(t, http.MethodPost, s.endpoint+"/v1/Commit", []byte(body)).Status == http.StatusOK
		},
	}
	for door, write := range succeeds {
		if !write(door, content) {
			t.Fatalf("the first %s failed", door)
		}
	}
	s.put("a", "later")
	s.want(0, "ns", "set", "tiles", "--quota", "1KiB")
	for door, write := range succeeds {
		if !write(door, content) {
			t.Errorf("the repeat of a %s was refused", door)
		}
		if write(door, content+"more") {
			t.Errorf("a %s of other bytes passed for a repeat", door)
		}
	}
	s.holds("varve://tiles", "a=later")
}
