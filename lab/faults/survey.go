package faults

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// root stands for the root group among the names of namespaces, none of which can be this.
const root = "(root)"

func sound(m *member) bool { return present(m) && m.running && !m.paused && m.disk == rig.Disk{} }

// ask makes calls through the nodes that are sound, or through the ones that are named.
func (n *nemesis) ask(timeout time.Duration, calls func(context.Context, *client.Client) error, through ...string) error {
	if len(through) == 0 {
		through = n.where(sound)
	}
	config := client.Config{Transport: n.site.Transport(), RetryBudget: timeout}
	for _, node := range through {
		config.Endpoints = append(config.Endpoints, n.look(node).URL)
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	return calls(ctx, c)
}

func outcome(err error) string {
	if err != nil {
		return err.Error()
	}
	return "done"
}

// locate returns a group's voters with the leader first: as they are if it answers soon, and else as they last were.
func (n *nemesis) locate(group string) (voters []string) {
	n.locateWithin(group, 10*n.Tick)
	n.locked(func() { voters = slices.Clone(n.groups[group]) })
	return without(voters, n.where(func(m *member) bool { return !present(m) })...)
}

func (n *nemesis) locateWithin(group string, timeout time.Duration) (answered bool) {
	var leader string
	var voters []string
	err := n.ask(timeout, func(ctx context.Context, c *client.Client) error {
		if group == root {
			status, err := c.Status(ctx)
			leader, voters = status.RootLeader, status.RootReplicas
			return err
		}
		ns, err := c.GetNamespace(ctx, group)
		leader, voters = ns.Leader, ns.Replicas
		return err
	})
	if err != nil || !slices.Contains(voters, leader) {
		return false
	}
	n.locked(func() { n.groups[group] = append([]string{leader}, without(voters, leader)...) })
	return true
}

func (n *nemesis) allGroups() []string { return append(slices.Clone(n.watch.Namespaces()), root) }

func (n *nemesis) locateAll() (groups [][]string) {
	for _, group := range n.allGroups() {
		groups = append(groups, n.locate(group))
	}
	return groups
}

// allGroupsAnswer shows, by a fresh read of each, that every group has a majority on the nodes that run.
func (n *nemesis) allGroupsAnswer() bool {
	return !slices.ContainsFunc(n.allGroups(), func(group string) bool { return !n.locateWithin(group, 4*n.DownAfter) })
}

// measureSpare finds how many shards the weakest pack can lose.
func (n *nemesis) measureSpare() error {
	const most = 3
	n.spare = most
	return n.ask(n.Timeout, func(ctx context.Context, c *client.Client) error {
		for _, name := range n.watch.Namespaces() {
			ns, err := c.GetNamespace(ctx, name)
			if err != nil {
				return err
			}
			n.spare = min(n.spare, int(ns.Settings.Copies)-1, int(ns.Settings.Stripe.Parity))
			n.widest = max(n.widest, int(ns.Settings.Copies), int(ns.Settings.Stripe.Data+ns.Settings.Stripe.Parity))
		}
		return nil
	})
}

// awaitLeaveToStop reports whether `ok-to-stop` said yes in about the time that a restart takes.
func (s *scene) awaitLeaveToStop(node string) (allowed bool) {
	for until := time.Now().Add(2 * s.DownAfter); !allowed && time.Now().Before(until) && s.sleep(4*s.Tick); {
		_ = s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error {
			verdict, err := c.OkToStop(ctx, node)
			allowed = verdict.OK
			return err
		})
	}
	return allowed
}
