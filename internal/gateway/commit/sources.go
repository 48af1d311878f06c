package commit

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// maxSourceHolds bounds the places for transactions that one publish takes.
const maxSourceHolds = 16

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
	if *ref = p.lastSource.logged; *ref != p.lastSource.given && names.IsMoving(p.lastSource.given) {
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
	version, known := p.sourceVersions[base]
	if !known {
		answer, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Ref: base + "~0", Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
		if base != "" && errs.Is(err, errs.NotFound) {
			// The log says so too, unless it has an earlier answer to the request or its idempotency key.
			p.unresolved = errs.New(errs.Unavailable, "%s named no version when it was asked for; nothing was applied", base)
			return nil
		} else if err != nil {
			return err
		}
		if p.sourceVersions == nil {
			p.sourceVersions = map[string]uint64{}
		}
		version, p.sourceVersions[base] = answer.DatedVersion, answer.DatedVersion
		if kept := answer.Description.GetSettings(); p.sourceHolds == nil && (kept.GetKeepVersions() != 0 || kept.GetKeepForMs() != 0) {
			p.sourceHolds = map[string]*bind.Held{}
		}
	}
	given := *ref
	*ref = names.VersionRef(version) + strings.TrimPrefix(given, base)
	if p.sourceHolds != nil && p.sourceHolds[given] == nil && len(p.sourceHolds) < maxSourceHolds {
		p.holdSource(given, *ref)
	}
	if held := p.sourceHolds[given]; held != nil {
		*ref = names.VersionRef(held.Base)
	}
	return nil
}

// holdSource takes what a ref names now, if what it named a moment ago has expired already. A failure is left to the log, which may have
// an earlier answer to the request.
func (p *Publish) holdSource(given, fixed string) {
	held, err := p.pl.namespaces.Hold(p.ctx, p.ns, pb.Transaction_KIND_READ_ONLY, fixed)
	if errs.Is(err, errs.NotFound) {
		held, err = p.pl.namespaces.Hold(p.ctx, p.ns, pb.Transaction_KIND_READ_ONLY, given)
	}
	if err == nil {
		p.sourceHolds[given] = held
	}
}

func releaseAll(holds map[string]*bind.Held) {
	for _, held := range holds {
		held.Release()
	}
}
