package commit

import (
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// resolveSource spares many changes from one date a check each. An idempotency key compares the date itself, since
// it may be doubtful for one attempt and not for another.
func (p *Publish) resolveSource(added *pb.Change, ref *string) error {
	if given := *ref; given != p.lastSource.given {
		if err := p.pl.namespaces.Resolve(p.ctx, p.ns, ref); err != nil {
			return err
		}
		p.lastSource.given, p.lastSource.logged = given, *ref
	}
	if *ref = p.lastSource.logged; *ref != p.lastSource.given && names.IsMoving(p.lastSource.given) {
		added.DatedRef = p.lastSource.given
	}
	return nil
}
