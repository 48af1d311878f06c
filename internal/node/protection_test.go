package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (s *site) problem(c *client.Client, code string) (message string) {
	status, err := c.Status(s.t.Context())
	must(s.t, err)
	if i := slices.IndexFunc(status.Problems, func(p client.Problem) bool { return p.Code == code }); i >= 0 {
		return status.Problems[i].Message
	}
	return ""
}

// grow has nodes join the first, each in a zone of its own, until there are so many.
func (s *site) grow(nodes []*process, count int) []*process {
	for len(nodes) < count {
		name := fmt.Sprint("n", len(nodes)+1)
		nodes = append(nodes, s.start(blank(name, name, nodes[0].Advertise)))
	}
	s.awaitSettled(nodes)
	return nodes
}

func (s *site) foundAlone() []*process {
	first := s.start(blank("n1", "n1"))
	s.initAt(first, client.InitOptions{})
	return []*process{first}
}

func TestAHalfFormedClusterGivesNoDefaultProtectionAndSuggestsOneThatOutlastsANode(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	nodes := s.foundAlone()
	c := s.client(nodes[0])
	if ns, err := c.CreateNamespace(ctx, "lab", client.CreateOptions{}); !errs.Is(err, errs.Invalid) {
		t.Fatalf("before the others had joined: %+v, %v", ns.Settings, err)
	}
	nodes = s.grow(nodes, 6)
	if _, err := c.CreateNamespace(ctx, "lab", client.CreateOptions{}); !errs.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "--stripe 2+3") {
		t.Fatalf("with six stores: %v", err)
	}
	for name, stripe := range map[string]client.Stripe{"lab": {Data: 2, Parity: 3}, "wide": {Data: 3, Parity: 3}} {
		_, err := c.CreateNamespace(ctx, name, client.CreateOptions{Settings: client.Settings{Stripe: stripe}})
		must(t, err)
	}
	if said := s.problem(c, "WRITES_REFUSED"); said != "" {
		t.Fatalf("with every node up, status says %q", said)
	}
	must(t, nodes[5].stop())
	s.await("status says that writes are refused", func() bool { return strings.Contains(s.problem(c, "WRITES_REFUSED"), "wide") })
	if said := s.problem(c, "WRITES_REFUSED"); strings.Contains(said, "lab") {
		t.Errorf("status says %q", said)
	}
	_, err := c.Publish(ctx, "lab", []client.Change{client.Put("large", client.Bytes(make([]byte, 2<<20)))}, client.PublishOptions{})
	must(t, err)
}

func TestRaisingProtectionRecodesWhatANamespaceHasAndStatusWarnsUntilThen(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	nodes := s.foundAlone()
	c := s.client(nodes[0])
	_, err := c.CreateNamespace(ctx, "lab", client.CreateOptions{Settings: client.Settings{Copies: 1, Stripe: client.Stripe{Data: 1}}})
	must(t, err)
	for path, size := range map[string]int{"small": 100, "large": 2 << 20} {
		_, err = c.Publish(ctx, "lab", []client.Change{client.Put(path, client.Bytes(make([]byte, size)))}, client.PublishOptions{})
		must(t, err)
	}
	// Only version 2 has the files from here on.
	_, err = c.Publish(ctx, "lab", []client.Change{client.Delete("small"), client.Delete("large")}, client.PublishOptions{})
	must(t, err)
	s.grow(nodes, 6)
	if said := s.problem(c, "DATA_UNPROTECTED"); !strings.Contains(said, "lab") {
		t.Errorf("of a single copy, status says %q", said)
	}
	protection := func(path string) string {
		stat, err := c.Stat(ctx, client.Address{Namespace: "lab", Ref: "v2", Path: path})
		must(t, err)
		return stat.Blocks[0].Protection
	}
	for _, step := range []struct {
		settings client.Settings
		want     string
	}{
		{client.Settings{Copies: 3, Stripe: client.Stripe{Data: 2, Parity: 2}}, "3x 2+2"},
		{client.Settings{Protection: "erasure", Stripe: client.Stripe{Data: 2, Parity: 3}}, "2+3 2+3"},
	} {
		s.await("the namespace knows of the new stores", func() bool {
			_, err := c.UpdateNamespace(ctx, "lab", step.settings)
			return err == nil
		})
		s.await("the blocks are "+step.want, func() bool { return protection("small")+" "+protection("large") == step.want })
		s.await("the warnings end", func() bool { return s.problem(c, "DATA_UNPROTECTED")+s.problem(c, "PROTECTION_RISING") == "" })
	}
	if audit, err := c.Audit(ctx, "lab"); err != nil || !audit.Clean {
		t.Errorf("the audit found %+v, %v", audit, err)
	}
}
