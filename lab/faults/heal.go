package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const operator = "operator"

// heal follows the end of all scenes. It returns once the cluster is whole and no damage can still be hidden, so that
// the protection covers new losses again.
func (n *nemesis) heal() {
	n.start(operator, n.where(present)...)
	n.refill(operator, false)
	ctx, stop := context.WithCancel(n.ctx)
	var attending sync.WaitGroup
	attending.Go(func() { n.attend(ctx) })
	// Each is tried in turn, since a group that waits for one of them holds up the removal of the others.
	n.await("the removal of the nodes that are gone", func() (err error) {
		for _, node := range n.where(func(m *member) bool { return m.gone }) {
			err = errors.Join(err, n.remove(node))
		}
		return err
	})
	for _, node := range n.where(func(m *member) bool { return m.leaving || m.staying }) {
		n.await("the end of the drain of "+node, func() error { return n.endDrain(node) })
	}
	n.await("every node to serve, and good health", n.checkServing)
	for _, node := range n.where(func(m *member) bool { return present(m) && m.since.rotten }) {
		n.awaitScrubs(node)
	}
	n.awaitWhole()
	stop()
	attending.Wait()
	n.heedEndings()
	if n.ctx.Err() == nil {
		n.say(operator, "the cluster is whole")
		n.locked(func() {
			for _, m := range n.members {
				m.since = sinceHealing{}
			}
			n.result.Healings++
		})
	}
}

// await fails the run if a wait does not end.
func (n *nemesis) await(what string, try func() error) {
	deadline := time.Now().Add(n.Timeout)
	for err := try(); err != nil && n.sleep(n.DownAfter/8); err = try() {
		if time.Now().After(deadline) {
			n.fail(fmt.Errorf("waited %v for %s: %w", n.Timeout, what, err))
		}
	}
}

func (n *nemesis) status(through ...string) (status client.Status, err error) {
	err = n.ask(n.Timeout/3, func(ctx context.Context, c *client.Client) (err error) {
		status, err = c.Status(ctx)
		return err
	}, through...)
	return status, err
}

// attend is all the help that the cluster gets, and each kind is given only for the fault that can call for it.
func (n *nemesis) attend(ctx context.Context) {
	for turn := 0; pause(ctx, n.DownAfter/2); turn++ {
		nodes := n.where(sound)
		if len(nodes) == 0 || len(n.where(func(m *member) bool { return m.since.lostShards })) == 0 {
			continue
		}
		n.revive(operator, nodes...)
		// A node that has lost its replicas may not serve yet.
		if serving := without(nodes, n.where(func(m *member) bool { return m.since.lostReplicas })...); len(serving) > 0 {
			nodes = serving
		}
		status, err := n.status(nodes[turn%len(nodes)])
		if err != nil {
			continue
		}
		// A disk that gave errors is not used again until its node restarts.
		for _, node := range n.where(func(m *member) bool { return present(m) && m.since.failed }) {
			if names(status, "META_DISK_FAILED", node) || names(status, "STORE_DISK_FAILED", node) {
				n.edit(node, func(m *member) { m.since.failed = false })
				n.end(operator, byStop, node)
				n.start(operator, node)
			}
		}
	}
}

func names(status client.Status, code, culprit string) bool {
	word := regexp.MustCompile(`\b` + regexp.QuoteMeta(culprit) + `\b`)
	return slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == code && word.MatchString(p.Message) })
}

// noteWaitsForGone returns the destroyed nodes that a group is seen to wait for, and counts the wait for each once.
func (n *nemesis) noteWaitsForGone() (awaited []string) {
	status, err := n.status(n.where(sound)...)
	if err != nil {
		return nil
	}
	awaited = n.where(func(m *member) bool { return m.gone && names(status, "GROUP_WAITING", "rm "+m.Name) })
	for _, node := range awaited {
		alsoLost, cause := without(n.where(func(m *member) bool { return m.since.lostReplicas }), node), waitUnexplained
		for _, group := range groupsThatWait(status, n.allGroups(), node) {
			var voters []string
			n.locked(func() { voters = n.groups[group] })
			restarted := n.where(func(m *member) bool { return present(m) && m.since.restarted })
			if its := causeOfWait(len(n.where(present)), alsoLost, restarted, voters); its != waitUnexplained {
				cause = its
				n.noteWaited(group)
			}
		}
		if !n.look(node).awaited {
			n.say(operator, "a group waits for %s, which was destroyed (%s)", node, cause)
			n.edit(node, func(m *member) { m.awaited = true })
			n.locked(func() { n.result.Waits[cause]++ })
		}
	}
	return awaited
}

func groupsThatWait(status client.Status, groups []string, node string) []string {
	return slices.DeleteFunc(groups, func(group string) bool {
		words := regexp.MustCompile(` ` + regexp.QuoteMeta(group) + ` for (\S+ and )*` + regexp.QuoteMeta(node) + `\b`)
		return !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == "GROUP_WAITING" && words.MatchString(p.Message) })
	})
}

func (n *nemesis) noteWaited(group string) {
	n.locked(func() { n.waited = append(without(n.waited, group), group) })
}

// A group waits for a destroyed node only if it lacks its majority or its notaries too, or if a restart bears no silence. Any other wait excuses nothing.
const (
	waitBesideAnotherLoss = "beside another lost disk"
	waitAmongFewNodes     = "with too few nodes for notaries"
	waitAfterARestart     = "after a restart, on fewer than eight machines"
	waitUnexplained       = "unexplained"
)

// causeOfWait takes how many nodes are left, and the others that have lost their disks or restarted since the cluster was whole, and the group's voters.
func causeOfWait(nodesLeft int, alsoLost, restarted, voters []string) string {
	switch {
	case len(alsoLost) > 0:
		return waitBesideAnotherLoss
	case nodesLeft < 4:
		return waitAmongFewNodes
	case nodesLeft+1 < 8 && len(without(voters, restarted...)) < len(voters):
		return waitAfterARestart
	}
	return waitUnexplained
}

// mayForce says whether the sole objection is that namespaces cannot count their packs, and a wait for another node explains it,
// or that a cluster of under four machines has no notaries to ask about a node that was destroyed.
func mayForce(node string, refusal error, awaited []string, destroyed bool) bool {
	uncounted := len(without(awaited, node)) > 0 && strings.Contains(outcome(refusal), "is still needed: these namespaces cannot say")
	return uncounted || destroyed && strings.Contains(outcome(refusal), "is still needed: under four machines")
}

// overrulesLoss says whether a note of a forced removal gives up packs or a majority, which nothing within the protection calls for.
func overrulesLoss(note string) bool {
	return strings.Contains(note, "majorit") || strings.Contains(note, "packs") && strings.Contains(note, "lost")
}

// remove is `node rm`, for a node that was destroyed or drained. Within the protection nothing may depend on the node,
// so force is only for one of several that are gone, when groups that wait for the others cannot count their packs,
// and for one that is waited for in a cluster without notaries.
func (n *nemesis) remove(node string) error {
	var awaited []string
	if n.look(node).gone {
		awaited = n.noteWaitsForGone()
	}
	disks, tells := n.site.(blankTeller)
	n.edit(node, func(m *member) {
		m.removing, m.since.mayJoin = true, m.running && m.leaving && tells && disks.Blank(node)
	})
	var members []client.Node
	var refusal error
	err := n.ask(n.Timeout/3, func(ctx context.Context, c *client.Client) (err error) {
		_, refusal = c.RemoveNode(ctx, node, client.RemoveOptions{})
		n.say(operator, "node rm %s: %s", node, outcome(refusal))
		if mayForce(node, refusal, awaited, n.look(node).gone) {
			var notes []string
			notes, refusal = c.RemoveNode(ctx, node, client.RemoveOptions{Force: true})
			n.say(operator, "node rm --force %s: %s %q", node, outcome(refusal), notes)
			if slices.ContainsFunc(notes, overrulesLoss) {
				n.fail(fmt.Errorf("the forced removal of %s gave up packs or a majority: %q", node, notes))
			}
		}
		status, err := c.Status(ctx)
		members = status.Nodes
		if err == nil && status.RootLeader == "" {
			err = errors.New("the root does not answer")
		}
		return err
	}, without(n.where(sound), node)...)
	if err != nil || slices.ContainsFunc(members, func(m client.Node) bool { return m.Name == node }) {
		return errors.Join(errors.New("it is still a member"), refusal, err)
	}
	stillBlank := tells && disks.Blank(node)
	n.watch.RemoveGateway(node)
	n.end(operator, byKill, node)
	n.heedEndings()
	n.must(n.site.Wipe(node))
	n.noteBack(node)
	n.edit(node, func(m *member) {
		m.since.mayJoin = m.since.mayJoin && stillBlank && !m.retired
		*m = member{Node: m.Node, retired: true, removing: true, since: m.since}
	})
	return nil
}

func (n *nemesis) endDrain(node string) error {
	m := n.look(node)
	if m.retired {
		return nil
	}
	err := n.ask(n.Timeout/3, func(ctx context.Context, c *client.Client) error {
		if m.staying {
			return c.CancelDrain(ctx, node)
		}
		drain, err := c.GetDrain(ctx, node)
		switch {
		case err != nil || drain.Drained:
			return err
		case !drain.Draining:
			err = c.DrainNode(ctx, node)
		}
		return errors.Join(fmt.Errorf("%+v", drain), err)
	}, without(n.where(sound), node)...)
	switch {
	case err != nil && m.removing && n.remove(node) == nil: // An earlier removal whose answer was lost.
		return nil
	case err != nil:
		return err
	case m.leaving:
		return n.remove(node)
	}
	n.say(operator, "cancel the drain of %s", node)
	n.edit(node, func(m *member) { m.staying = false })
	return nil
}

// checkServing asks every node, since the map may not yet show that one is waiting to be admitted.
func (n *nemesis) checkServing() error {
	status, err := n.status()
	if err != nil {
		return err
	}
	nodes := n.where(present)
	// An empty disk may join under a drained node's name between that node's removal and the end of its process. It is
	// removed in its turn, once. A record that is still draining is the old one, which must never come back.
	for _, m := range status.Nodes {
		if !slices.Contains(nodes, m.Name) && !m.Draining && n.look(m.Name).since.mayJoin {
			return errors.Join(fmt.Errorf("the empty disk of %s has joined after its removal", m.Name), n.remove(m.Name))
		}
	}
	if slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code != "TOO_FEW_ZONES" }) || status.NodesUp != len(nodes) {
		return fmt.Errorf("%d of %d nodes are up: %v", status.NodesUp, len(nodes), status.Problems)
	}
	for _, node := range nodes {
		if err := n.ask(n.DownAfter, func(ctx context.Context, c *client.Client) error {
			_, err := c.ListNamespaces(ctx)
			return err
		}, node); err != nil {
			return fmt.Errorf("%s: %w", node, err)
		}
	}
	return nil
}

// awaitScrubs waits for the rest of the passes under way, and for all of the next, which must find what is rotten.
func (n *nemesis) awaitScrubs(node string) {
	counters, from := []string{"varve_scrub_passes_total", "varve_meta_scrubs_total"}, map[string]float64{}
	n.await(node+" to have scrubbed all its files", func() error {
		if m := n.look(node); !present(&m) {
			return nil
		}
		metrics, err := n.metrics(node)
		for _, counter := range counters {
			now, found := metrics[counter]
			// A node that opens its parts anew counts from 0.
			if was, seen := from[counter]; found && (!seen || now < was) {
				from[counter] = now
			}
			if now < from[counter]+2 {
				err = errors.Join(err, fmt.Errorf("%s has gone from %v to %v", counter, from[counter], now))
			}
		}
		return err
	})
}

func (n *nemesis) metrics(node string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(n.ctx, n.DownAfter)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.look(node).URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := (&http.Client{Transport: n.site.Transport()}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if number, err := strconv.ParseFloat(value, 64); err == nil {
			metrics[name] = number
		}
	}
	return metrics, err
}
