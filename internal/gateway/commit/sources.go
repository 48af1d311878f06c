package commit

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// sourceBase is the version that the head or a date has named, from which all of a publish's refs with that base count back.
type sourceBase struct {
	version  uint64
	firstRef string
	// several is set once another ref has counted from it, and movedOn once a ref has been held at a later version.
	several, movedOn bool
}

// resolveSource spares many changes from one ref a query each. An idempotency key compares the ref as it was given, since
// another attempt may find another version under it.
func (p *Publish) resolveSource(added *pb.Change, ref *string) error {
	if given := *ref; given != p.lastSource.given {
		if err := p.pl.namespaces.Resolve(p.ctx, p.ns, ref); err != nil {
			return err
		}
		if err := p.fixSource(ref); err != nil {
			return err
		}
		p.lastSource.given, p.lastSource.logged = given, *ref
	}
	*ref = p.lastSource.logged
	if *ref != p.lastSource.given && names.IsMoving(p.lastSource.given) {
		added.DatedRef = p.lastSource.given
	}
	return nil
}

// fixSource makes ~N or a date mean the version that it names as the request arrives. That is what its sender saw, and
// no other commit can then change what the request takes.
func (p *Publish) fixSource(ref *string) error {
	if _, err := names.ParseRef(*ref); *ref == "" || !names.IsMoving(*ref) || err != nil {
		return nil //nolint:nilerr // The check of the change says what is wrong with it.
	}
	base, _, _ := strings.Cut(*ref, "~")
	given, from := *ref, p.sourceVersions[base]
	if from == nil {
		answer, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Ref: base + "~0", Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
		if base != "" && errs.Is(err, errs.NotFound) {
			// The log says so too, unless it has an earlier answer to the request or its idempotency key.
			p.unresolved = errs.New(errs.Unavailable, "%s named no version when it was asked for; nothing was applied", base)
			return nil
		} else if err != nil {
			return err
		}
		if p.sourceVersions == nil {
			p.sourceVersions = map[string]*sourceBase{}
		}
		from = &sourceBase{version: answer.DatedVersion, firstRef: given}
		p.sourceVersions[base] = from
		if kept := answer.Description.GetSettings(); p.sourceHolds == nil && p.rerun == nil && (kept.GetKeepVersions() != 0 || kept.GetKeepForMs() != 0) {
			p.sourceHolds = map[string]*bind.Held{}
		}
	}
	*ref = names.VersionRef(from.version) + strings.TrimPrefix(given, base)
	if p.sourceHolds != nil && p.sourceHolds[given] == nil {
		movedOn, err := p.holdSource(given, *ref)
		if err != nil {
			return err
		}
		from.movedOn = from.movedOn || movedOn
	}
	from.several = from.several || given != from.firstRef
	if from.several && from.movedOn {
		return errs.New(errs.Unavailable, "a version that %s or %s named expired before it could be held, so they would not count from the same one", from.firstRef, given)
	}
	if held := p.sourceHolds[given]; held != nil {
		*ref = names.VersionRef(held.Base)
	}
	return nil
}

// holdSource takes what a ref names now, if what it named a moment ago has expired already. A ref that names nothing is left to the log,
// which may have an earlier answer to the request. Any other failure ends the attempt, since the version could expire without a hold.
func (p *Publish) holdSource(given, fixed string) (movedOn bool, _ error) {
	held, err := p.pl.namespaces.Hold(p.ctx, p.ns, pb.Transaction_KIND_READ_ONLY, fixed)
	movedOn = errs.Is(err, errs.NotFound)
	if movedOn {
		held, err = p.pl.namespaces.Hold(p.ctx, p.ns, pb.Transaction_KIND_READ_ONLY, given)
	}
	switch {
	case err == nil:
		p.sourceHolds[given] = held
		return movedOn, nil
	case errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) || errs.Is(err, errs.Invalid):
		return false, nil
	}
	return false, OwnFailure(err)
}

func releaseAll(holds map[string]*bind.Held) {
	for _, held := range holds {
		held.Release()
	}
}
