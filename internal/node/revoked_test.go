package node_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// locked is a cluster with a token and the namespace tiles. Its tester comes from loopback, and so needs no TLS.
type locked struct {
	*site
	nodes []*process
	first client.Key
	admin *client.Client
}

func newLocked(t *testing.T) locked {
	l := locked{site: newSite(t)}
	l.lock(trust.NewToken(), l.found("abc"))
	return l
}

func (l *locked) lock(token trust.Token, open []*process) {
	authority, err := trust.NewAuthority(token)
	must(l.t, err)
	l.nodes, l.first = nil, client.Key{AccessKey: trust.FirstAccessKey, SecretKey: authority.Secret(trust.FirstAccessKey)}
	_, err = l.client(open[0]).CreateNamespace(l.t.Context(), "tiles", client.CreateOptions{})
	must(l.t, err)
	for _, p := range open {
		must(l.t, p.stop())
	}
	for _, p := range open {
		config := p.Config
		config.Token, config.SingleVoter = token, len(open) < 3
		l.nodes = append(l.nodes, l.start(config))
	}
	l.admin = l.clientWith(l.first, l.nodes[0])
	l.await("the root is back", func() bool { _, err := l.admin.ListKeys(l.t.Context()); return err == nil })
}

func (l locked) clientWith(key client.Key, p *process) *client.Client {
	c, err := client.New(client.Config{
		Endpoints: []string{"http://" + p.Advertise}, OnlyEndpoints: true, Transport: l.transport(), AccessKey: key.AccessKey, SecretKey: key.SecretKey,
	})
	must(l.t, err)
	l.t.Cleanup(c.Close)
	return c
}

func (l locked) newKey(name string, options client.KeyOptions) client.Key {
	key, err := l.admin.CreateKey(l.t.Context(), name, options)
	must(l.t, err)
	return key
}

// send makes one request, to the native door or else to S3's. It has no status if it failed.
func (l locked) send(key client.Key, p *process, line string, body io.Reader) answer {
	method, path, _ := strings.Cut(line, " ")
	r, _ := http.NewRequestWithContext(l.t.Context(), method, "http://"+p.Advertise+path, body) // The line is sound.
	if strings.HasPrefix(path, "/v1/") {
		r.SetBasicAuth(key.AccessKey, key.SecretKey)
	} else {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		if _, waits := body.(onRead); waits {
			r.ContentLength = -1
			r.Header.Set("Expect", "100-continue")
		}
		r = signer.SignV4(*r, key.AccessKey, key.SecretKey, "", "us-east-1")
	}
	transport := l.transport()
	transport.ExpectContinueTimeout = timeout
	response, err := transport.RoundTrip(r)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // The status says enough.
	return answer{response.StatusCode, response.Header, string(text)}
}

// The orders pass by what the gateway knows, and wait for the root. Its answer tells the gateway that their rights have ended.
func TestAGatewayThatWasCutOffObeysNoOrderOfAKeyThatHasLostItsRight(t *testing.T) {
	l := newLocked(t)
	config := blank("n4", "a", "n1:1")
	config.Roles, config.Token, config.SmallCluster = []string{"gateway"}, l.nodes[0].Token, l.nodes[0].SmallCluster
	gateway := l.start(config)
	thief := l.newKey("stolen", client.KeyOptions{Admin: true})
	l.newKey("spare", client.KeyOptions{})
	former := l.newKey("former", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.AdminRight}})
	l.await("the gateway knows the keys", func() bool { return l.send(former, gateway, "GET /tiles", nil).status == http.StatusOK })

	l.partition(func(from, to string) bool { return from == gateway.Advertise || to == gateway.Advertise })
	l.awaitPending(gateway, func(c *client.Client) error { return c.RevokeKey(t.Context(), "stolen") })
	must(t, l.admin.DeleteNamespace(t.Context(), "tiles"))
	l.await("the name has a new owner", func() bool {
		_, err := l.admin.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Reuse: true})
		return err == nil || errs.Is(err, errs.Conflict)
	})

	var orders sync.WaitGroup
	for _, order := range []struct {
		key        client.Key
		line, body string
	}{
		{thief, "POST /v1/CreateKey", `{"name": "back-door", "admin": true}`},
		{thief, "POST /v1/RevokeKey", `{"name": "spare"}`},
		{thief, "POST /v1/CreateNamespace", `{"name": "loot"}`},
		{thief, "POST /v1/DrainNode", `{"name": "n4"}`},
		{former, "POST /v1/SetPublic", `{"namespace": "tiles", "public": true}`},
		{former, "POST /v1/DeleteNamespace", `{"name": "tiles"}`},
		{former, "DELETE /tiles", ""},
	} {
		orders.Go(func() {
			a := answer{status: http.StatusServiceUnavailable}
			for began := time.Now(); a.status == http.StatusServiceUnavailable && time.Since(began) < timeout; {
				a = l.send(order.key, gateway, order.line, strings.NewReader(order.body))
			}
			if a.status != http.StatusForbidden {
				t.Errorf("%s %s gives %d %s", order.line, order.body, a.status, a.body)
			}
		})
	}
	time.Sleep(500 * time.Millisecond) // An order that has not arrived by then is refused at the door, which is as good.
	l.heal()
	orders.Wait()
	if ns, err := l.admin.GetNamespace(t.Context(), "tiles"); err != nil || ns.Public {
		t.Errorf("the new owner's namespace is %+v, %v", ns, err)
	}
}

// onRead is a body that does something first, once the door has asked for it.
type onRead struct {
	first func()
	io.Reader
}

func (r onRead) Read(buffer []byte) (int, error) {
	r.first()
	return r.Reader.Read(buffer)
}

func TestAnS3DocumentThatOutlastsItsKeyDoesNothingAndLearnsNothing(t *testing.T) {
	l := newLocked(t)
	_, err := l.admin.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)
	for line, document := range map[string]string{
		"POST /tiles?delete":    "<Delete><Object><Key>a</Key><Size>2</Size></Object></Delete>",
		"POST /tiles/b?uploads": "<Nothing/>",
	} {
		key := l.newKey("lab", client.KeyOptions{Admin: true})
		revoke := sync.OnceFunc(func() {
			if err := l.admin.RevokeKey(t.Context(), "lab"); err != nil {
				t.Error(err)
			}
			if _, err := l.clientWith(key, l.nodes[0]).ListKeys(t.Context()); !errs.Is(err, errs.Denied) {
				t.Errorf("the revoked key gets %v", err)
			}
		})
		if a := l.send(key, l.nodes[0], line, onRead{revoke, strings.NewReader(document)}); a.status != http.StatusForbidden {
			t.Errorf("%s gives %d %s", line, a.status, a.body)
		}
	}
}
