package mirror_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/doors/api"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The source answers as one does whose disks are full.
func TestAMirrorThatGetsNoPlaceFromItsSourceIsRefused(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	_, err := once(t.Context(), from.refusing("BeginTransaction", client.Full), to)
	wantError(t, err, client.Full, "at the source")
}

func (s site) refusing(refused, code string) site {
	return s.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method != refused {
			return send()
		}
		reply := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(s.t.Context(), http.MethodPost, "/v1/"+method, nil)
		request.Header.Set("Accept", "application/protobuf")
		api.WriteError(reply, request, &client.Error{Code: code, Message: "refused"})
		return reply.Result(), nil
	})
}

// expireHead then lifts the retention, which a mirror would get at its finish, and by which it would let that version go too.
func (s site) expireHead() {
	s.commit(put("kept", "3"))
	s.keep(1)
	s.must(s.UpdateNamespace(s.t.Context(), "tiles", client.Settings{KeepVersions: new(uint64(0))}))
}

func TestAMirrorsLogHasADeletionThatItsSourceExpiresBeforeTheEnd(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("kept", "1"), put("z", "1"))
	from.commit(put("kept", "2"))
	deleted := from.commit(client.Delete("z"))
	if from.keep(1); len(from.log("", "z")) != 1 {
		t.Fatalf("the source's log is %v", from.log("", "z"))
	}
	var moveOn sync.Once
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if method == "AbortTransaction" {
			if ns, _ := to.GetNamespace(t.Context(), "tiles"); ns.Head == deleted {
				moveOn.Do(from.expireHead)
			}
		}
		return response, err
	}))
	listed := false
	for entry, err := range to.Log(t.Context(), at("", "z"), client.LogOptions{}) {
		if client.Code(err) != client.NotFound {
			must(t, err)
		}
		listed = listed || entry.Version == deleted && entry.Action == "deleted"
	}
	if oldest := to.describe().Oldest; oldest != deleted {
		t.Fatalf("the mirror begins at version %d, and not with the deletion", oldest)
	}
	if !listed {
		t.Error("the mirror has the version that deleted a file, and the file's log lacks it")
	}
}

func TestAMirrorsLogSaysSoIfItMayLackADeletion(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("kept", "1"), put("d/z", "1"))
	from.commit(put("kept", "2"))
	deleted := from.commit(client.Delete("d/z"))
	from.keep(1)
	var moveOn sync.Once
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "Feed" {
			moveOn.Do(from.expireHead)
		}
		return send()
	}))
	for _, path := range []string{"d/z", "d/"} {
		if log := to.log("", path); len(log) != 1 || log[0].Version != deleted || log[0].Action != "perhaps deleted" {
			t.Errorf("the log of %s is %+v", path, log)
		}
	}
}

func TestAMirrorOfASourceThatDeniesItAPlaceIsRefused(t *testing.T) {
	from, to := newPair(t)
	_, err := once(t.Context(), from.refusing("BeginTransaction", client.Denied), to)
	wantError(t, err, client.Denied, "needs an access key")
}

func TestAMirrorThatIsRefusedGivesItsPlaceBack(t *testing.T) {
	from, to := newPair(t)
	to.create()
	must(t, to.DeleteNamespace(t.Context(), "tiles"))
	var taken, returned atomic.Int32
	_, err := once(t.Context(), from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method != "BeginTransaction" {
			return send()
		}
		return edited(send, func(begun *varvepb.Outcome) {
			if begun.MirrorPlace != nil {
				taken.Add(1)
			} else {
				returned.Add(1)
			}
		})
	}), to)
	if wantError(t, err, client.Conflict, "rests"); taken.Load() == 0 || returned.Load() == 0 {
		t.Errorf("%d places were taken, and %d given back", taken.Load(), returned.Load())
	}
}

// edited lets a meddler see and change a reply that has succeeded.
func edited[T any, Reply interface {
	*T
	proto.Message
}](send func() (*http.Response, error), edit func(Reply)) (*http.Response, error) {
	response, err := send()
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	reply := Reply(new(T))
	if err := errors.Join(err, response.Body.Close(), proto.Unmarshal(body, reply)); err != nil {
		return nil, err
	}
	edit(reply)
	body, err = proto.Marshal(reply)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, err
}

// The mirror lists the file as it does one whose stores are down.
func TestARepeatHealsAFileWhoseStoresMayYetReturn(t *testing.T) {
	const content = "bytes on a dead store"
	from, to := newPair(t)
	from.commit(put("a", content))
	to.bring(from)
	must(t, to.disk.rot([]byte(content)))
	for len(collect(t, to.ListLost(t.Context(), "tiles"))) == 0 {
		_, _, err := to.Read(t.Context(), at("", "a"), client.ReadOptions{})
		wantError(t, err, client.Damaged, "")
	}
	to.disk.spoilWritesOf()
	to.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method != "ListLost" {
			return send()
		}
		return edited(send, func(page *varvepb.ListLostResponse) {
			for _, file := range page.Files {
				file.MayReturn = true
			}
		})
	}).bring(from)
	to.wantSameAt(from, "v1")
}
