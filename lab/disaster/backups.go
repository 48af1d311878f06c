package disaster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// mostLost is the stretch of commits that a current backup may lack.
	mostLost = 2 * time.Second
	// versionsPerEra is the multiple that a recovery's version is of.
	versionsPerEra = 10_000_000_000_000
)

// citation is a snapshot whose creation was acknowledged.
type citation struct {
	name    string
	version uint64
	// doomed says that its removal was asked for, and removed that this was acknowledged.
	doomed, removed bool
}

// cite makes snapshots through one gateway, and removes every other one.
func (l *load) cite(ctx context.Context, gateway *client.Client, node string, rest time.Duration) {
	for serial := 0; ctx.Err() == nil; serial++ {
		c := citation{name: fmt.Sprint("by-", node, "-", serial), doomed: serial%2 == 1}
		if outcome, err := gateway.CreateSnapshot(ctx, l.namespace, "", c.name); err == nil {
			c.version, c.removed = outcome.Version, c.doomed && gateway.DeleteSnapshot(ctx, l.namespace, c.name) == nil
			l.mu.Lock()
			l.citations = append(l.citations, c)
			l.mu.Unlock()
		}
		time.Sleep(rest)
	}
}

// noteStrike is called just before disks are taken away.
func (l *load) noteStrike() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strikes[l.commits[len(l.commits)-1].version/versionsPerEra] = time.Now()
}

// checkBackedUp holds a namespace to what its backup promises, from a version on.
func (l *load) checkBackedUp(ctx context.Context, reader *client.Client, a account, from uint64) error {
	if slices.ContainsFunc(a.lost, func(file client.LostFile) bool { return file.FromVersion >= from }) {
		return fmt.Errorf("files were erased before the backup had let go of them: %v", a.lost)
	}
	for _, c := range l.commits {
		if early := l.strikes[c.version/versionsPerEra].Sub(c.ended); c.version >= from && a.gapOf(c.version) != nil && early > mostLost {
			return fmt.Errorf("version %d is lost, and was acknowledged %v before the disaster", c.version, early)
		}
	}
	kept := map[string]uint64{}
	snapshots, err := reader.ListSnapshots(ctx, l.namespace)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		kept[snapshot.Name] = snapshot.Version
	}
	for _, c := range l.citations {
		if version, found := kept[c.name]; c.version >= from && (found && (c.removed || version != c.version) || !found && !c.doomed) {
			return fmt.Errorf("the snapshot %+v was acknowledged, and is listed: %v, with version %d", c, found, version)
		}
	}
	return nil
}
