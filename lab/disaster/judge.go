package disaster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tidewater-imaging/varve/client"
)

// account is what a namespace says of itself after the run.
type account struct {
	client.Namespace
	messages map[uint64]string
	lost     []client.LostFile
}

// judge holds every acknowledged commit against that.
func (r *run) judge(ctx context.Context, l *load) error {
	reader := r.client(r.nodesBut())
	var a account
	if err := r.await(ctx, l.namespace+" gives no sound account", func() (err error) { a, err = accountOf(ctx, reader, l.namespace); return err }); err != nil {
		return err
	}
	r.counts["commits acknowledged"] += len(l.commits)
	r.counts["files reported lost"] += len(a.lost)
	for _, recovery := range a.Recoveries {
		r.counts[fmt.Sprint("recoveries of namespaces, complete: ", recovery.Complete)]++
	}
	if slices.ContainsFunc(a.lost, l.wasProtected) && !slices.ContainsFunc(a.Recoveries, func(r client.Recovery) bool { return !r.Complete }) {
		return fmt.Errorf("%s has lost files, though no recovery went back: %v", l.namespace, a.lost)
	}
	for _, c := range l.commits {
		if a.gapOf(c.version) != nil {
			r.counts["commits reported lost"]++
		}
		if err := a.check(ctx, reader, c); err != nil {
			return fmt.Errorf("%s: version %d (%s): %w", l.namespace, c.version, c.message, err)
		}
	}
	if r.Total {
		r.counts["snapshots acknowledged"] += len(l.citations)
		if err := l.checkBackedUp(ctx, reader, a, l.keeperLost.Load()); err != nil {
			return fmt.Errorf("%s: %w", l.namespace, err)
		}
		if err := l.checkBackedUp(ctx, reader, a, 0); err != nil {
			r.Log.Info("a recovery did without a keeper, and said so", "namespace", l.namespace, "cost", err)
			r.counts["losses for want of a keeper"]++
		}
	}
	return checkOrder(l.commits)
}

// wasProtected reports whether a file was committed before or after each time in which all its copies could be taken.
func (l *load) wasProtected(file client.LostFile) bool {
	return !slices.ContainsFunc(l.exposed, func(s span) bool {
		return !slices.ContainsFunc(l.commits, func(c commit) bool {
			return c.version >= file.FromVersion && c.ended.Before(s.from) || c.version <= file.FromVersion && c.began.After(s.until)
		})
	})
}

func accountOf(ctx context.Context, reader *client.Client, name string) (a account, err error) {
	if a.Namespace, err = reader.GetNamespace(ctx, name); err != nil {
		return a, err
	}
	a.messages = map[uint64]string{}
	for entry, err := range reader.Log(ctx, client.Address{Namespace: name}, client.LogOptions{}) {
		if a.messages[entry.Version] = entry.Message; err != nil {
			return a, err
		}
	}
	for file, err := range reader.ListLost(ctx, name) {
		if a.lost = append(a.lost, file); err != nil {
			return a, err
		}
	}
	audit, err := reader.Audit(ctx, name)
	if err == nil && !audit.Clean && !explains(uint64(len(a.lost)), audit) {
		err = fmt.Errorf("beside %d lost files, the audit finds %d faults: %v", len(a.lost), audit.FaultCount, audit.Faults)
	}
	return a, err
}

// explains reports whether some lost files account for all that an audit finds. Each has one pack, which is a fault, as is each copy of that.
func explains(lostFiles uint64, audit client.Audit) bool {
	ofALoss := regexp.MustCompile("has not been rebuilt yet$|is absent$|its disk [0-9]+ has been replaced$")
	return audit.MissingShards <= copies*lostFiles && audit.FaultCount <= (1+copies)*lostFiles &&
		!slices.ContainsFunc(audit.Faults, func(fault string) bool { return !ofALoss.MatchString(fault) })
}

func (a account) gapOf(version uint64) *client.Recovery {
	for _, r := range a.Recoveries {
		if r.LastVersion < version && version < r.ResumedVersion {
			return &r
		}
	}
	return nil
}

func (a account) check(ctx context.Context, reader *client.Client, c commit) error {
	gap := a.gapOf(c.version)
	switch {
	case gap != nil && gap.Complete:
		return errors.New("it is lost, and the recovery said that nothing was")
	case gap == nil && c.version < a.Oldest:
		return nil
	case gap == nil && a.messages[c.version] == "" && a.hasSinceExpired(ctx, reader, c.version):
		return nil
	case gap == nil && a.messages[c.version] != c.message:
		return fmt.Errorf("the log has %q under that number", a.messages[c.version])
	}
	for _, path := range c.paths {
		got, _, err := reader.Read(ctx, client.Address{Namespace: a.Name, Ref: client.VersionRef(c.version), Path: path}, client.ReadOptions{})
		if gap == nil && client.Code(err) == client.NotFound && a.hasSinceExpired(ctx, reader, c.version) {
			return nil
		}
		reported := gap != nil || slices.ContainsFunc(a.lost, func(f client.LostFile) bool { return f.Path == path && f.FromVersion == c.version })
		if reported && client.Code(err) != client.Damaged || !reported && !bytes.Equal(got, c.content(path)) {
			return fmt.Errorf("%s reads as %q (%v), and is reported lost: %v", path, got, fmt.Sprint(err), reported)
		}
	}
	return nil
}

// hasSinceExpired reports whether a version has gone as the settings allow. Expiry may still be catching up when the account is taken.
func (a account) hasSinceExpired(ctx context.Context, reader *client.Client, version uint64) bool {
	now, err := reader.GetNamespace(ctx, a.Name)
	keep := now.Settings.KeepVersions
	return err == nil && keep != nil && *keep > 0 && version < now.Oldest && version+*keep <= now.Head
}

// checkOrder finds a number that was given twice, and an old group that has acknowledged a commit after the new one did.
func checkOrder(commits []commit) error {
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.version, b.version) })
	var lastBegun commit
	for i, c := range commits {
		if i > 0 && commits[i-1].version == c.version {
			return fmt.Errorf("version %d was given to %s and to %s", c.version, commits[i-1].message, c.message)
		}
		if c.ended.Before(lastBegun.began) {
			return fmt.Errorf("version %d was acknowledged before the commit of version %d began", c.version, lastBegun.version)
		}
		if c.began.After(lastBegun.began) {
			lastBegun = c
		}
	}
	return nil
}
