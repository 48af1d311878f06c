package endtoend

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const writers = 64

// contest is 64 writers, each with a client of its own, spread over all gateways.
type contest []*client.Client

func newContest(cluster *harness.Cluster) contest {
	clients, names := make(contest, writers), cluster.Names()
	for i := range clients {
		clients[i] = cluster.Client(names[i%len(names)])
	}
	return clients
}

// run lets all writers go at once.
func (clients contest) run(write func(c *client.Client, writer int) (client.Outcome, error)) ([]client.Outcome, []error) {
	outcomes, failures := make([]client.Outcome, writers), make([]error, writers)
	gun := make(chan struct{})
	var running sync.WaitGroup
	for i, c := range clients {
		running.Go(func() {
			<-gun
			outcomes[i], failures[i] = write(c, i)
		})
	}
	close(gun)
	running.Wait()
	return outcomes, failures
}

// onlyWinner checks that one writer succeeded and all the others were told of a conflict.
func onlyWinner(t *testing.T, failures []error) int {
	t.Helper()
	var winners []int
	for i, err := range failures {
		if err == nil {
			winners = append(winners, i)
		} else {
			scene.WantCode(t, fmt.Sprint("writer ", i), err, client.Conflict)
		}
	}
	if len(winners) != 1 {
		t.Fatalf("the winners are %v", winners)
	}
	return winners[0]
}

// condition is one way to compete for the path "prize", in a namespace whose head is `head`.
type condition struct {
	name string
	// taken says that the prize exists at the start, written by the head.
	taken  bool
	change func(head uint64, mine string) client.Change
	ifHead bool
}

func conditions() []condition {
	putMine := func(mine string) client.Change { return client.Put("prize", client.Bytes(scene.Content(mine, 2000))) }
	return []condition{
		{name: "put-if-absent", change: func(_ uint64, mine string) client.Change { return putMine(mine).IfAbsent() }},
		{name: "put-if-version", taken: true, change: func(head uint64, mine string) client.Change { return putMine(mine).IfVersion(head) }},
		{name: "put-if-head", ifHead: true, change: func(_ uint64, mine string) client.Change { return putMine(mine) }},
		{name: "copy-if-absent", change: func(_ uint64, mine string) client.Change { return client.Copy(mine, "prize").IfAbsent() }},
		{name: "move-if-version", taken: true, change: func(head uint64, mine string) client.Change { return client.Move(mine, "prize").IfVersion(head) }},
		{name: "delete-if-version", taken: true, change: func(head uint64, _ string) client.Change { return client.Delete("prize").IfVersion(head) }},
		// A write that changes no byte must still falsify the condition.
		{name: "same-bytes-if-version", taken: true, change: func(head uint64, _ string) client.Change { return putMine("first").IfVersion(head) }},
	}
}

func TestOf64WritersOnOneConditionExactlyOneSucceeds(t *testing.T) {
	cluster := scene.Start(t, 12)
	c, clients := cluster.Client(), newContest(cluster)
	for _, kind := range conditions() {
		t.Run(kind.name, func(t *testing.T) {
			scene.Create(t, c, kind.name, client.CreateOptions{})
			for range 5 {
				kind.compete(t, c, clients)
			}
		})
	}
}

func (kind condition) compete(t *testing.T, c *client.Client, clients contest) {
	mine := func(writer int) string { return fmt.Sprint("entries/", writer) }
	setup := []client.Change{client.Delete("").Recursive().MissingOK()}
	for writer := range writers {
		setup = append(setup, client.Put(mine(writer), client.Bytes(scene.Content(mine(writer), 2000))))
	}
	if kind.taken {
		setup = append(setup, client.Put("prize", client.Bytes(scene.Content("first", 2000))))
	}
	head := scene.Publish(t, c, kind.name, setup...)
	var options client.PublishOptions
	if kind.ifHead {
		options.IfHead = &head
	}
	// Each commit also has a path of its own, which shows if a part of a loser's commit is applied.
	outcomes, failures := clients.run(func(c *client.Client, writer int) (client.Outcome, error) {
		mark := client.Put(fmt.Sprint("marks/", writer), client.Bytes(scene.Content(fmt.Sprint(head, writer), 100)))
		return c.Publish(t.Context(), kind.name, []client.Change{kind.change(head, mine(writer)), mark}, options)
	})
	winner := onlyWinner(t, failures)
	if now := scene.Describe(t, c, kind.name).Head; outcomes[winner].Version != head+1 || now != head+1 {
		t.Errorf("from version %d, the winner made %d and the head is %d", head, outcomes[winner].Version, now)
	}
	if marks := scene.Paths(t, c, kind.name+"/marks/"); !slices.Equal(marks, []string{fmt.Sprint("marks/", winner)}) {
		t.Errorf("writer %d won, and the marks are %v", winner, marks)
	}
	for _, err := range failures {
		if e, ok := errors.AsType[*client.Error](err); ok && (e.Head != head+1 || !kind.ifHead && (len(e.Paths) != 1 || e.Paths[0].Path != "prize")) {
			t.Fatalf("a conflict names head %d and the paths %v", e.Head, e.Paths)
		}
	}
	switch kind.name {
	case "delete-if-version":
		_, err := c.Stat(t.Context(), scene.Address(t, kind.name+"/prize"))
		scene.WantCode(t, "the deleted path", err, client.NotFound)
	case "same-bytes-if-version":
		scene.WantFile(t, c, kind.name+"/prize", scene.Content("first", 2000))
	default:
		scene.WantFile(t, c, kind.name+"/prize", scene.Content(mine(winner), 2000))
	}
}

func TestOf64WritersOfOneNameOrKeyExactlyOneIsApplied(t *testing.T) {
	cluster := scene.Start(t, 12)
	c, clients := cluster.Client(), newContest(cluster)
	_, failures := clients.run(func(c *client.Client, _ int) (client.Outcome, error) {
		_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
		return client.Outcome{}, err
	})
	onlyWinner(t, failures)

	outcomes, failures := clients.run(func(c *client.Client, _ int) (client.Outcome, error) {
		return c.Publish(t.Context(), "tiles", []client.Change{client.Put("once", client.Bytes([]byte("once"))).IfAbsent()}, client.PublishOptions{Key: "job-1"})
	})
	must(t, errors.Join(failures...))
	if firsts := slices.DeleteFunc(outcomes, func(o client.Outcome) bool { return o == client.Outcome{Version: 1, Replayed: true} }); !slices.Equal(firsts, []client.Outcome{{Version: 1}}) {
		t.Errorf("beside replays of version 1, one key gave %+v", firsts)
	}
	scene.WantTree(t, c, "tiles", 1, "once")

	// Commits on different paths never conflict, and each makes a version of its own.
	outcomes, failures = clients.run(func(c *client.Client, writer int) (client.Outcome, error) {
		return c.Publish(t.Context(), "tiles", []client.Change{client.Put(fmt.Sprint(writer), client.Bytes(nil)).IfAbsent()}, client.PublishOptions{})
	})
	must(t, errors.Join(failures...))
	for version := range uint64(writers) {
		if !slices.Contains(outcomes, client.Outcome{Version: version + 2}) {
			t.Fatalf("none of 64 commits made version %d: %v", version+2, outcomes)
		}
	}

	_, failures = clients.run(func(c *client.Client, writer int) (client.Outcome, error) {
		return c.CreateSnapshot(t.Context(), "tiles", client.VersionRef(uint64(writer+1)), "paper")
	})
	winner := onlyWinner(t, failures)
	if files := scene.Paths(t, c, "tiles@paper"); len(files) != winner+1 {
		t.Errorf("the snapshot of version %d has %d files", winner+1, len(files))
	}
}
