package s3

import (
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// spelling is how a reply gives every key, prefix, delimiter and marker.
type spelling struct{ encoding types.EncodingType }

func (r *request) askedSpelling() (spelling, error) {
	s := spelling{types.EncodingType(r.query.Get("encoding-type"))}
	if s.encoding != "" && s.encoding != types.EncodingTypeUrl {
		return s, invalidArgument("the only encoding-type is url")
	}
	return s, nil
}

// encode spares a key from XML, which cannot hold every character. A space is %20, which every decoder takes for one.
func (s spelling) encode(key string) string {
	if s.encoding == "" {
		return key
	}
	return strings.ReplaceAll(strings.ReplaceAll(url.QueryEscape(key), "+", "%20"), "%2F", "/")
}

// check refuses a key in which the encoder of XML would replace a character.
func (s spelling) check(key string) error {
	outsideXML := func(c rune) bool { return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xfffe || c == 0xffff }
	if s.encoding == "" && strings.ContainsFunc(key, outsideXML) {
		return invalidArgument("XML cannot hold the key %.200q; list it with encoding-type=url", key)
	}
	return nil
}
