package schema

import (
	"errors"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// ReadHeader fails the reader if there is none.
func ReadHeader(rows *tables.Reader) *pb.Header {
	header := &pb.Header{}
	if !rows.Get(TableKey(Header), header) {
		rows.Fail(errors.New("the namespace has no header"))
	}
	return header
}

// Marked reports whether there is a Mark, or any other row.
func Marked(rows *tables.Reader, key []byte) bool {
	_, found := rows.Value(key)
	return found
}
