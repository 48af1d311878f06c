package s3

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestACopyByTheCommandLineKeepsAnObjectsHeaders(t *testing.T) {
	t.Parallel()
	c := start(t)
	u := admin(t, c)
	u.ok("PUT /from", nil)
	u.ok("PUT /into", nil)
	u.ok("PUT /from/a", []byte("zipped"), "Content-Encoding", "gzip", "Cache-Control", "no-store")
	c.Varve("cp", "varve://from/a", "varve://into/a")
	got := u.ok("HEAD /into/a", nil).header
	if got.Get("Content-Encoding") != "gzip" || got.Get("Cache-Control") != "no-store" || len(got.Get("ETag")) < 32 {
		t.Errorf("the copy has the headers %v", got)
	}
	for path, headers := range map[string]map[string]string{
		"other": {"Set-Cookie": "a"}, "split": {"Expires": "0\r\nSet-Cookie: a"}, "marker/": {"Expires": "0"},
	} {
		put := client.Put(path, client.Bytes(nil)).WithS3Headers(headers)
		if _, err := c.Client().Publish(t.Context(), "into", []client.Change{put}, client.PublishOptions{}); client.Code(err) != client.Invalid {
			t.Errorf("a put of %q with %q gave %v", path, headers, err)
		}
	}
}

func TestANativePutWithHeadersIsJudgedAsAnyOther(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"no-part": aNativePutIsNoPart, "keyed": aKeyComparesANativePutsHeaders, "door": aKeyComparesTheDoorsHeaders,
	})
}

func encodedAs(encoding string) []client.Change {
	return []client.Change{client.Put("00001", client.Bytes([]byte("1"))).WithS3Headers(map[string]string{"Content-Encoding": encoding})}
}

func aNativePutIsNoPart(u user, c *harness.Cluster) {
	upload := u.ok("POST /no-part/a?uploads", nil).text("UploadId")
	if _, err := c.Client().Transaction("no-part", upload).Publish(u.t.Context(), encodedAs("gzip"), client.PublishOptions{}); client.Code(err) != client.Invalid {
		u.t.Errorf("a put into an upload gave %v", err)
	}
	if parts := u.ok("GET /no-part/a?uploadId="+upload, nil).all("PartNumber"); len(parts) > 0 {
		u.t.Errorf("the upload has the parts %v", parts)
	}
}

func aKeyComparesANativePutsHeaders(u user, c *harness.Cluster) {
	ctx := u.t.Context()
	for key, commit := range map[string]func(string, client.PublishOptions) (client.Outcome, error){
		"at once": func(encoding string, options client.PublishOptions) (client.Outcome, error) {
			return c.Client().Publish(ctx, "keyed", encodedAs(encoding), options)
		},
		"in a transaction": func(encoding string, options client.PublishOptions) (client.Outcome, error) {
			txn, _ := begin(u, c, "keyed", 0)
			for _, encoding := range []string{"replaced by " + txn.Ref, encoding} {
				_, err := txn.Publish(ctx, encodedAs(encoding), client.PublishOptions{})
				must(u.t, err)
			}
			return txn.Commit(ctx, options)
		},
	} {
		first, err := commit("gzip", client.PublishOptions{Key: key})
		must(u.t, err)
		if again, err := commit("gzip", client.PublishOptions{Key: key}); err != nil || !again.Replayed || again.Version != first.Version {
			u.t.Errorf("%s, a repeat gave %+v, %v", key, again, err)
		}
		if _, err := commit("br", client.PublishOptions{Key: key}); client.Code(err) != client.Invalid {
			u.t.Errorf("%s, the key with other headers gave %v", key, err)
		}
	}
}

func aKeyComparesTheDoorsHeaders(u user, c *harness.Cluster) {
	commit := func(headers ...string) (client.Outcome, error) {
		txn, bucket := begin(u, c, "door", 0)
		u.ok("PUT "+bucket+"/a", []byte("1"), headers...)
		upload := bucket + "/b?uploadId=" + u.ok("POST "+bucket+"/b?uploads", nil, headers...).text("UploadId")
		etag := u.ok("PUT "+upload+"&partNumber=1", []byte("2")).header.Get("Etag")
		u.ok("POST "+upload, []byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>"))
		return txn.Commit(u.t.Context(), client.PublishOptions{Key: "key"})
	}
	first, err := commit("Content-Encoding", "gzip")
	must(u.t, err)
	if again, err := commit("Content-Encoding", "gzip"); err != nil || !again.Replayed || again.Version != first.Version {
		u.t.Errorf("a repeat gave %+v, %v", again, err)
	}
	for _, others := range [][]string{nil, {"Content-Encoding", "br"}, {"Content-Encoding", "gzip", "Cache-Control", "no-store"}} {
		if outcome, err := commit(others...); client.Code(err) != client.Invalid {
			u.t.Errorf("the key with %q gave %+v, %v", others, outcome, err)
		}
	}
}
