//go:build long

package node_test

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

const (
	medleyBlockBytes = 64 << 10
	medleyPieces     = 30
	medleyRounds     = 12
)

var medleySeed = flag.Uint64("medley.seed", 1, "chooses the jobs' steps and the faults, but not their timing")

// medleyTree is what lies in one job's folder, by the paths within it.
type medleyTree map[string]string

// medleyView is the head, a version, a snapshot, a transaction or a branch.
type medleyView struct {
	ref        string
	tree, base medleyTree
	// txn is nil for the head, a version and a snapshot.
	txn               *client.Transaction
	writable, expires bool
}

type medleyUpload struct {
	into     *medleyView
	path, id string
	// A part's ETag is empty while it is in doubt.
	part, etag string
}

// medleyJob is the only writer of its folder, so it knows what each ref holds there. Jobs draw from the same few blocks, so that
// each is named again at about the time when it is collected.
type medleyJob struct {
	*site
	*rand.Rand
	c         *client.Client
	gateways  []string
	ns        string
	name, dir string
	made      int
	head      *medleyView
	past      []*medleyView
	views     []*medleyView
	uploads   []*medleyUpload
	done      map[string]int
	story     []string
}

func (j *medleyJob) fresh() string {
	j.made++
	return fmt.Sprintf("%s-%d", j.name, j.made)
}

func (j *medleyJob) content() string {
	var all []byte
	for blocks := j.IntN(3); blocks >= 0; blocks-- {
		seed := [32]byte{byte(j.IntN(medleyPieces))}
		piece := make([]byte, medleyBlockBytes)
		if _, _ = rand.NewChaCha8(seed).Read(piece); blocks == 0 {
			piece = piece[:int(seed[0])*int(seed[0])*70]
		}
		all = append(all, piece...)
	}
	return string(all)
}

func (j *medleyJob) folder() string { return fmt.Sprint("d", j.IntN(3), "/") }
func (j *medleyJob) path() string   { return fmt.Sprint(j.folder(), j.IntN(3)) }

func (j *medleyJob) fileOf(v *medleyView) string {
	paths := append(slices.Sorted(maps.Keys(v.tree)), "")
	return paths[j.IntN(max(1, len(paths)-1))]
}

// pick seldom takes the oldest of several, so that one outlasts some rounds of collection.
func (j *medleyJob) pick(count int) int {
	if j.IntN(25) == 0 {
		return 0
	}
	return count - 1
}

func (j *medleyJob) fail(format string, args ...any) {
	j.t.Errorf("%s: %s, after\n%s", j.dir, fmt.Sprintf(format, args...), strings.Join(j.story[max(0, len(j.story)-40):], "\n"))
}

// judge reports whether a call succeeded. It may be not found only if one of its views expires.
func (j *medleyJob) judge(what string, err error, views ...*medleyView) bool {
	kind, _, _ := strings.Cut(what, " ")
	j.done[kind+" "+cmp.Or(client.Code(err), "ok")]++
	j.story = append(j.story, fmt.Sprintf("%s %s in %q: %v", time.Now().Format("05.000"), what, views[0].ref, err))
	switch client.Code(err) {
	case "", client.Unavailable, client.Overloaded, client.Unknown:
	case client.NotFound:
		if !slices.ContainsFunc(views, func(v *medleyView) bool { return v.expires }) {
			j.fail("it is not found")
		}
	default:
		j.fail("it is refused")
	}
	return err == nil
}

// wrote follows a write. After one that is in doubt, the view is of no more use.
func (j *medleyJob) wrote(v *medleyView, tree medleyTree, version uint64, err error) {
	switch doubt := client.Code(err) == client.Unknown; {
	case doubt && v == j.head:
		j.startOver()
	case doubt:
		j.drop(v)
	case err == nil:
		if v.tree = tree; v == j.head {
			j.past = append(j.past[max(0, len(j.past)-3):], &medleyView{ref: client.VersionRef(version), tree: tree, expires: true})
		}
	}
}

func (j *medleyJob) startOver() {
	for len(j.views) > 0 {
		j.check(j.views[0])
		j.drop(j.views[0])
	}
	if j.dir != "" {
		_, _ = j.c.Commit(j.t.Context(), j.ns, []client.Change{client.Delete(j.dir).Recursive()}, client.PublishOptions{})
	}
	j.dir, j.head, j.past, j.uploads = j.fresh()+"/", &medleyView{tree: medleyTree{}, writable: true}, nil, nil
}

func (j *medleyJob) forget(v *medleyView) {
	j.views = slices.DeleteFunc(j.views, func(other *medleyView) bool { return other == v })
	j.uploads = slices.DeleteFunc(j.uploads, func(u *medleyUpload) bool { return u.into == v })
}

func (j *medleyJob) drop(v *medleyView) {
	if j.forget(v); v.txn != nil {
		_ = v.txn.Abort(j.t.Context())
	} else {
		_ = j.c.DeleteSnapshot(j.t.Context(), j.ns, v.ref)
	}
}

func (j *medleyJob) any(fits func(*medleyView) bool) *medleyView {
	views := slices.DeleteFunc(slices.Concat(j.past, j.views), func(v *medleyView) bool { return !fits(v) })
	return append(views, j.head)[j.IntN(len(views)+1)]
}

func (j *medleyJob) anyWritable() *medleyView {
	return j.any(func(v *medleyView) bool { return v.writable && (v != j.views[0] || j.IntN(8) == 0) })
}

// anyVersion is the head, a version or a snapshot.
func (j *medleyJob) anyVersion() *medleyView {
	return j.any(func(v *medleyView) bool { return v.txn == nil })
}

func (j *medleyJob) read(v *medleyView) (medleyTree, bool) {
	tree, at := medleyTree{}, client.Address{Namespace: j.ns, Ref: v.ref, Path: j.dir}
	for file, err := range j.c.Files(j.t.Context(), at, client.ListOptions{Recursive: true}) {
		var data []byte
		if err == nil {
			data, _, err = j.c.Read(j.t.Context(), at.WithPath(file.Path), client.ReadOptions{})
		}
		if err != nil {
			return nil, j.judge("read "+file.Path, err, v)
		}
		tree[strings.TrimPrefix(file.Path, j.dir)] = string(data)
	}
	return tree, j.judge("read all", nil, v)
}

func (tree medleyTree) String() (text string) {
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		text += fmt.Sprintf("%s=%d ", path, len(tree[path]))
	}
	return text
}

func (j *medleyJob) check(v *medleyView) bool {
	tree, ok := j.read(v)
	if ok && !maps.Equal(tree, v.tree) {
		j.fail("%q holds %v, want %v", v.ref, tree, v.tree)
	}
	return ok
}

func (j *medleyJob) change() {
	v, from := j.anyWritable(), j.anyVersion()
	tree, path, folder, other := maps.Clone(v.tree), j.path(), j.folder(), j.folder()
	empty := func(folder string) {
		maps.DeleteFunc(tree, func(path, _ string) bool { return strings.HasPrefix(path, folder) })
	}
	fill := func(to, from string, source medleyTree) (found bool) {
		for path, data := range source {
			if name, ok := strings.CutPrefix(path, from); ok {
				tree[to+name], found = data, true
			}
		}
		return found
	}
	if from == j.head {
		from = v
	}
	ref := from.ref
	if from == v {
		ref = ""
	}
	var what string
	var changes []client.Change
	switch n, source := j.IntN(10), j.fileOf(from); {
	case n == 0 && source != "" && source != path:
		tree[path], what, changes = from.tree[source], "copy "+source+" "+path, append(changes, client.Copy(j.dir+source, j.dir+path).FromRef(ref))
	case n == 1 && folder != other && fill(folder, other, from.tree):
		what, changes = "copy-folder "+other+" "+folder, append(changes, client.Copy(j.dir+other, j.dir+folder).Recursive().FromRef(ref))
	case n == 2 && folder != other && fill(folder, other, v.tree):
		empty(other)
		from, what, changes = v, "move "+other+" "+folder, append(changes, client.Move(j.dir+other, j.dir+folder).Recursive())
	case n == 3 && ref != "":
		empty(folder)
		fill(folder, folder, from.tree)
		what, changes = "restore "+folder, append(changes, client.Restore(j.dir+folder, ref))
	case n >= 4 && n <= 6 && fill(folder, folder, v.tree):
		empty(folder)
		from, what, changes = v, "delete "+folder, append(changes, client.Delete(j.dir+folder).Recursive())
	default:
		from, what = v, "put"
		for _, i := range j.Perm(3)[:1+j.IntN(3)] {
			path := fmt.Sprint(folder, i)
			tree[path] = j.content()
			what, changes = fmt.Sprintf("%s %s=%d", what, path, len(tree[path])), append(changes, client.Put(j.dir+path, client.Bytes([]byte(tree[path]))))
		}
	}
	var outcome client.Outcome
	var err error
	options := client.PublishOptions{SkipKnown: j.IntN(2) == 0, Protection: []string{"", "", "replicated", "erasure"}[j.IntN(4)]}
	if options.SkipKnown && j.IntN(2) == 0 {
		options.ResumeAs = j.name
	}
	if v == j.head {
		outcome, err = j.c.Publish(j.t.Context(), j.ns, changes, options)
	} else {
		outcome, err = v.txn.Publish(j.t.Context(), changes, options)
	}
	j.judge(what+" from "+from.ref, err, v, from)
	j.wrote(v, tree, outcome.Version, err)
}

func (j *medleyJob) begin() {
	from, options := j.anyVersion(), client.BeginOptions{TTL: time.Hour}
	v := &medleyView{}
	var err error
	switch j.IntN(5) {
	case 0:
		v.ref = j.fresh()
		_, err = j.c.CreateSnapshot(j.t.Context(), j.ns, from.ref, v.ref)
	case 1:
		options.ReadOnly, options.Ref = true, from.ref
	case 2:
		from, options.TTL, v.expires = j.head, time.Second, true
	case 3:
		from = j.head
	default:
		options = client.BeginOptions{Branch: j.fresh(), Ref: from.ref}
	}
	if v.ref == "" {
		if v.txn, err = j.c.Begin(j.t.Context(), j.ns, options); err == nil {
			v.ref, v.writable = v.txn.Ref, !options.ReadOnly
		}
	}
	if v.tree, v.base = from.tree, from.tree; j.judge("begin "+v.ref, err, from) {
		j.views = append(j.views, v)
	}
}

// end merges if it can. Each path must then be as on one side, and as on the side that changed it if only one did.
func (j *medleyJob) end(v *medleyView) {
	if !j.check(v) || !v.writable || j.IntN(4) == 0 {
		j.drop(v)
		return
	}
	side := []client.Resolution{client.Ours, client.Theirs}[j.IntN(2)]
	outcome, err := v.txn.Commit(j.t.Context(), client.PublishOptions{OnConflict: side})
	if code := client.Code(err); code == client.Conflict && side == client.Theirs || code == client.NotFound && strings.Contains(err.Error(), "nothing") {
		j.story = append(j.story, fmt.Sprint("merge ", v.ref, err))
		j.check(v)
		j.drop(v)
		return
	}
	if !j.judge("merge "+string(side), err, v) {
		j.drop(v)
		j.wrote(j.head, nil, 0, err)
		return
	}
	j.forget(v)
	tree, ok := j.read(j.head)
	if !ok {
		j.startOver()
		return
	}
	for i := range 9 {
		path := fmt.Sprintf("d%d/%d", i/3, i%3)
		same := func(a, b medleyTree) bool {
			x, inA := a[path]
			y, inB := b[path]
			return x == y && inA == inB
		}
		if !same(tree, v.tree) && (!same(tree, j.head.tree) || side == client.Ours && !same(v.tree, v.base)) ||
			side == client.Theirs && !same(j.head.tree, v.base) && !same(tree, j.head.tree) {
			j.fail("%s is wrong in %v, with base %v, ours %v, theirs %v", path, tree, v.base, v.tree, j.head.tree)
		}
	}
	j.wrote(j.head, tree, outcome.Version, nil)
}

type medleyReply struct {
	Code, Message, UploadId, ETag string
	version                       uint64
}

func (j *medleyJob) object(v *medleyView, path string) string {
	return strings.TrimSuffix("/"+j.ns+"--"+v.ref, "--") + "/" + j.dir + path
}

func (j *medleyJob) s3(method, target, body string, header ...string) (reply medleyReply, err error) {
	request, err := http.NewRequestWithContext(j.t.Context(), method, "http://"+j.gateways[j.IntN(len(j.gateways))]+target, strings.NewReader(body))
	if err != nil {
		return reply, err
	}
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	response, err := j.transport().RoundTrip(request)
	if err != nil && strings.Contains(err.Error(), "no route") {
		return reply, errs.New(errs.Unavailable, "%v", err)
	} else if err != nil {
		return reply, errs.New(errs.Unknown, "%v", err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return reply, errs.New(errs.Unknown, "%v", err)
	}
	_ = xml.NewDecoder(bytes.NewReader(text)).Decode(&reply) // Some have no body.
	reply.ETag = cmp.Or(reply.ETag, response.Header.Get("Etag"))
	reply.version, _ = strconv.ParseUint(strings.TrimPrefix(response.Header.Get("X-Amz-Version-Id"), "v"), 10, 64)
	if reply.Code == "" && response.StatusCode/100 == 2 {
		return reply, nil
	}
	return reply, errs.New(cmp.Or(map[string]string{
		"NoSuchKey": errs.NotFound, "NoSuchBucket": errs.NotFound, "NoSuchUpload": errs.NotFound, "NoSuchVersion": errs.NotFound,
		"ServiceUnavailable": errs.Unavailable, "SlowDown": errs.Overloaded, "InternalError": errs.Unknown,
	}[reply.Code], errs.Invalid), "%s: %s", reply.Code, reply.Message)
}

func (j *medleyJob) copyByS3() {
	v, from, path := j.anyWritable(), j.any(func(*medleyView) bool { return true }), j.path()
	source := j.fileOf(from)
	if source == "" || source == path && from == v {
		return
	}
	reply, err := j.s3("PUT", j.object(v, path), "", "X-Amz-Copy-Source", j.object(from, source))
	j.judge("s3-copy "+from.ref+" "+source+" "+path, err, v, from)
	tree := maps.Clone(v.tree)
	tree[path] = from.tree[source]
	j.wrote(v, tree, reply.version, err)
}

// upload takes one step of a multipart upload. Each has one part, since all but the last would need 5 MiB.
func (j *medleyJob) upload() {
	if len(j.uploads) < 2 {
		u := &medleyUpload{into: j.anyWritable(), path: j.path()}
		reply, err := j.s3("POST", j.object(u.into, u.path)+"?uploads", "")
		if u.id = reply.UploadId; j.judge("upload "+u.id, err, u.into) {
			j.uploads = append(j.uploads, u)
		}
		return
	}
	i := j.pick(len(j.uploads))
	if j.uploads[0].etag == "" {
		i = 0
	}
	u, from := j.uploads[i], j.any(func(*medleyView) bool { return true })
	target, source := j.object(u.into, u.path)+"?uploadId="+u.id, j.fileOf(from)
	if u.etag != "" && (i == 0 || j.IntN(3) > 0) {
		j.uploads = slices.Delete(j.uploads, i, i+1)
		reply, err := j.s3("POST", target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+u.etag+"</ETag></Part></CompleteMultipartUpload>")
		j.judge("complete "+u.id+" "+u.path, err, u.into)
		tree := maps.Clone(u.into.tree)
		tree[u.path] = u.part
		j.wrote(u.into, tree, reply.version, err)
		return
	}
	part, body, header := from.tree[source], "", []string{"X-Amz-Copy-Source", j.object(from, source)}
	if source == "" || j.IntN(2) == 0 {
		part = j.content()
		from, body, header = u.into, part, nil
	}
	reply, err := j.s3("PUT", target+"&partNumber=1", body, header...)
	if j.judge("part "+u.id, err, u.into, from) {
		u.part, u.etag = part, reply.ETag
	} else if code := client.Code(err); code == client.Unknown || code == client.NotFound {
		j.uploads = slices.Delete(j.uploads, i, i+1)
		_, _ = j.s3("DELETE", target, "")
	}
}

func (j *medleyJob) step() {
	switch n := j.IntN(20); {
	case n < 9:
		j.change()
	case n < 11:
		j.copyByS3()
	case n < 14:
		j.upload()
	case n < 17:
		j.check(j.any(func(*medleyView) bool { return true }))
	case len(j.views) < 2:
		j.begin()
	default:
		j.end(j.views[j.pick(len(j.views))])
	}
}

// losePower takes from nodes what they have not synced. They are cut off first, so that nothing that they do later is heard of.
func (s *site) losePower(nodes []*process, which []int, random *rand.Rand) {
	struck := func(address string) bool {
		return slices.ContainsFunc(which, func(i int) bool { return nodes[i].Advertise == address })
	}
	s.partition(func(from, to string) bool { return struck(from) || struck(to) })
	var stopping sync.WaitGroup
	for _, i := range which {
		nodes[i].FS = nodes[i].FS.(*disktest.FS).PowerLoss(random.IntN(2)*50, random.Uint64())
		stopping.Go(func() { _ = nodes[i].stop() })
	}
	stopping.Wait()
	s.heal()
	for _, i := range which {
		nodes[i] = s.start(nodes[i].Config)
	}
}

// Its timing is real, so it is for hunting, and `make test` leaves it out: go test -tags long -run EveryRef ./internal/node -medley.seed N
func TestEveryRefReadsRightAfterAllKindsOfWritesBesideUpkeepMovesAndLossesOfPower(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	seed := *medleySeed
	random := rand.New(rand.NewPCG(seed, 0))
	var nodes []*process
	var gateways []string
	for i, zone := range "aabbcc" {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		config.FS, config.MaxLogBytes = disktest.New(), 256<<10
		config.LeaseLife, config.TrashFor, config.RecodeAfter = 2*time.Second, 50*time.Millisecond, 300*time.Millisecond
		config.RepairAfter, config.ReplaceAfter, config.CompareEvery = time.Second, 2*time.Second, 3*time.Second
		nodes, gateways = append(nodes, s.start(config)), append(gateways, config.Advertise)
	}
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	c, err := client.New(client.Config{Endpoints: gateways, Transport: s.transport()})
	must(t, err)
	defer c.Close()
	// Where jobs share a namespace, each one's pins also keep most of the others' files, which would hide a fault.
	spaces := []string{"shared", "alone", "apart", "aside"}
	// Parity hides a shard that a store has lost, so every other seed has none, and empties no disk.
	leastParity := uint32(seed % 2)
	for i, name := range spaces {
		_, err = c.CreateNamespace(ctx, name, client.CreateOptions{Settings: client.Settings{
			Copies: 1 + leastParity, Stripe: client.Stripe{Data: 2, Parity: leastParity}, BlockSize: medleyBlockBytes,
			KeepVersions: new(uint64(1 + i%3)), KeepFor: new(time.Duration(i/3) * 300 * time.Millisecond),
		}})
		must(t, err)
	}

	var over atomic.Bool
	var running sync.WaitGroup
	var jobs []*medleyJob
	for i := range uint64(5) {
		j := &medleyJob{site: s, Rand: rand.New(rand.NewPCG(seed, 1+i)), c: c, gateways: gateways, ns: spaces[i%4], name: fmt.Sprint("job", i), done: map[string]int{}}
		jobs = append(jobs, j)
		running.Go(func() {
			for j.startOver(); !over.Load() && !t.Failed(); time.Sleep(10 * time.Millisecond) {
				j.step()
			}
		})
	}
	defer running.Wait()
	defer over.Store(true)
	var status client.Status
	defer func() { t.Logf("the last status: %+v, %v", status.Problems, err) }()
	allWell := func() {
		s.await("all is well", func() bool {
			time.Sleep(100 * time.Millisecond)
			status, err = c.Status(ctx)
			return err == nil && !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code != "DATA_UNPROTECTED" })
		})
	}
	for round := 0; round < medleyRounds && !t.Failed(); round++ {
		time.Sleep(time.Second + time.Duration(random.IntN(2000))*time.Millisecond)
		switch order := random.Perm(len(nodes)); random.IntN(6 + int(leastParity)) {
		case 0, 5:
			s.losePower(nodes, order, random)
		case 1:
			s.losePower(nodes, order[:1+random.IntN(2)], random)
		case 2:
			_ = c.DrainNode(ctx, nodes[order[0]].Name)
			time.Sleep(2 * time.Second)
			s.losePower(nodes, order[random.IntN(3):][:random.IntN(3)], random)
			s.await("the drain is called off", func() bool { return c.CancelDrain(ctx, nodes[order[0]].Name) == nil })
		case 3:
			s.partition(func(from, to string) bool { return from == gateways[order[0]] || to == gateways[order[0]] })
			time.Sleep(4 * time.Second)
			s.heal()
		case 6:
			allWell()
			wiped := nodes[order[0]]
			_ = wiped.stop()
			wiped.FS, wiped.Join = disktest.New(), gateways
			nodes[order[0]] = s.start(wiped.Config)
			s.awaitSettled(nodes)
			allWell()
		default:
			parity := leastParity + random.Uint32N(2)
			_, _ = c.UpdateNamespace(ctx, spaces[random.IntN(len(spaces))], client.Settings{Copies: 1 + parity, Stripe: client.Stripe{Data: 2, Parity: parity}})
		}
	}
	over.Store(true)
	running.Wait()

	done := map[string]int{}
	for _, j := range jobs {
		for _, v := range slices.Concat(j.views, j.past, []*medleyView{j.head}) {
			s.await("it reads", func() bool { return j.check(v) || v.expires || t.Failed() })
		}
		for what, count := range j.done {
			done[what] += count
		}
	}
	t.Log("calls:", done)
	var audit client.Audit
	defer func() { t.Logf("the last audit: %+v, %v", audit, err) }()
	for _, name := range spaces {
		s.await("an audit is clean", func() bool { audit, err = c.Audit(ctx, name); return audit.Clean })
	}
	allWell()
}
