package apply

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Failed is the result of a command that is refused. An error without a code counts as invalid.
func Failed(err error) *pb.Result { return &pb.Result{Error: errs.From(err, errs.Invalid)} }

// Succeeded is the result of one that made a version, or left the head at it.
func Succeeded(version uint64) *pb.Result {
	return &pb.Result{Outcome: &varvepb.Outcome{Version: version}}
}

// ErrSealed answers all that comes after the seal.
func ErrSealed() *errs.Error {
	err := errs.New(errs.NotFound, "the namespace has been deleted")
	err.StaleRequest = true
	return err
}
