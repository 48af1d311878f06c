package s3

import (
	"encoding/xml"

	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// No ACL can be set, but tools read one: the first SDK for Java does so to learn whether a bucket exists.

type grant struct {
	Grantee    grantee
	Permission string
}

// grantee spells its attributes out, since clients look for these very prefixes.
type grantee struct {
	Schema               string `xml:"xmlns:xsi,attr"`
	Type                 string `xml:"xsi:type,attr"`
	ID, DisplayName, URI string `xml:",omitempty"`
}

// acl says that the namespace owns all that it holds, and whether anyone may read it. The rights of access keys are no part of it.
func (r *request) acl() any {
	const schema, everyone = "http://www.w3.org/2001/XMLSchema-instance", "http://acs.amazonaws.com/groups/global/AllUsers"
	grants := []grant{{grantee{Schema: schema, Type: "CanonicalUser", ID: r.namespace, DisplayName: r.namespace}, "FULL_CONTROL"}}
	switch all := (grantee{Schema: schema, Type: "Group", URI: everyone}); {
	case r.guard.Open():
		grants = append(grants, grant{all, "FULL_CONTROL"})
	case r.guard.AllowsAnyone(access.ToRead(r.namespace, r.ref, r.key)) && !names.IsTransaction(r.ref):
		grants = append(grants, grant{all, "READ"})
	}
	return struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ AccessControlPolicy"`
		Owner   s3response.Owner
		Grants  []grant `xml:"AccessControlList>Grant"`
	}{xml.Name{}, r.namedOwner(), grants}
}

func (r *request) getBucketACL() error { return r.describeBucket(r.acl()) }

func (r *request) getObjectACL() error {
	if _, err := r.find(r.gateway.Reads.Peek, r.address(pb.Detail_DETAIL_OBJECT)); err != nil {
		return err
	}
	return r.reply(r.acl())
}
