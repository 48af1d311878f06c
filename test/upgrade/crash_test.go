package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Of three replicas, one has the last entries in its tables, as the release applied them. One has them only in its log,
// and one lacks them. This build applies them on those two, and must come to the same rows.
func TestAfterACrashUnderLoadEveryAnswerOfTheLastReleaseStands(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 5)
	k := s.stock("tiles", striped())
	odd := s.create("odd", striped())
	var replicas []string
	for _, name := range s.call("GetNamespace", object{"name": odd.name})["replicas"].([]any) {
		replicas = append(replicas, name.(string))
	}
	behind, flushed, unflushed := replicas[0], replicas[1], replicas[2]
	s.gateway = scene.Without(s.Names(), replicas...)[0]
	s.Kill(behind)
	s.AwaitMap()

	written := s.NodeMetric(unflushed, "varve_table_writes_total")
	odd.doWhatLaterRulesTreatOtherwise()
	s.noteDirectory()
	load := odd.startLoad()
	load.await(500)
	if s.NodeMetric(unflushed, "varve_table_writes_total") != written {
		t.Logf("%s was slow enough to flush, so only %s is sure to apply the entries anew", unflushed, behind)
	}
	s.Stop(flushed)
	s.KillDev()
	load.writers.Wait()

	s.startAs(thisBuild)
	load.wantAll()
	s.wantWhole(k)
}

// load is commits by several writers, each of which goes on until it has no gateway.
type load struct {
	namespace
	writers sync.WaitGroup

	mu           sync.Mutex
	acknowledged map[string]any // versions, by path
}

func (n namespace) startLoad() *load {
	l := &load{namespace: n, acknowledged: map[string]any{}}
	for writer := range 8 {
		l.writers.Go(func() {
			for i := 0; l.commitOnce(fmt.Sprintf("load/%d-%d", writer, i)); i++ {
			}
		})
	}
	return l
}

func (l *load) commitOnce(path string) (answered bool) {
	request, _ := json.Marshal(object{"namespace": l.name, "changes": []object{put(path, path)}}) // It has only plain values.
	status, reply, err := l.send(harness.Admin(), http.MethodPost, "Commit", request)
	var outcome object
	if err == nil && status == http.StatusOK && json.Unmarshal(reply, &outcome) == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.acknowledged[path] = outcome["version"]
	}
	return err == nil
}

func (l *load) await(commits int) {
	harness.Eventually(l.t, "the load to run", func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.acknowledged) < commits {
			return fmt.Errorf("%d commits are acknowledged", len(l.acknowledged))
		}
		return nil
	})
}

func (l *load) wantAll() {
	l.t.Helper()
	for path, version := range l.acknowledged {
		if file := l.call("Stat", object{"namespace": l.name, "path": path})["file"].(object); file["version"] != version {
			l.t.Errorf("%s was acknowledged as version %v, and is %v", path, version, file)
		}
		l.wantFile(path, path)
	}
}
