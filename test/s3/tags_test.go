package s3

import (
	"encoding/xml"
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/test/harness"
)

func tagging(keysAndValues ...string) []byte {
	var set strings.Builder
	for i := 0; i < len(keysAndValues); i += 2 {
		fmt.Fprintf(&set, "<Tag><Key>%s</Key><Value>%s</Value></Tag>", keysAndValues[i], keysAndValues[i+1])
	}
	return []byte("<Tagging><TagSet>" + set.String() + "</TagSet></Tagging>")
}

// wantTags takes a query to add, or none.
func (u user) wantTags(object, want string) {
	u.t.Helper()
	path, query, _ := strings.Cut(object, "?")
	var document struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	must(u.t, xml.Unmarshal(u.ok("GET "+path+"?tagging&"+query, nil).body, &document))
	if got := fmt.Sprint(document.Tags); got != want {
		u.t.Errorf("%s has the tags %s, want %s", object, got, want)
	}
}

func tagsBelongToAVersionAndGoWithItsCopies(u user, c *harness.Cluster) {
	const tags, source = "X-Amz-Tagging", "X-Amz-Copy-Source"
	first := u.ok("PUT /tagged/a", []byte("data"), tags, "stage=raw&a%20b=%3Cc%3E", "Cache-Control", "max-age=60", "X-Amz-Meta-Kept", "yes")
	u.wantTags("/tagged/a", "[{a b <c>} {stage raw}]")
	u.ok("PUT /tagged/a?tagging", tagging("stage", "done"))
	u.ok("PUT /tagged/a?tagging", tagging("stage", "done"))
	u.wantTags("/tagged/a", "[{stage done}]")
	u.wantTags("/tagged/a?versionId=v1", "[{a b <c>} {stage raw}]")
	read := u.ok("GET /tagged/a", nil)
	for name, want := range map[string]string{
		"Etag": first.header.Get("Etag"), "X-Amz-Version-Id": "v2", "X-Amz-Tagging-Count": "1", tags: "", "Cache-Control": "max-age=60", "X-Amz-Meta-Kept": "yes",
	} {
		if got := read.header.Get(name); got != want || string(read.body) != "data" {
			u.t.Errorf("after its tags have changed it has %q, and %s is %q, want %q", read.body, name, got, want)
		}
	}

	u.ok("PUT /tagged/kept", nil, source, "/tagged/a", "X-Amz-Metadata-Directive", "REPLACE")
	u.wantTags("/tagged/kept", "[{stage done}]")
	u.ok("PUT /tagged/replaced", nil, source, "/tagged/a", tags+"-Directive", "REPLACE", tags, "new=")
	u.wantTags("/tagged/replaced", "[{new }]")
	u.ok("PUT /tagged-too", nil)
	c.Varve("cp", "varve://tagged/a", "varve://tagged-too/a").OK(u.t)
	u.wantTags("/tagged-too/a", "[{stage done}]")
	u.ok("DELETE /tagged/a?tagging", nil)
	u.wantTags("/tagged/a", "[]")
	u.ok("PUT /tagged/kept", []byte("anew"))
	u.wantTags("/tagged/kept", "[]")

	upload := "/tagged/parts?uploadId=" + u.ok("POST /tagged/parts?uploads", nil, tags, "in=parts").text("UploadId")
	etag := u.ok("PUT "+upload+"&partNumber=1", []byte("part")).header.Get("Etag")
	u.ok("POST "+upload, fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", etag))
	u.wantTags("/tagged/parts", "[{in parts}]")

	_, inTransaction := begin(u, c, "tagged", 0)
	u.ok("PUT "+inTransaction+"/staged", []byte("data"))
	u.ok("PUT "+inTransaction+"/staged?tagging", tagging("in", "txn"))
	u.wantTags(inTransaction+"/staged", "[{in txn}]")

	call := []string{"Amz-Sdk-Invocation-Id", "one-call", "Amz-Sdk-Request"}
	u.ok("PUT /tagged/kept?tagging", tagging("checked", "yes"), append(call, "attempt=1")...)
	u.ok("PUT /tagged/kept", []byte("unchecked"))
	u.ok("PUT /tagged/kept?tagging", tagging("checked", "yes"), append(call, "attempt=2")...)
	u.wantTags("/tagged/kept", "[]")
}

func badTagsChangeNothing(u user, c *harness.Cluster) {
	u.ok("PUT /mistagged/a", []byte("data"), "X-Amz-Tagging", "a=b")
	var eleven []string
	for i := range 11 {
		eleven = append(eleven, fmt.Sprint(i), "")
	}
	for _, bad := range [][]string{eleven, {"", "v"}, {"k", "1", "k", "2"}, {strings.Repeat("k", 129), ""}, {"k", strings.Repeat("v", 257)}} {
		u.want("InvalidTag", "PUT /mistagged/a?tagging", tagging(bad...))
	}
	for _, bad := range []string{"a=1&a=2", "a=%zz", "a=%00", "a=%ff"} {
		u.want("InvalidTag", "PUT /mistagged/a", []byte("other"), "X-Amz-Tagging", bad)
	}
	for _, bad := range []string{"", "<Tagging/>", "<Other><TagSet/></Other>"} {
		u.want("MalformedXML", "PUT /mistagged/a?tagging", []byte(bad))
	}
	u.want("NoSuchKey", "PUT /mistagged/absent?tagging", tagging("a", "b"))
	u.want("NotImplemented", "PUT /mistagged/a?tagging&versionId=v1", tagging("a", "c"))
	u.want("NotImplemented", "DELETE /mistagged/a?tagging&versionId=v1", nil)
	u.want("NotImplemented", "DELETE /mistagged/a", nil, "X-Amz-Tagging", "a=b")
	u.want("AccessDenied", "DELETE /mistagged--v1/a?tagging", nil)
	if head(u.t, c, "mistagged") != 1 {
		u.t.Error("something was published")
	}
}

func aClassThatStandardMeetsIsStoredAsThat(u user, _ *harness.Cluster) {
	const class = "X-Amz-Storage-Class"
	u.ok("PUT /classes/a", []byte("data"), class, "STANDARD_IA")
	u.ok("PUT /classes/a", nil, "X-Amz-Copy-Source", "/classes/a", class, "REDUCED_REDUNDANCY")
	if listed := string(u.ok("GET /classes?list-type=2", nil).body); !strings.Contains(listed, "<StorageClass>STANDARD</StorageClass>") {
		u.t.Errorf("the listing is %s", listed)
	}
	u.wantObject("/classes/a", "data")
}
