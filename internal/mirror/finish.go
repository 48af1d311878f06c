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
}

// run follows a catchUp.
func (e *ending) run(ctx context.Context) (Report, error) {
	for fruitless := 0; ; fruitless++ {
		owed := len(e.owed)
		report, err := e.attempt(ctx)
		if len(e.owed) < owed {
			fruitless = 0
		}
		if !metChange(err) || e.finished || fruitless == maxFruitless || ctx.Err() != nil {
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
	switch e.compared = true; {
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
	return report, e.finish(ctx, finish, mirror)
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
	named, err := e.source.listNamed(ctx, source)
	if err == nil {
		err = e.bringSnapshots(ctx, e.withRemoved(named.snapshots), mirror.Head)
	}
	if err == nil && mirror.Mirror.LacksDeletions && !e.old {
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
	finish := &pb.ImportFinish{Head: mirror.Head, Settings: limitsOf(source.Settings)}
	if finish.BranchIds, err = e.bringBranches(ctx, named.branches, mirror.Head); err != nil {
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
		}
	}
	for _, branch := range open {
		key := keyOf(branch)
		if e.brought[key] == nil && branch.Base <= head {
			if e.brought[key], err = e.bringBranch(ctx, branch); err != nil {
				return nil, err
			}
		}
		if b := e.brought[key]; b != nil {
			ids = append(ids, b.id)
		}
	}
	var ended []*pb.Transaction
	if e.owed, ended = partition(e.owed, func(b *pb.Transaction) bool { return e.brought[keyOf(b)] != nil }); len(ended) > 0 {
		return nil, e.source.blamed(errs.New(errs.Conflict, "the branch %s has ended, and the mirror may lack its merge", ended[0].Ref))
	}
	return ids, nil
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
	written := false
	_, _, err := e.source.followBranch(ctx, branch, brought.asOf, nil, func(part *pb.FeedVersion) error {
		written = written || len(part.Changes) > 0
		return nil
	})
	if err == nil && (!written || !e.compared) {
		e.differing = branch.Ref
		delete(e.brought, keyOf(branch))
	}
	return false, err
}

func (e *ending) finish(ctx context.Context, finish *pb.ImportFinish, compared *pb.Namespace) error {
	step := &pb.ImportRequest{Step: &pb.ImportRequest_Finish{Finish: finish}}
	if e.canTake {
		finish.Witness = e.witness
		_, err := e.apply(ctx, step)
		return err
	}
	// Below level 2 the log does not look at the witness, so a recovery at the last moment can only be noticed afterwards.
	if err := e.checkWitness(ctx); err != nil {
		return err
	}
	if _, err := e.apply(ctx, step); err != nil {
		return err
	}
	now, err := e.mirror.describe(ctx)
	if e.finished = true; err == nil && len(now.Recoveries) != len(compared.Recoveries) {
		_, err = e.repeat(ctx)
	}
	return err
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
	if err != nil {
		return Report{}, err
	} else if lacks.String() != "" {
		return Report{}, j.errFinished(lacks)
	}
	named, err := j.source.listNamed(ctx, source)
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
		r.Notes = append(r.Notes, "the source is still being written, and the mirror lacks "+late)
	}
	switch {
	case j.finished:
	case j.canTake && !j.canTell:
		r.Notes = append(r.Notes, "the source does not tell which branches have ended, so for a day a branch is removed here, or a new one merged, only with --branch-id, "+
			"as `varve branch ls` gives it")
	case !j.canTake:
		r.Notes = append(r.Notes, "this cluster is below level 2, so the mirror does not know which branches have ended; "+
			"for a day, merge and remove branches here only with --branch-id, as `varve branch ls` gives it")
	}
	keyless, err := j.mayLackKeys(ctx, source)
	if err != nil {
		return Report{}, err
	} else if keyless {
		r.Notes = append(r.Notes, "the mirror may lack idempotency keys, which only this release's command brings, from a whole namespace and between clusters at level 2; "+
			"a job that is repeated here then commits again")
	}
	if source.Mirror != nil {
		r.Notes = append(r.Notes, "the source is itself a mirror that is not finished, and may lack versions and snapshots of its own source")
	}
	if j.old {
		r.Notes = append(r.Notes, "the source's release does not tell S3's ETags and folder markers, the deletions of expired versions, or what a branch has moved, "+
			"deleted as a folder or written on a condition; see \"From earlier releases\" in docs/operating.md before you give the source up")
	}
	if source.Public && !mirror.Public {
		r.Notes = append(r.Notes, "the source is public, and this is not; `varve ns set "+j.Name+" --public` opens it")
	}
	if j.protections.weaker.Load() {
		r.Notes = append(r.Notes, "some files chose a protection at the source that this namespace has no equal of, and are weaker here; `varve ns set "+j.Name+"` raises it")
	} else if scheme := j.protections.unmatched(); scheme != "" && !j.created { // An earlier run may have brought such files.
		r.Notes = append(r.Notes, "this namespace has no equal of "+scheme+", so any file that chose that at the source is weaker here; `varve ns set "+j.Name+"` raises it")
	}
	if j.byChance {
		r.Notes = append(r.Notes, "the source has set no version numbers aside for this mirror, so only chance keeps it from those of its other mirrors")
	}
	if r.LostFiles, err = j.mirror.countLost(ctx); r.LostFiles > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("files whose bytes are lost for good (%d) are here without them; `varve lost %s` lists them, "+
			"and each heals when the same content is uploaded", r.LostFiles, j.Name))
	}
	return r, err
}
