package disaster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// fate is what becomes of a majority, and how it comes back.
type fate struct {
	name         string
	strike, undo func(victims []string) error
}

func each(nodes []string, steps ...func(node string) error) (err error) {
	for _, step := range steps {
		for _, node := range nodes {
			err = errors.Join(err, step(node))
		}
	}
	return err
}

func (r *run) crash(node string) error {
	if r.PowerOff {
		return r.site.PowerOff(node)
	}
	return r.site.Kill(node)
}

func (r *run) noteDiskTaken(node string) error {
	r.disksTaken = append(r.disksTaken, node)
	return nil
}

// part sets the links between some nodes and all others. Clients still reach both sides.
func (r *run) part(side []string, link rig.Link) error {
	return each(side, func(a string) error {
		return each(r.nodesBut(side...), func(b string) error { return errors.Join(r.site.SetLink(a, b, link), r.site.SetLink(b, a, link)) })
	})
}

func (r *run) fates() []fate {
	all := func(steps ...func(string) error) func([]string) error {
		return func(victims []string) error { return each(victims, steps...) }
	}
	linked := func(link rig.Link) func([]string) error {
		return func(victims []string) error { return r.part(victims, link) }
	}
	return []fate{
		{"wiped", all(r.crash, r.noteDiskTaken, r.site.Wipe), all(r.site.Start)},
		{"down", all(r.crash), all(r.site.Start)},
		{"cut off", linked(rig.Link{Cut: true}), linked(rig.Link{})},
		{"paused", all(r.site.Pause), all(r.site.Resume)},
	}
}

func (r *run) upTo(longest time.Duration) time.Duration {
	return time.Duration(r.dice.Int64N(int64(longest)))
}

func (r *run) round(ctx context.Context) error {
	r.atRound.disksTaken, r.atRound.rootRecoveries = len(r.disksTaken), r.rootRecoveries.Load()
	group := []string{rootName, r.loads[0].namespace, r.loads[1].namespace}[r.dice.IntN(3)]
	fate := r.fates()[r.dice.IntN(len(r.fates()))]
	var victims, survivors []string
	err := r.await(ctx, "no majority can be taken", func() (err error) { victims, survivors, err = r.aim(ctx, group); return err })
	if err != nil {
		return err
	}
	r.Log.Info("a majority is taken away", "group", group, "fate", fate.name, "victims", victims, "survivors", survivors)
	r.counts["majorities "+fate.name]++
	if r.dice.IntN(2) == 0 { // The survivors fall behind first.
		err = r.part(survivors, rig.Link{Refused: true})
		time.Sleep(r.upTo(r.DownAfter + r.ReplaceAfter/2))
		err = errors.Join(err, r.part(survivors, rig.Link{}))
	}
	restart := []func(string) error{r.crash, r.site.Start}
	var imaged time.Time
	if r.Harsh { // The survivor's watchers may not be able to tell so recent an image.
		r.counts["images taken"]++
		imaged = time.Now()
		err = errors.Join(err, each(survivors, r.site.Image))
		restart = slices.Insert(restart, 1, r.noteDiskTaken, r.site.Restore)
		time.Sleep(r.upTo(time.Second / 2))
	}
	for _, l := range r.loads {
		l.noteStrike()
	}
	err = errors.Join(err, fate.strike(victims))
	if !r.Harsh {
		time.Sleep(r.upTo(2 * r.DownAfter))
	}
	if r.restarted = r.dice.IntN(3) == 0; r.restarted {
		if !imaged.IsZero() && fate.name == "wiped" && len(victims)+len(survivors) >= copies {
			for _, l := range r.loads {
				l.exposed = append(l.exposed, span{imaged, time.Now()})
			}
		}
		err = errors.Join(err, each(survivors, restart...))
	}
	if err != nil {
		return err
	}
	if err = r.recoverAll(ctx, victims, survivors); err != nil && r.restarted && group != rootName && r.rootWaits(ctx, victims) {
		// It has its majority, so no recovery is due. The guide has the operator start the others, be it on empty disks.
		r.counts["waits of the root"]++
		return cmp.Or(fate.undo(victims), r.recoverAll(ctx, nil, survivors), r.awaitWhole(ctx))
	} else if err != nil {
		return err
	}
	time.Sleep(r.upTo(2 * r.DownAfter))
	r.Log.Info("the majority comes back", "victims", victims)
	return cmp.Or(fate.undo(victims), r.awaitWhole(ctx))
}

func (r *run) rootWaits(ctx context.Context, victims []string) bool {
	status, err := r.client(r.nodesBut(victims...)).Status(ctx)
	r.Log.Info("status", "problems", status.Problems, "error", err)
	return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
		return p.Code == "GROUP_WAITING" && strings.Contains(fmt.Sprint(p), rootName)
	})
}

// aim draws a majority of a group that leaves every namespace a replica, or else all of one's. Then any other node suffers as a survivor would.
func (r *run) aim(ctx context.Context, group string) (victims, survivors []string, err error) {
	operator := r.client(r.nodesBut())
	status, err := operator.Status(ctx)
	entries, listErr := operator.ListNamespaces(ctx)
	if err = cmp.Or(err, listErr); err != nil {
		return nil, nil, err
	}
	voters := status.RootReplicas
	if i := slices.IndexFunc(entries, func(e client.NamespaceEntry) bool { return e.Name == group }); i >= 0 {
		voters = slices.Clone(entries[i].Replicas)
	}
	r.dice.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if r.Total && group != rootName && len(voters) < copies && r.dice.IntN(4) > 0 {
		others := r.nodesBut(voters...)
		return voters, []string{others[r.dice.IntN(len(others))]}, nil
	}
	victims, survivors = voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	for _, entry := range entries {
		if len(victims) >= copies || !slices.ContainsFunc(entry.Replicas, func(node string) bool { return !slices.Contains(victims, node) }) {
			return nil, nil, fmt.Errorf("%v are too many, or all that %s has", victims, entry.Name)
		}
	}
	return victims, survivors, nil
}

// recoverAll repeats the operator's commands until every group answers. Now and then a survivor crashes in the middle.
func (r *run) recoverAll(ctx context.Context, victims, survivors []string) error {
	crashed := make(chan error, 1)
	if after, node := r.upTo(12*time.Second), survivors[r.dice.IntN(len(survivors))]; r.dice.IntN(3) == 0 {
		r.restarted = true
		time.AfterFunc(after, func() { crashed <- each([]string{node}, r.crash, r.site.Start) })
	} else {
		crashed <- nil
	}
	operator := r.client(r.nodesBut(victims...))
	err := r.await(ctx, "the groups are not recovered", func() error {
		if !r.Harsh {
			return r.recoverEach(ctx, operator, victims)
		}
		rival := make(chan error)
		time.AfterFunc(r.upTo(time.Second>>r.dice.IntN(10)), func() { rival <- r.recoverEach(ctx, r.client(r.nodesBut(victims...)), victims) })
		err := errors.Join(r.recoverEach(ctx, operator, victims), <-rival)
		if waiting, _ := silentKeepers(err, survivors); (client.Code(err) == client.Damaged || waiting > 0) && len(crashed) > 0 {
			r.counts["old disks taken back"]++
			return errors.Join(err, each(survivors, r.crash, r.removeLedger, r.site.Start))
		}
		return err
	})
	return cmp.Or(err, <-crashed)
}

// removeLedger is the guide's step for a survivor whose disk is known to be old.
func (r *run) removeLedger(node string) error {
	files, dir := r.site.Files(node)
	return files.RemoveAll(files.PathJoin(dir, "ledger"))
}

func (r *run) recoverEach(ctx context.Context, operator *client.Client, victims []string) error {
	err := r.recoverRoot(ctx, operator, victims)
	for _, l := range r.loads {
		if err == nil {
			err = r.recoverNamespace(ctx, operator, l, victims)
		}
	}
	return err
}

// recoverRoot takes a conflict for an answer, as recoverNamespace does: a majority that waits under rule 8 goes on when the rest return.
func (r *run) recoverRoot(ctx context.Context, operator *client.Client, victims []string) error {
	if r.TokenHolder != nil {
		operator = r.connect(r.nodesBut(victims...), r.TokenHolder, func(url string) string { return strings.TrimPrefix(url, "https://") })
	}
	recovered, err := operator.RecoverRoot(ctx, client.RecoverRootOptions{})
	// In a small cluster, a namespace's replicas may be a voter of the root and its notaries.
	if r.Total && len(victims) > 0 && client.Code(err) == client.Conflict && strings.Contains(err.Error(), "If it waits for") ||
		r.mayRunOn(err, victims) ||
		// A rival's recovery may have left no other node outside the root. A survivor on an old disk cannot join without one.
		r.Harsh && r.rootRecoveries.Load() > r.atRound.rootRecoveries && namesOnly(outsideTheRoot, err, slices.Concat(victims, r.disksTaken[r.atRound.disksTaken:])) {
		recovered, err = operator.RecoverRoot(ctx, client.RecoverRootOptions{Force: true})
	}
	if r.Log.Info("root recover", "result", fmt.Sprintf("%+v", recovered), "error", err); err == nil {
		r.rootRecoveries.Add(1)
	}
	return unlessConflict(err)
}

func (r *run) recoverNamespace(ctx context.Context, operator *client.Client, l *load, victims []string) error {
	name := l.namespace
	recovered, err := operator.RecoverNamespace(ctx, name, client.RecoverNamespaceOptions{})
	// Only a harsh run can lose a store as well as every replica, since a survivor on an old disk may rejoin without its own.
	gone, others := silentKeepers(err, victims)
	if r.hasCausedDoubt(err) || r.mayRunOn(err, victims) || gone > 0 && others == 0 && (r.Harsh || strings.Contains(err.Error(), " survives, ")) {
		r.Log.Info("ns recover is forced", "name", name, "refusal", err)
		recovered, err = operator.RecoverNamespace(ctx, name, client.RecoverNamespaceOptions{Force: true})
		if strings.Contains(fmt.Sprint(recovered.Notes), "may have a backup that goes further") {
			l.keeperLost.Store(cmp.Or(recovered.Recovery, &client.Recovery{ResumedVersion: math.MaxUint64}).ResumedVersion)
		}
	}
	if recovered.Backup != "" {
		r.restorations.Add(1)
	}
	r.Log.Info("ns recover", "name", name, "result", fmt.Sprintf("%+v", recovered.Recovery), "notes", recovered.Notes, "error", err)
	return unlessConflict(err)
}

var emptiedKeepers = regexp.MustCompile(`may have been on (.+), and is gone from there`)

// hasCausedDoubt reports whether a recovery was refused for disks that this run did take. To force any other would hide a needless refusal.
func (r *run) hasCausedDoubt(refusal error) bool {
	match := emptiedKeepers.FindStringSubmatch(fmt.Sprint(refusal))
	return match != nil && !slices.ContainsFunc(strings.Split(match[1], ", "), func(store string) bool { return !slices.Contains(r.disksTaken, store) })
}

var (
	onlyCutOff     = regexp.MustCompile(` on (.+) may only be cut off`)
	outsideTheRoot = regexp.MustCompile(`outside the root must answer.* no answer from (.+); start`)
)

// mayRunOn reports whether a recovery was rightly refused, since the victims could go on behind a cut. From ten machines on three cannot,
// and two more allow for survivors that were marked down when the set was named. A survivor on an old disk may stay silent too.
func (r *run) mayRunOn(refusal error, victims []string) bool {
	const fencedForSure = 12
	return (r.Harsh || len(r.site.Nodes()) < fencedForSure) && namesOnly(onlyCutOff, refusal, slices.Concat(victims, r.disksTaken))
}

// namesOnly reports whether a recovery was refused in these words, for some of these nodes.
func namesOnly(words *regexp.Regexp, refusal error, nodes []string) bool {
	match := words.FindStringSubmatch(fmt.Sprint(refusal))
	return match != nil && !slices.ContainsFunc(strings.Split(match[1], ", "), func(node string) bool { return !slices.Contains(nodes, node) })
}

var unheard = regexp.MustCompile(`no answer from (.+), which may have a newer`)

// silentKeepers counts the stores for whose silence a recovery was refused: those among some nodes, and the others.
func silentKeepers(refusal error, nodes []string) (among, others int) {
	if match := unheard.FindStringSubmatch(fmt.Sprint(refusal)); match != nil {
		for store := range strings.SplitSeq(match[1], ", ") {
			if slices.Contains(nodes, store) {
				among++
			} else {
				others++
			}
		}
	}
	return among, others
}

func unlessConflict(err error) error {
	if client.Code(err) == client.Conflict && strings.Contains(err.Error(), "needs no recovery") {
		return nil
	}
	return err
}
