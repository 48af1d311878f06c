package client

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// trickle answers with the file "a", in 20 pieces with pauses between, and stalls after `pieces` of them.
func trickle(pieces int) step {
	data := make([]byte, 1<<20)
	sum := sha256.Sum256(data)
	file := &varvepb.File{Path: "a", Size: 1 << 20, Blocks: []*varvepb.Block{{Sha256: hex.EncodeToString(sum[:]), Size: 1 << 20}}}
	body, _ := (&varvepb.ReadFilesResponse{At: 1, Contents: []*varvepb.Content{{File: file, Data: data}}}).MarshalVT()
	return func(s *script, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", varvepb.ContentType)
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		for i, piece := range slices.Collect(slices.Chunk(body, len(body)/20+1)) {
			if i == pieces {
				stall(s, w, r)
				return
			}
			_, _ = w.Write(piece)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func TestAReplyIsAwaitedForAsLongAsItsBytesKeepComing(t *testing.T) {
	s := newScript(t, map[string][]step{"ReadFiles": {trickle(2), trickle(20), refuse(Denied)}})
	contents, err := s.client(Config{AnswerTimeout: time.Second}).ReadFiles(t.Context(), Address{Namespace: "tiles"}, []string{"a"})
	wantCode(t, err, "")
	wantCode(t, contents[0].Err, "")
}
