package node_test

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// tokenFile stands for the one on a node's machine.
type tokenFile struct {
	tokens atomic.Pointer[[2]trust.Token]
}

func (f *tokenFile) write(token, next trust.Token) { f.tokens.Store(&[2]trust.Token{token, next}) }

func (f *tokenFile) read() (token, next trust.Token, _ error) {
	tokens := f.tokens.Load()
	return tokens[0], tokens[1], nil
}

func TestARemovedMachineCannotWorkOutTheSecretOfALaterKey(t *testing.T) {
	l, old, next, files := locked{site: newSite(t)}, trust.NewToken(), trust.NewToken(), make([]tokenFile, 3)
	open := l.found("abc")
	for i, p := range open {
		files[i].write(old, "")
		p.ReadTokens = files[i].read
	}
	l.lock(old, open)
	removed := l.startBareGateway(l.first)
	must(t, removed.stop())
	l.await("it is removed", func() bool {
		_, err := l.admin.RemoveNode(t.Context(), removed.Name, client.RemoveOptions{})
		return err == nil
	})
	stolen, err := trust.NewAuthority(removed.Token)
	must(t, err)
	dial := stolen.Identity().Dial(l.dialler(tester))
	link, err := dial(t.Context(), l.nodes[1].Advertise)
	must(t, err)
	defer link.Close()
	_, err = io.WriteString(link, "GET /healthz HTTP/1.1\r\nHost: n2\r\n\r\n") // It is then kept for minutes.
	must(t, err)

	successor, err := trust.NewAuthority(next)
	must(t, err)
	awaitNodes := func(admin *client.Client, lacking, withOld []string) (rotation client.TokenRotation) {
		l.await("the nodes have read their files", func() bool {
			rotation, err = admin.RotateToken(t.Context(), successor.ID())
			return err == nil && slices.Equal(rotation.NodesWithoutNext, lacking) && slices.Equal(rotation.NodesWithOld, withOld)
		})
		return rotation
	}
	all := []string{"n1", "n2", "n3"}
	files[0].write(old, next)
	files[1].write(old, next)
	awaitNodes(l.admin, []string{"n3"}, all)
	early := l.newKey("early", client.KeyOptions{Admin: true})
	_, err = l.clientWith(early, l.nodes[2]).ListKeys(t.Context())
	must(t, err)
	files[2].write(old, next)
	if on := awaitNodes(l.admin, nil, all).KeysOnOld; !slices.Contains(on, "early") || !slices.Contains(on, "admin") {
		t.Errorf("the keys of the old token are given as %q", on)
	}

	later := l.newKey("later", client.KeyOptions{Admin: true})
	rotated, err := l.admin.RotateKey(t.Context(), "admin", time.Hour)
	must(t, err)
	for i := range files {
		files[i].write(next, "")
	}
	awaitNodes(l.clientWith(rotated, l.nodes[0]), nil, nil)

	for _, p := range l.nodes {
		_, err := l.clientWith(later, p).ListKeys(t.Context())
		must(t, err)
		for _, key := range []client.Key{later, early, rotated, l.first} {
			if _, err := l.clientWith(client.Key{AccessKey: key.AccessKey, SecretKey: stolen.Secret(key.AccessKey)}, p).ListKeys(t.Context()); client.Code(err) != client.Denied {
				t.Errorf("the old token's secret for %s gives %v at %s", key.AccessKey, err, p.Name)
			}
		}
		if again, err := dial(t.Context(), p.Advertise); err == nil {
			t.Errorf("the old token still opens a link to %s", p.Name)
			must(t, again.Close())
		}
	}
	must(t, link.SetReadDeadline(time.Now().Add(timeout)))
	if _, err := io.Copy(io.Discard, link); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the link that was open has not ended: %v", err)
	}
}
