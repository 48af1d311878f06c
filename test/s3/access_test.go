package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// attempt is one operation, and the least right that it takes.
type attempt struct {
	needs   client.Right
	line    string
	body    []byte
	headers []string
}

// everyOperation is in an order in which an admin's all succeed.
func everyOperation(u user, c *harness.Cluster) []attempt {
	u.ok("PUT /ours/file", []byte("secret"))
	c.Varve("snapshot", "create", "varve://ours", "paper").OK(u.t)
	_, txn := begin(u, c, "ours", 0)
	upload, complete := u.beginUpload("/ours/big", []byte("secret"))
	doomed, _ := u.beginUpload("/ours/doomed")
	copying := []string{"X-Amz-Copy-Source", "ours/file"}
	all := []attempt{
		{client.ReadRight, "GET /ours/file?attributes", nil, []string{"X-Amz-Object-Attributes", "ETag"}},
		{client.WriteRight, "PUT /ours/new", []byte("x"), nil},
		{client.WriteRight, "PUT /ours/copy", nil, copying},
		{client.WriteRight, "PUT " + txn + "/new", []byte("x"), nil},
		{client.WriteRight, "PUT " + upload + "&partNumber=2", []byte("x"), nil},
		{client.WriteRight, "PUT " + upload + "&partNumber=3", nil, copying},
		{client.WriteRight, "PUT /ours?versioning", []byte("<V><Status>Enabled</Status></V>"), nil},
		{client.WriteRight, "POST /ours?delete", deletionOf("copy"), nil},
	}
	add := func(needs client.Right, lines ...string) {
		for _, line := range lines {
			all = append(all, attempt{needs: needs, line: line})
		}
	}
	add(client.ReadRight, "HEAD /ours", "GET /ours", "GET /ours?list-type=2", "GET /ours?versions", "GET /ours?location", "GET /ours?versioning",
		"GET /ours/file", "HEAD /ours/file", "GET /ours/file?versionId=v1", "GET /ours/file?partNumber=1", "GET /ours/file?tagging",
		"GET /ours--v1/file", "GET /ours--paper/file", "GET /ours--paper")
	add(client.WriteRight, "PUT /ours", "GET "+txn+"/file", "GET "+txn, "GET /ours?uploads", "GET "+upload, "POST /ours/other?uploads", "DELETE "+doomed, "DELETE /ours/new")
	add(client.AdminRight, "PUT /ours-next", "DELETE /ours-next")
	return append(all, attempt{client.WriteRight, "POST " + upload, complete, nil})
}

func TestEveryOperationIsRefusedToThoseWhoMayNot(t *testing.T) {
	t.Parallel()
	c := start(t)
	root := admin(t, c)
	holder := func(name string, rights map[string]client.Right) user {
		key, err := c.Client().CreateKey(t.Context(), name, client.KeyOptions{Rights: rights})
		must(t, err)
		return root.with(key)
	}
	everywhere := func(right client.Right) map[string]client.Right {
		return map[string]client.Right{"ours": right, "ours-next": right}
	}
	root.ok("PUT /ours", nil)
	root.ok("PUT /theirs", nil)
	owner, writer, reader := holder("owner", everywhere(client.AdminRight)), holder("writer", everywhere(client.WriteRight)), holder("reader", everywhere(client.ReadRight))
	other, revoked := holder("other", map[string]client.Right{"theirs": client.AdminRight}), holder("revoked", everywhere(client.AdminRight))
	revoke(t, c, revoked)
	nobody, operations := root.with(client.Key{}), everyOperation(root, c)

	before := head(t, c, "ours")
	refused := map[string]user{
		"no key": nobody, "a wrong secret": root.with(client.Key{AccessKey: owner.accessKey, SecretKey: other.secretKey}),
		"an unknown key": root.with(client.Key{AccessKey: "UNKNOWN", SecretKey: "secret"}), "another lab's key": other, "a revoked key": revoked,
	}
	for _, op := range operations {
		for who, u := range refused {
			op.try(u, who, false)
		}
		op.try(reader, "a read-only key", op.needs == client.ReadRight)
	}
	must(t, c.Client().SetPublic(t.Context(), "ours", true))
	for _, op := range operations {
		op.try(nobody, "no key, in a public namespace", op.needs == client.ReadRight)
	}
	if head(t, c, "ours") != before {
		t.Error("a refused request made a version")
	}
	must(t, c.Client(c.Names()[0]).SetPublic(t.Context(), "ours", false))

	upload, _ := other.beginUpload("/theirs/loot")
	other.want("AccessDenied", "PUT /theirs/loot", nil, "X-Amz-Copy-Source", "ours/file")
	other.want("AccessDenied", "PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source", "ours--paper/file")
	other.want("AccessDenied", "GET /no-such-bucket", nil)
	nobody.want("AccessDenied", "GET /", nil)
	if seen := other.ok("GET /", nil).text("Name"); seen != "theirs" {
		t.Errorf("another lab sees %s", seen)
	}
	// That all these succeed shows that it was the key that the others lacked.
	for _, op := range operations {
		if op.needs == client.AdminRight {
			op.try(writer, "a writer's key", false)
			owner.ok(op.line, op.body, op.headers...)
		} else {
			writer.ok(op.line, op.body, op.headers...)
		}
	}
	if log := c.Varve("log", "varve://ours/big", "--json").OK(t); !strings.Contains(log.Stdout, `"writer"`) {
		t.Errorf("the commit does not say who made it: %s", log.Stdout)
	}
}

// try signs in the headers, and then in the URL.
func (op attempt) try(u user, who string, may bool) {
	presigned := u.unsigned(op.line, op.body, op.headers...)
	presigned.Header.Del("X-Amz-Content-Sha256")
	for _, r := range []*http.Request{u.signed(op.line, op.body, op.headers...), signer.PreSignV4(*presigned, u.accessKey, u.secretKey, "", "us-east-1", 60)} {
		if a := send(r); may && a.status/100 != 2 || !may && (a.status != http.StatusForbidden || bytes.Contains(a.body, []byte("secret"))) {
			u.t.Errorf("%s with %s: %v", op.line, who, a)
		}
	}
}

// revoke returns once the key, which had worked, is refused. That has to be within ten seconds.
func revoke(t *testing.T, c *harness.Cluster, u user) {
	u.ok("GET /ours", nil)
	must(t, c.Client(c.Names()[5]).RevokeKey(t.Context(), "revoked"))
	revoked := time.Now()
	harness.Eventually(t, "the revocation", func() error {
		sent := time.Since(revoked)
		a := u.do("GET /ours", nil)
		if a.code() == "InvalidAccessKeyId" {
			return nil
		} else if sent > 10*time.Second {
			t.Fatalf("after %v the key gets %v", sent, a)
		}
		return fmt.Errorf("%v", a)
	})
}
