package node_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func TestALateRevocationByNameSparesTheNamesNextOwner(t *testing.T) {
	l, rights := newLocked(t), client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}}
	l.newKey("lab", rights)
	must(t, l.admin.RevokeKey(t.Context(), "lab"))
	next := l.newKey("lab", rights)
	var late answer
	l.await("an answer", func() bool {
		late = l.send(l.first, l.nodes[0], "POST /v1/RevokeKey", strings.NewReader(`{"name": "lab"}`))
		return late.status/100 != 5
	})
	if late.status != http.StatusConflict || !strings.Contains(late.body, next.AccessKey) {
		t.Fatalf("the late copy gives %d %s", late.status, late.body)
	}
	l.await("the successor works", func() bool { return l.send(next, l.nodes[0], "GET /tiles", nil).status == http.StatusOK })
}

func TestSigningOutByAClockThatIsAheadLengthensNoLaterSession(t *testing.T) {
	l := newLocked(t)
	key := l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}})
	// This is what a gateway gives whose clock is a year ahead.
	ahead := time.Now().AddDate(1, 0, 0)
	claim, mac := fmt.Sprintf("%d.%s.%d", ahead.Add(12*time.Hour).Unix(), key.AccessKey, ahead.Unix()), hmac.New(sha256.New, []byte(key.SecretKey))
	mac.Write([]byte("console session " + claim))
	early := &http.Cookie{Name: "varve-session", Value: fmt.Sprintf("%s.%x", claim, mac.Sum(nil))}
	works := func(session *http.Cookie) bool {
		status, _ := l.visitConsole(l.nodes[0], session, "GET ns/tiles/files", nil)
		return status == http.StatusOK
	}
	l.await("the session works", func() bool { return works(early) })
	l.await("signing out", func() bool {
		status, _ := l.visitConsole(l.nodes[0], early, "POST sign-out", nil)
		return status == http.StatusSeeOther && !works(early)
	})

	_, cookies := l.visitConsole(l.nodes[0], nil, "POST sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}})
	later := cookies[0]
	l.await("the later session works", func() bool { return works(later) })
	until, _, _ := strings.Cut(later.Value, ".")
	if unix, err := strconv.ParseInt(until, 10, 64); err != nil || time.Until(time.Unix(unix, 0)) > 13*time.Hour {
		t.Errorf("the later session lasts until %v (%v)", time.Unix(unix, 0), err)
	}
}
