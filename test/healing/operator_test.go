package healing

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// operator looks after a cluster that has the namespace "tiles". A file's content follows from its seed.
type operator struct {
	*harness.Cluster
	t   *testing.T
	api *client.Client
}

func newOperator(t *testing.T, nodes int, settings client.Settings, serveArgs ...string) operator {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: nodes, ServeArgs: serveArgs})
	o := operator{cluster, t, cluster.Client()}
	_, err := o.api.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: settings})
	o.must(err)
	return o
}

func (o operator) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (operator) content(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	return data
}

func (o operator) put(path string, data []byte) error {
	_, err := o.api.Publish(o.t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes(data))}, client.PublishOptions{})
	return err
}

func (o operator) check(ref, path string, want []byte) error {
	got, _, err := o.api.Read(o.t.Context(), client.Address{Namespace: "tiles", Ref: ref, Path: path}, client.ReadOptions{})
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("%s has the wrong bytes", path)
	}
	return err
}

func (o operator) holders(path string) []string {
	o.t.Helper()
	stat, err := o.api.Stat(o.t.Context(), client.Address{Namespace: "tiles", Path: path})
	o.must(err)
	return stat.Blocks[0].Nodes
}

// awaitState waits until `node ls` shows a node in a state, or with "" leaves it out.
func (o operator) awaitState(name, want string) {
	o.t.Helper()
	harness.Eventually(o.t, name+" to be "+want, func() error {
		var nodes []client.Node
		o.Varve("node", "ls").JSON(o.t, &nodes)
		state := ""
		if i := slices.IndexFunc(nodes, func(n client.Node) bool { return n.Name == name }); i >= 0 {
			state = nodes[i].State
		}
		if state != want {
			return fmt.Errorf("it is %q", state)
		}
		return nil
	})
}

// awaitProblem waits until the status has a problem that names the culprit, or with "" until it has none at all.
func (o operator) awaitProblem(code, culprit string) {
	o.t.Helper()
	harness.Eventually(o.t, "the problem "+code, func() error {
		status, err := o.api.Status(o.t.Context())
		named := func(p client.Problem) bool { return p.Code == code && strings.Contains(p.Message, culprit) }
		if err == nil && !slices.ContainsFunc(status.Problems, named) && (code != "" || status.Health != "ok") {
			err = fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
}

func (o operator) awaitOkToStop(names ...string) {
	o.t.Helper()
	harness.Eventually(o.t, "leave to stop "+strings.Join(names, " "), func() error {
		verdict, err := o.api.OkToStop(o.t.Context(), names...)
		if err == nil && !verdict.OK {
			err = fmt.Errorf("%v", verdict.Reasons)
		}
		return err
	})
}

func (o operator) wantWords(text string, words ...string) {
	o.t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			o.t.Errorf("%q is missing from: %s", word, text)
		}
	}
}

// keepBusy publishes and reads back until the returned function is called, which gives the files and their sizes.
// Any failed call fails the test.
func (o operator) keepBusy() (finish func() map[string]int) {
	var jobs sync.WaitGroup
	var mu sync.Mutex
	var longest time.Duration
	sizes, done := map[string]int{}, make(chan struct{})
	for job, size := range []int{100, 3000, 20_000, 1 << 20} {
		jobs.Go(func() {
			// The pace bounds what the test writes to the disk.
			pace := time.NewTicker(20*time.Millisecond + time.Duration(size)*time.Second/(2<<20))
			defer pace.Stop()
			for serial := 0; ; serial++ {
				path, began := fmt.Sprint("busy/", job, "/", serial), time.Now()
				err := o.put(path, o.content(path, size))
				if err == nil {
					err = o.check("", path, o.content(path, size))
				}
				if err != nil {
					o.t.Errorf("%s: %v", path, err)
					return
				}
				mu.Lock()
				sizes[path], longest = size, max(longest, time.Since(began))
				mu.Unlock()
				select {
				case <-done:
					return
				case <-pace.C:
				}
			}
		})
	}
	return sync.OnceValue(func() map[string]int {
		close(done)
		jobs.Wait()
		o.t.Logf("%d files; the slowest publish and read took %v", len(sizes), longest)
		return sizes
	})
}

func (o operator) wantFiles(sizes map[string]int) {
	o.t.Helper()
	for path, size := range sizes {
		o.must(o.check("", path, o.content(path, size)))
	}
}
