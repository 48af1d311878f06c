package check

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidewater-imaging/varve/client"
)

// A tenant has an access key for one of the folders that all jobs work in, and for the ledger that it signs in. What it does there is
// held to every promise. It also keeps asking for what its key does not open.

// These count a tenant's calls that succeeded, and those beyond its folder that were denied.
const (
	TenantsServed = "calls served for a folder's access key"
	TenantsDenied = "calls denied to a folder's access key"
)

const tenantFolder = "d0/"

// otherFolders matches the paths of the other jobs.
var otherFolders = regexp.MustCompile(`\b(d[1-9]|t[0-9]+|q|late)/`)

// admitTenant makes the namespace's limited access key.
func (r *Recorder) admitTenant(ctx context.Context, d ClientDoor) error {
	rights := map[string]client.Right{r.Name + "/" + tenantFolder: client.WriteRight, r.Name + "/" + ledgerFolder: client.WriteRight}
	key, err := d.CreateKey(ctx, "tenant-of-"+r.Name, client.KeyOptions{Rights: rights})
	r.tenant = client.Config{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
	return err
}

func (j *job) runTenant(ctx context.Context, stop <-chan struct{}) {
	if j.tenant.AccessKey == "" {
		return // The cluster has no token, and so no access keys.
	}
	operator := j.crew[1]
	j.transport, j.limited = j.tenant.WithKey(j.transport), true
	for j.rest(stop, j.load.Rest/2) {
		j.viaClient = j.oneIn(2)
		switch n := j.random.IntN(10); {
		case n < 2:
			j.lookInFolder(ctx)
		case n < 3:
			j.view(ctx, Call{Path: j.drawPathIn(tenantFolder), Limited: true})
		case n < 4:
			j.readFoldersLog(ctx)
		case n < 7:
			j.submit(ctx, Write{Changes: []Change{j.drawChangeIn(tenantFolder)}})
		case n < 8:
			j.readBeyond(ctx)
		default:
			j.writeBeyond(ctx, operator)
		}
	}
}

func (j *job) drawPathIn(folder string) string {
	return fmt.Sprintf("%sf%d", folder, j.random.IntN(filesPerFolder))
}

func (j *job) lookInFolder(ctx context.Context) {
	if call := j.view(ctx, Call{Path: tenantFolder, Limited: true}); call.Code == CodeOK {
		j.seen = call
	}
}

func (j *job) readFoldersLog(ctx context.Context) {
	ctx, cancel := j.timeout(ctx, j.goClient())
	defer cancel()
	j.ask(ctx, j.goClient(), kindLog, Call{Pin: j.seen.Version, Path: tenantFolder, Limited: true})
}

func (j *job) drawChangeIn(folder string) Change {
	names := j.random.Perm(filesPerFolder)
	a, b := fmt.Sprintf("%sf%d", folder, names[0]), fmt.Sprintf("%sf%d", folder, names[1])
	choices := []Change{
		{Path: a, Content: j.drawContent()},
		{Path: a, Content: j.drawContent(), IfVersion: new(j.seenFile(a).Version)},
		{Path: a},
		{Path: a, From: b, Move: true},
		{Path: a, From: b, FromVersion: j.seen.Version},
		{Path: folder, Restore: true, FromVersion: j.drawVersion()},
	}
	return choices[j.random.IntN(len(choices))]
}

func (j *job) drawOtherFolder() string { return fmt.Sprintf("d%d/", 1+j.random.IntN(folders-1)) }

func (j *job) readBeyond(ctx context.Context) {
	other := j.drawOtherFolder()
	call := Call{Path: []string{j.drawPathIn(other), other, ""}[j.random.IntN(3)], Limited: true, Beyond: true}
	switch j.random.IntN(3) {
	case 0:
		call.Snapshot = FirstSnapshot
	case 1:
		call.Pin = j.drawVersion()
	}
	j.view(ctx, call)
}

// writeBeyond has an operator tell it the hashes of another folder's file, as a public manifest might.
func (j *job) writeBeyond(ctx context.Context, operator *job) {
	other, own := j.drawOtherFolder(), j.drawPathIn(tenantFolder)
	theirs := j.drawPathIn(other)
	put := Change{Path: own, Content: j.drawContent()}
	choices := [][]Change{
		{j.drawChangeIn(other)},
		{put, j.drawChangeIn(other)},
		{{Path: own, From: theirs}},
		{{Path: own, From: theirs, FromVersion: j.drawVersion()}},
		{{Path: own, From: theirs, Move: true}},
		{{Path: theirs, From: own, Move: true}},
		{{Path: tenantFolder, From: other}},
		{{Path: other}},
	}
	changes := choices[j.random.IntN(len(choices))]
	if j.oneIn(4) {
		stolen, _, _ := operator.appendTo(ctx, Call{Path: theirs})
		if stolen.appends() {
			stolen.Path = own
			changes = []Change{stolen}
		}
	}
	j.submit(ctx, Write{Changes: changes, Beyond: true})
}

// checkLimits needs no model. An answer about what lies beyond a limit tells of it even if it is conflict or not_found.
func (c *checker) checkLimits(call *Call) {
	namesOthers := otherFolders.MatchString(call.Message)
	for _, file := range call.Files {
		namesOthers = namesOthers || call.Kind != kindLog && !strings.HasPrefix(file.Path, tenantFolder)
	}
	switch {
	case !call.Limited:
	case call.Beyond && call.isAnswered():
		c.breach(limited, "a folder's access key was answered about what lies beyond it", call, c.writeOf(call))
	case call.Beyond && call.Code == client.Denied:
		c.count(TenantsDenied)
	case call.Beyond:
	case namesOthers:
		c.breach(limited, "a folder's access key was told of another folder", call, c.writeOf(call))
	case call.Code == CodeOK && call.SkippedBytes > 0 && !call.Replayed:
		c.breach(limited, "a folder's access key has named a block that it did not send", call, c.writeOf(call))
	case call.Code == CodeOK:
		c.count(TenantsServed)
	}
}

func (c *checker) writeOf(call *Call) *Write {
	if !call.isWrite() {
		return nil
	}
	return c.Writes[call.Write]
}

// checkFoldersLog requires versions that changed the folder, newest first, with the message and labels of the tenant's own alone.
func (c *checker) checkFoldersLog(call *Call) {
	after := call.Pin + 1
	for _, entry := range call.Files {
		// Behind a gap that thinning has left, a version stands for all since the last that is kept.
		inOrder := entry.Version > 0 && entry.Version < after
		followsGap := inOrder && c.Thins && c.mayHaveExpired(entry.Version-1, call.End)
		if !inOrder || !followsGap && !c.model.changes(tenantFolder, entry.Version) {
			c.breach(limited, fmt.Sprintf("a folder's log has version %d out of order, or though it changed nothing there", entry.Version), call)
			return
		}
		after = entry.Version
		author, want := c.authors[entry.Version], ""
		if author.Limited {
			want = author.description()
		}
		if entry.Path != want {
			c.breach(limited, fmt.Sprintf("a folder's access key is shown another's message or labels at version %d, or not its own", entry.Version), call)
			return
		}
	}
}

// folderMayBeForgotten reports whether a folder's log may be not_found: the folder is empty, and every version that changed it may
// have expired.
func (c *checker) folderMayBeForgotten(log *Call) bool {
	if log.Path == "" || log.Pin == 0 {
		return false
	}
	for path := range c.model[log.Pin] {
		if strings.HasPrefix(path, log.Path) {
			return false
		}
	}
	for version := log.Pin; version > 0; version-- {
		if c.model.changes(log.Path, version) {
			return c.mayHaveExpired(version, log.End)
		}
	}
	return true
}
