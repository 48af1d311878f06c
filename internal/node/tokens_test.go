package node_test

import (
	"errors"
	"io"
	"net/http"
	"net/url"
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

// lockedByFiles starts three nodes, each with its own file.
func lockedByFiles(t *testing.T, token trust.Token) (locked, []tokenFile) {
	l, files := locked{site: newSite(t)}, make([]tokenFile, 3)
	open := l.found("abc")
	for i, p := range open {
		files[i].write(token, "")
		p.ReadTokens = files[i].read
	}
	l.lock(token, open)
	return l, files
}

// doorsOpenedBy returns those of a node that take a secret.
func (l locked) doorsOpenedBy(key client.Key, p *process) (doors []string) {
	for _, line := range []string{"POST /v1/ListKeys", "GET /tiles?location"} {
		if l.send(key, p, line, nil).status != http.StatusForbidden {
			doors = append(doors, line)
		}
	}
	_, cookies := l.visitConsole(p, nil, "POST sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}})
	if len(cookies) > 0 {
		doors = append(doors, "the console")
	}
	return doors
}

func TestAGatewayThatJoinsWithAnOldTokenFileGivesTrueSecretsAndDeniesNone(t *testing.T) {
	old, next := trust.NewToken(), trust.NewToken()
	l, files := lockedByFiles(t, old)
	successor, err := trust.NewAuthority(next)
	must(t, err)
	for i := range files {
		files[i].write(old, next)
	}
	l.await("the nodes have read their files", func() bool {
		rotation, err := l.admin.RotateToken(t.Context(), successor.ID())
		return err == nil && len(rotation.NodesWithoutNext) == 0
	})
	onNext := l.newKey("on-next", client.KeyOptions{Admin: true})
	late := l.startBareGateway(l.first)

	for _, line := range []string{"POST /v1/ListKeys", "GET /tiles?location"} {
		if got := l.send(onNext, late, line, nil); got.status != http.StatusServiceUnavailable {
			t.Errorf("%s with a secret of the next token gives %d %s", line, got.status, got.body)
		}
	}
	made, err := l.clientWith(l.first, late).CreateKey(t.Context(), "made", client.KeyOptions{Admin: true})
	must(t, err)
	rotated, err := l.clientWith(l.first, late).RotateKey(t.Context(), "on-next", 0)
	must(t, err)
	rotation, err := l.admin.RotateToken(t.Context(), successor.ID())
	must(t, err)
	for _, key := range []client.Key{made, rotated} {
		if _, err := l.clientWith(key, l.nodes[0]).ListKeys(t.Context()); err != nil || !slices.Contains(rotation.KeysOnOld, key.Name) {
			t.Errorf("the secret that it gave to %s gives %v elsewhere, and the old token's keys are %q", key.Name, err, rotation.KeysOnOld)
		}
	}
}

func TestARemovedMachineCannotWorkOutTheSecretOfALaterKey(t *testing.T) {
	old, next := trust.NewToken(), trust.NewToken()
	l, files := lockedByFiles(t, old)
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
	if doors := l.doorsOpenedBy(client.Key{AccessKey: early.AccessKey, SecretKey: stolen.Secret(early.AccessKey)}, l.nodes[2]); len(doors) != 3 {
		t.Fatalf("the old token opens only %q before its end, so a refusal afterwards would show nothing", doors)
	}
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
			if doors := l.doorsOpenedBy(client.Key{AccessKey: key.AccessKey, SecretKey: stolen.Secret(key.AccessKey)}, p); len(doors) > 0 {
				t.Errorf("the old token's secret for %s opens %q at %s", key.AccessKey, doors, p.Name)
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
