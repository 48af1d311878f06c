package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
)

func TestALargeCommitThatTheLastReleaseWasPreparingAppliesOnce(t *testing.T) {
	t.Parallel()
	const doublings = 6
	s := start(t, lastRelease, 3)
	n := s.create("tiles", striped())
	var files []object
	for i := range 1000 {
		files = append(files, put(fmt.Sprint("0/", i), "the same bytes"))
	}
	n.commit(files...)
	doubling := func(i int) object {
		copying := func(half string) object {
			return object{"path": fmt.Sprint(i, half), "recursive": true, "copy": object{"from": fmt.Sprint(i-1, "/")}}
		}
		return object{"namespace": n.name, "changes": []object{copying("/a/"), copying("/b/")}, "options": object{"idempotency_key": fmt.Sprint(i)}}
	}
	for i := 1; i < doublings; i++ {
		s.call("Commit", doubling(i))
	}
	request, err := json.Marshal(doubling(doublings))
	must(t, err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _, _ = s.send(s.admin(), http.MethodPost, "Commit", request) // The crash cuts it off.
	}()
	for preparing := false; !preparing; {
		select {
		case <-ended:
			t.Log("the commit was over before it was seen")
			preparing = true
		default:
			preparing = len(objects(s.call("ListTransactions", object{"namespace": n.name})["transactions"])) > 0
		}
	}
	s.KillDev()
	<-ended

	s.startAs(thisBuild)
	outcome := s.call("Commit", doubling(doublings))
	described := s.call("GetNamespace", object{"name": n.name})
	version, all := fmt.Sprint(doublings+1), fmt.Sprint(len(files)*(2<<doublings-1))
	if outcome["version"] != version || described["head"] != version || described["files"] != all {
		t.Fatalf("want version %s with %s files, but the repeat gets %v, and the namespace is %v", version, all, outcome, described)
	}
	n.wantFile("6/b/b/b/b/b/b/999", "the same bytes")
	s.wantSound()
}
