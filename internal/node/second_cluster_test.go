package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// The nodes that --join names have all lost their disks, and the rest of their cluster calls a moment after `init` does.
func TestInitWaitsToBeCalledEvenIfAllItsAddressesAreBlank(t *testing.T) {
	s := newSite(t)
	s.start(blank("n2", "a", "n1:1", "n2:1"))
	config := blank("n1", "a", "n1:1", "n2:1")
	config.DownAfter = time.Minute
	first, answered := s.start(config), make(chan struct{})
	c := s.client(first)
	var err error
	go func() {
		defer close(answered)
		_, err = c.Init(t.Context(), client.InitOptions{})
	}()
	s.await("init has begun", func() bool {
		standing := s.greet(first, "")
		return standing.GetFounding() || standing.GetClusterId() != ""
	})
	select {
	case <-answered:
	case <-time.After(200 * time.Millisecond): // A cluster may take over a second to call.
	}
	membership.NewGreeter(s.dialler(tester)).GreetAll(t.Context(), []string{first.Advertise}, &membershippb.Greeting{ClusterId: "running"})
	if <-answered; !errs.Is(err, errs.Conflict) {
		t.Fatalf("init gives %v, want a conflict", err)
	}
}

func TestAClientKeepsToItsClusterWhenAnAddressBecomesAnothers(t *testing.T) {
	d := newDoor(t)
	put := func(c *client.Client) error {
		_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
		return err
	}
	connect := func(file string) *client.Client {
		config := client.Config{Transport: d.transport(), RetryBudget: time.Second}
		must(t, json.Unmarshal([]byte(file), &config))
		c, err := client.New(config)
		must(t, err)
		return c
	}
	used, told := connect(`{"endpoints": ["n1:1"]}`), connect(`{"endpoints": ["n1:1"], "cluster_id": "`+d.id+`"}`)
	d.await("the first put", func() bool { return put(used) == nil })

	must(t, d.node.stop())
	d.node = d.found("a")[0]
	d.c = d.client(d.node)
	_, err := d.c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	for _, c := range []*client.Client{used, told} {
		if _, err := c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "a"}); !errs.Is(err, errs.Unavailable) {
			t.Errorf("an acknowledged file gives %v, want unavailable", err)
		}
		if err := put(c); err == nil {
			t.Error("a put is acknowledged by the other cluster")
		}
	}
	d.wantHead(0)
}

func TestANamespaceIsNotCreatedWithTheIDOfADeletedOne(t *testing.T) {
	d := newDoor(t)
	const create = `{"name": "scratch", "id": "77777777777"}`
	d.want(200, "POST /v1/CreateNamespace", create)
	d.want(200, "POST /v1/CreateNamespace", create)
	must(t, d.c.DeleteNamespace(t.Context(), "scratch"))
	d.want(409, "POST /v1/CreateNamespace", create)
}
