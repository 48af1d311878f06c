package node_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// startBareGateway returns a node that is nothing else, once it knows the key.
func (l locked) startBareGateway(key client.Key) *process {
	config := blank("n4", "a", "n1:1")
	config.Roles, config.Token, config.SmallCluster = []string{"gateway"}, l.nodes[0].Token, l.nodes[0].SmallCluster
	gateway := l.start(config)
	l.await("the gateway knows the key", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusOK })
	return gateway
}

// The copy passes by what the gateway knows, and waits for the root to tell of its source. That answer ends its right there.
func TestAGatewayThatWasCutOffCopiesNothingFromASourceThatTheKeyHasLost(t *testing.T) {
	l, ctx := newLocked(t), t.Context()
	key := l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.WriteRight, "later": client.ReadRight}})
	gateway := l.startBareGateway(key)
	l.partition(func(from, to string) bool { return from == gateway.Advertise || to == gateway.Advertise })
	l.awaitPending(gateway, func(c *client.Client) error {
		_, err := c.UpdateKey(ctx, "lab", map[string]client.Right{"later": client.NoRight})
		return err
	})
	_, err := l.admin.CreateNamespace(ctx, "later", client.CreateOptions{})
	must(t, err)
	_, err = l.admin.Publish(ctx, "later", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)

	var copying sync.WaitGroup
	status := http.StatusServiceUnavailable
	copying.Go(func() {
		for began := time.Now(); status == http.StatusServiceUnavailable && time.Since(began) < timeout; {
			r, _ := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+gateway.Advertise+"/tiles/loot", nil) // The address is sound.
			r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			r.Header.Set("X-Amz-Copy-Source", "later/a")
			if response, err := l.transport().RoundTrip(signer.SignV4(*r, key.AccessKey, key.SecretKey, "", "us-east-1")); err == nil {
				status = response.StatusCode
				_ = response.Body.Close()
			}
		}
	})
	time.Sleep(500 * time.Millisecond) // A request that has not arrived by then is refused at the door, which is as good.
	l.heal()
	copying.Wait()
	if _, err := l.admin.Stat(ctx, client.Address{Namespace: "tiles", Path: "loot"}); status != http.StatusForbidden || client.Code(err) != client.NotFound {
		t.Errorf("the copy gives %d, and a look at it %v", status, err)
	}
}

// A gateway that reaches nobody cannot tell that from an outage of the root, in which the keys that it knows must work.
func TestToTakeAccessAwayIsPendingUntilEveryGatewayHasHeard(t *testing.T) {
	l, ctx := newLocked(t), t.Context()
	must(t, l.admin.SetPublic(ctx, "tiles", true))
	lab := l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.WriteRight}})
	key := l.newKey("stolen", client.KeyOptions{Admin: true})
	gateway := l.startBareGateway(key)
	l.partition(func(from, to string) bool { return from == gateway.Advertise || to == gateway.Advertise })
	_, err := l.admin.UpdateKey(ctx, "lab", map[string]client.Right{"other": client.ReadRight})
	must(t, err)
	withdrawals := []func(*client.Client) error{
		func(c *client.Client) error { return c.RevokeKey(ctx, "stolen") },
		func(c *client.Client) error { return c.SetPublic(ctx, "tiles", false) },
		func(c *client.Client) error {
			_, err := c.UpdateKey(ctx, "lab", map[string]client.Right{"tiles": client.NoRight})
			return err
		},
	}
	for _, withdraw := range withdrawals {
		l.awaitPending(gateway, withdraw)
		unheard := l.awaitPending(gateway, withdraw) // A repeat finds it done, and must not say so either.
		for _, p := range l.nodes {
			if a := l.send(key, p, "GET /tiles", nil); a.status != http.StatusForbidden && !slices.Contains(unheard, p.Name) {
				t.Errorf("%s is said to have heard, and gives %d", p.Name, a.status)
			}
		}
	}

	l.heal()
	for _, withdraw := range withdrawals {
		l.await("every gateway has heard", func() bool { return withdraw(l.admin) == nil })
	}
	for _, former := range []client.Key{key, lab} {
		if a := l.send(former, gateway, "GET /tiles", nil); a.status != http.StatusForbidden {
			t.Errorf("the gateway is said to have heard, and gives %s %d", former.Name, a.status)
		}
	}
	l.partition(func(from, to string) bool {
		return from != tester && (from == gateway.Advertise || to == gateway.Advertise)
	})
	for _, former := range []client.Key{key, lab} {
		// Any other failure could come of the cut alone.
		if a := l.send(former, gateway, "HEAD /tiles", nil); a.status != http.StatusForbidden {
			t.Errorf("the gateway is said to have heard, and cut off again gives %s %d", former.Name, a.status)
		}
	}
	if err := l.admin.RevokeKey(ctx, "never"); client.Code(err) != client.NotFound {
		t.Errorf("a name that no key has had gives %v", err)
	}
}

// awaitPending makes a withdrawal with a short timeout, until it has reached the root. It returns who has not heard.
func (l locked) awaitPending(unheard *process, withdraw func(*client.Client) error) []string {
	l.t.Helper()
	c, err := client.New(client.Config{
		Endpoints: []string{"http://" + l.nodes[0].Advertise}, OnlyEndpoints: true, Transport: l.transport(), RetryBudget: time.Millisecond,
		AccessKey: l.first.AccessKey, SecretKey: l.first.SecretKey,
	})
	must(l.t, err)
	defer c.Close()
	l.await("an answer", func() bool {
		err = withdraw(c)
		return client.UnheardBy(err) != nil || client.Code(err) != client.Unavailable && client.Code(err) != client.Unknown
	})
	if !slices.Contains(client.UnheardBy(err), unheard.Name) || client.Code(err) != client.Unknown || !strings.Contains(err.Error(), "pending: ") {
		l.t.Fatalf("it gave %v, while %s is cut off", err, unheard.Name)
	}
	return client.UnheardBy(err)
}

// visitConsole makes one request with a session's cookie, if there is one.
func (l locked) visitConsole(p *process, session *http.Cookie, line string, form url.Values) (status int, cookies []*http.Cookie) {
	method, page, _ := strings.Cut(line, " ")
	r, _ := http.NewRequestWithContext(l.t.Context(), method, "http://"+p.Advertise+"/_console/"+page, strings.NewReader(form.Encode())) // The line is sound.
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if session != nil {
		r.AddCookie(session)
	}
	response, err := l.transport().RoundTrip(r)
	must(l.t, err)
	_ = response.Body.Close() // The headers say enough.
	return response.StatusCode, response.Cookies()
}

func TestACopyOfAConsolesCookieEndsWithSigningOut(t *testing.T) {
	l := newLocked(t)
	key := l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}})
	status := func(p *process, session *http.Cookie) (code int) {
		l.await("an answer", func() bool {
			code, _ = l.visitConsole(p, session, "GET ns/tiles/files", nil)
			return code/100 != 5
		})
		return code
	}
	for _, p := range l.nodes { // Each signs in at once after the last has signed out.
		_, cookies := l.visitConsole(p, nil, "POST sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}})
		if len(cookies) != 1 || status(p, cookies[0]) != http.StatusOK {
			t.Fatalf("signing in at %s gives %v, which does not work", p.Name, cookies)
		}
		l.await("signing out", func() bool {
			code, _ := l.visitConsole(p, cookies[0], "POST sign-out", nil)
			return code == http.StatusSeeOther
		})
		for _, other := range l.nodes {
			l.await("the copy is refused at "+other.Name, func() bool { return status(other, cookies[0]) == http.StatusForbidden })
		}
	}
	l.await("the key itself works on", func() bool { return l.send(key, l.nodes[0], "GET /tiles", nil).status == http.StatusOK })
}

// Such an order cannot be told from a late copy of one that has been carried out and undone.
func TestAnOrderThatNamesNoEpochChangesNothing(t *testing.T) {
	l := newLocked(t)
	l.startBareGateway(l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}}))
	for method, fields := range map[string]string{
		"SetPublic": `"namespace": "tiles", "public": true`,
		"UpdateKey": `"name": "lab", "grants": [{"namespace": "tiles", "right": "WRITE"}]`,
		"DrainNode": `"name": "n4"`,
	} {
		var a answer
		l.await("an answer", func() bool {
			a = l.send(l.first, l.nodes[0], "POST /v1/"+method, strings.NewReader("{"+fields+"}"))
			return a.status/100 != 5
		})
		if a.status != http.StatusConflict || !strings.Contains(a.body, "seen_epoch") {
			t.Errorf("%s gives %d %s", method, a.status, a.body)
		}
	}
}

// olderFirstKey is what `varve config` and `varve dev` wrote for every cluster of a token, before they wrote one for each.
func olderFirstKey(token trust.Token) client.Key {
	sum := func(secret []byte, text string) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(text))
		return mac.Sum(nil)
	}
	secret := sum(sum([]byte(token), "varve 1: secrets of access keys"), trust.FirstAccessKey)[:30]
	return client.Key{AccessKey: trust.FirstAccessKey, SecretKey: strings.NewReplacer("-", "x", "_", "x").Replace(base64.RawURLEncoding.EncodeToString(secret))}
}
