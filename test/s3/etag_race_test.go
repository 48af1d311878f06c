package s3

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// The same bytes get another ETag when they come through this door.
func TestAConditionInATransactionFailsOnceTheETagAloneHasChanged(t *testing.T) {
	t.Parallel()
	c := start(t, "--txn-ttl", "5m")
	u := admin(t, c)
	u.ok("PUT /tags", nil)
	txn, err := c.Client().Begin(t.Context(), "tags", client.BeginOptions{})
	must(t, err)
	path := "/tags--" + txn.Ref + "/a"
	target, completion := u.beginUpload(path, []byte("old"))
	u.ok("POST "+target, completion)
	etag := u.ok("HEAD "+path, nil).header.Get("ETag")

	late, answered := u.signed("PUT "+path, []byte("new"), "If-Match", etag), make(chan answer)
	body, sending := io.Pipe()
	late.Body = body
	go func() { answered <- send(late) }()
	time.Sleep(time.Second) // If the door has not looked by then, it refuses all the sooner.
	u.ok("PUT "+path, []byte("old"), "If-Match", etag)
	_, _ = io.WriteString(sending, "new")
	must(t, sending.Close())
	if a := <-answered; a.status != http.StatusPreconditionFailed {
		t.Errorf("the second writer got %v", a)
	}
}
