package node_test

import (
	"strings"
	"testing"
)

func TestAnS3DocumentThatNestsTooDeepIsNotDecoded(t *testing.T) {
	d := newDoor(t)
	document := func(inside string) string {
		return `<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Object><Key>a</Key></Object>` + inside + "</Delete>"
	}
	d.want(200, "PUT /tiles/a", "a")
	d.want(400, "POST /tiles?delete", document(strings.Repeat("<a>", 1000)+strings.Repeat("</a>", 1000)))
	d.want(400, "POST /tiles?delete", document("<a></b>"))
	d.wantHead(1)
	d.want(200, "POST /tiles?delete", document(strings.Repeat("<a/>", 20_000)))
	d.wantHead(2)
}
