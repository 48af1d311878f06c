package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A command that is added to the proto, and not to the table, would be refused by every replica.
func TestEveryCommandHasItsTraits(t *testing.T) {
	ops := (&pb.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		command := &pb.Command{}
		command.ProtoReflect().Mutable(ops.Get(i))
		if kind := traitsOf(command); kind.run == nil || !kind.withID && !kind.withoutID {
			t.Errorf("%s cannot be run", ops.Get(i).Name())
		}
	}
}
