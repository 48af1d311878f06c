package mirror

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// ending brings what has no place among the versions, compares all, and makes the mirror writable.
type ending struct {
	*job
	// owed are the branches that were open at the start. Each must come, or else the versions up to its end, among which its merge may be.
	owed []*pb.Transaction
	// witness is a transaction in the mirror. A recovery ends it, so while it is open, nothing that was imported or seen since it began is lost.
	witness string
	brought map[branchKey]*broughtBranch
	// differing names a branch that must come again. Once the two have been compared, later writes are no more reason for that.
	differing string
	compared  bool
	finish    func(context.Context, *pb.ImportFinish) error
}

// run follows a catchUp.
func (e *ending) run(ctx context.Context) (Report, error) {
	for fruitless := 0; ; fruitless++ {
		owed := len(e.owed)
		report, err := e.attempt(ctx)
		if len(e.owed) < owed {
			fruitless = 0
		}
		if !metChange(err) || fruitless == maxFruitless || ctx.Err() != nil {
			return report, err
		}
		if err := e.catchUp(ctx); err != nil {
			return Report{}, err
		}
	}
}

func (e *ending) attempt(ctx context.Context) (Report, error) {
	if err := e.renewWitness(ctx); err != nil {
		return Report{}, err
	}
	finish, err := e.bringRest(ctx)
	if err != nil {
		return Report{}, err
	}
	source, mirror, err := e.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	e.differing = ""
	lacks, err := e.findShortfall(ctx, source, mirror, e.hasBranch)
	e.compared = true
	switch {
	case err != nil:
		return Report{}, err
	case lacks.olderVersions:
		return Report{}, errs.New(errs.Conflict, "the mirror lacks %s; begin again after `varve mirror rm %s`", lacks, e.Name)
	case e.differing != "":
		return Report{}, errs.New(errs.Conflict, "the mirror's branch %s differs from the source's", e.differing)
	}
	mirror.Branches = uint64(len(finish.BranchIds))
	report, err := e.report(ctx, source, mirror, lacks)
	if err != nil {
		return Report{}, err
	}
	return report, e.finish(ctx, finish)
}

func (e *ending) checkWitness(ctx context.Context) error {
	_, err := e.To.Transaction(e.Name, e.witness).Renew(e.mirror.bind(ctx))
	return err
}

// renewWitness begins one if there is none, and then trusts nothing that was done before.
func (e *ending) renewWitness(ctx context.Context) (err error) {
	if e.witness != "" {
		if err := e.checkWitness(ctx); !errs.Is(err, errs.NotFound) {
			return err
		}
	}
	e.brought, e.agreed = nil, agreed{}
	e.witness, err = e.begin(ctx)
	return err
}

func (e *ending) bringRest(ctx context.Context) (*pb.ImportFinish, error) {
	source, mirror, err := e.describe(ctx)
	if err != nil {
		return nil, err
	} else if mirror.Head < e.reached {
		return nil, errs.New(errs.Conflict, "the mirror has lost its versions after %d", mirror.Head)
	}
	named, err := e.source.listNamed(ctx)
	if err == nil {
		err = e.bringSnapshots(ctx, named.snapshots, mirror.Head)
	}
	if err == nil && mirror.Mirror.LacksDeletions {
		err = e.bringDeletions(ctx, mirror.Oldest, mirror.Mirror.DeletionsNext)
	}
	if err == nil {
		err = e.bringEnded(ctx)
	}
	if err == nil {
		err = e.bringKeys(ctx, source, mirror.Head)
	}
	if err != nil {
		return nil, err
	}
	finish := &pb.ImportFinish{Head: mirror.Head, Settings: e.limitsOf(source.Settings), Witness: e.witness}
	finish.BranchIds, err = e.bringBranches(ctx, named.branches, mirror.Head)
	if err != nil {
		return nil, err
	}
	return finish, e.bringHealed(ctx, source, &named)
}

// bringBranches takes those that were open after the last catchUp, so that none has its merge in the mirror too. It returns their IDs there.
func (e *ending) bringBranches(ctx context.Context, open []*pb.Transaction, head uint64) (ids []uint64, _ error) {
	present, err := e.mirror.listTransactions(ctx, true)
	if err != nil {
		return nil, err
	}
	earlier := e.brought
	e.brought = map[branchKey]*broughtBranch{}
	for _, branch := range present { // Another run may have begun one anew.
		if b := earlier[keyOf(branch)]; b != nil && b.id == branch.GetBranchId() && hasBranch(open, branch) {
			e.brought[keyOf(branch)] = b
		} else if e.isFollowed(branch) && hasBranch(open, branch) {
			e.brought[keyOf(branch)] = &broughtBranch{id: branch.GetBranchId(), asOf: branch.BroughtAsOf}
		}
	}
	for _, branch := range open {
		key := keyOf(branch)
		if e.brought[key] == nil && e.hasLetExpire(ctx, branch.Base, head) {
			e.owed = slices.DeleteFunc(e.owed, func(b *pb.Transaction) bool { return keyOf(b) == key }) // The report names it.
		} else if e.brought[key] == nil && branch.Base <= head {
			e.brought[key], err = e.bringBranch(ctx, branch)
			if err != nil {
				return nil, err
			}
		}
		if b := e.brought[key]; b != nil {
			ids = append(ids, b.id)
		}
	}
	var ended []*pb.Transaction
	e.owed, ended = partition(e.owed, func(b *pb.Transaction) bool { return e.brought[keyOf(b)] != nil })
	if len(ended) > 0 {
		return nil, e.source.blamed(errs.New(errs.Conflict, "the branch %s has ended, and the mirror may lack its merge", ended[0].Ref))
	}
	return ids, nil
}

// isFollowed is true of a branch that an earlier round has left whole. It comes again only if the comparison finds that it differs.
func (e *ending) isFollowed(ours *pb.Transaction) bool {
	return ours.BroughtAsOf != 0 && !ours.PartlyBrought && !e.compared
}

// hasBranch reports whether the mirror has one as the source has it now. It may differ only by later writes.
func (e *ending) hasBranch(ctx context.Context, branch *pb.Transaction) (bool, error) {
	brought := e.brought[keyOf(branch)]
	if brought == nil {
		return false, nil
	} else if brought.digest != "" { // The mirror's cannot be read before the finish.
		digest, err := e.sumBranch(ctx, e.source, branch, discard)
		return digest == brought.digest, err
	}
	if same, err := e.isSameBranch(ctx, branch); same || err != nil {
		return same, err
	}
	written, err := e.source.isWrittenSince(ctx, branch, brought.asOf)
	if err == nil && (!written || !e.compared) {
		e.differing = branch.Ref
		delete(e.brought, keyOf(branch))
	}
	return false, err
}

// repeat is for a namespace that is no mirror now. It succeeds only if the source could be given up.
func (j *job) repeat(ctx context.Context) (Report, error) {
	directory, err := ask[pb.ListNamespacesResponse](ctx, j.mirror, "ListNamespaces", &pb.ListNamespacesRequest{})
	if err != nil {
		return Report{}, err
	}
	if !slices.ContainsFunc(directory.Namespaces, func(ns *pb.Namespace) bool { return ns.Id == j.mirror.id && ns.Mirror.GetSourceId() == j.source.id }) {
		return Report{}, errs.New(errs.Conflict, "namespace %s exists already, and is no mirror of that source", j.Name)
	}
	mirror, err := j.mirror.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	source, err := j.source.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	lacks, err := j.findShortfall(ctx, source, mirror, j.isSameBranch)
	if err == nil && !lacks.laterVersions { // Otherwise it lacks their keys as a matter of course.
		lacks.keys, err = j.lacksKeys(ctx, source)
	}
	if err != nil {
		return Report{}, err
	} else if lacks.String() != "" {
		return Report{}, j.errFinished(lacks)
	}
	named, err := j.source.listNamed(ctx)
	if err == nil {
		err = j.bringHealed(ctx, source, &named)
	}
	if err != nil {
		return Report{}, err
	}
	return j.report(ctx, source, mirror, lacks)
}

func (j *job) errFinished(lacks shortfall) error {
	advice := fmt.Sprintf("`varve mirror create NEW --source %s` makes another", j.Source)
	if len(lacks.removed) > 0 {
		advice = "to keep a name from being given again, create a snapshot with it here and remove that, or " + advice
	}
	return errs.New(errs.Conflict, "the mirror %s is finished, and cannot take what it lacks of the source: %s; %s", j.Name, lacks, advice)
}

func (j *job) report(ctx context.Context, source, mirror *pb.Namespace, lacks shortfall) (Report, error) {
	r := Report{
		Name: j.Name, Head: min(mirror.Head, source.Head), SourceHead: source.Head, Snapshots: mirror.Snapshots, Branches: mirror.Branches,
		SentBytes: j.sentBytes.Load(), Notes: append([]string{}, mirror.Notes...),
	}
	if late := lacks.String(); late != "" {
		cause := "the source is still being written"
		if j.following && !lacks.laterVersions {
			cause += ", or keeps versions that have expired here"
		}
		r.Notes = append(r.Notes, cause+", and the mirror lacks "+late)
	}
	if j.sourceIsUnfinished {
		r.Notes = append(r.Notes, "the source is itself a mirror that is not finished, and may lack versions, snapshots and idempotency keys of its own source")
	}
	if j.sourceIsUnfinished && !j.finished {
		r.Notes = append(r.Notes, "the source does not tell which branches have ended, so for a day a branch is removed here, or a new one merged, only with --branch-id, "+
			"as `varve branch ls` gives it")
	}
	keyless, err := j.source.mayLackBrought(ctx, source)
	if err != nil {
		return Report{}, err
	} else if keyless {
		r.Notes = append(r.Notes, "the source was itself a mirror, and may lack idempotency keys of its own source; a job that first ran there then commits again, here as at the source")
	}
	if source.Public && !mirror.Public {
		r.Notes = append(r.Notes, "the source is public, and this is not; `varve ns set "+j.Name+" --public` opens it")
	}
	if j.protections.weaker.Load() {
		r.Notes = append(r.Notes, "some files had a protection at the source that this namespace has no equal of, and are weaker here; `varve ns set "+j.Name+"` raises it")
	} else if scheme := j.protections.unmatched(); scheme != "" && !j.created { // An earlier run may have brought such files.
		r.Notes = append(r.Notes, "this namespace has no equal of "+scheme+", so any file that had that at the source is weaker here; `varve ns set "+j.Name+"` raises it")
	}
	r.LostFiles, err = j.mirror.countLost(ctx)
	if r.LostFiles > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("files whose bytes are lost for good (%d) are here without them; `varve lost %s` lists them, "+
			"and each heals when the same content is uploaded", r.LostFiles, j.Name))
	}
	return r, err
}
