package access

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Every door puts what a request would show or change into a Need, and Decide says yes or no. A Need that names neither a ref nor
// a path asks for the whole namespace with its history. So a method that has not thought about limited keys refuses them.

// Need is what a request asks of one namespace.
type Need struct {
	Right     Right
	Namespace string
	// Ref is the only tree that the request looks at. It is empty for the newest version, and for whatever looks at history.
	Ref string
	// Path is a file, or the beginning of every path that the request can touch.
	Path   string
	Extent Extent
}

// Extent loosens a Need, for a request that shows and changes no file.
type Extent int

const (
	// AllOfPath needs the right to all that begins with the path.
	AllOfPath Extent = iota
	// AnyPath needs it for some folder at the ref.
	AnyPath
	// AnyPart needs it for some folder or some snapshot.
	AnyPart
)

// NoPath is the prefix of the listing by which clients ask what a ref names, since no path begins with it.
const NoPath = "/"

func (n *Need) metBy(grant *varvepb.Grant) bool {
	inSnapshot := grant.Snapshot == "" || grant.Snapshot == n.Ref || n.Extent == AnyPart
	inFolder := strings.HasPrefix(n.Path, grant.Folder) || n.Extent != AllOfPath
	return grant.Right >= n.Right && inSnapshot && inFolder && cluster.ScopeOf(grant).Reaches(n.Namespace)
}

func (n *Need) metByKey(key *clusterpb.Key) bool {
	return cluster.RightOf(key, n.Namespace) >= n.Right || slices.ContainsFunc(key.GetLimitedGrants(), n.metBy)
}

// Allows is the one place that holds a request against a key's rights. It goes by what this node knows now.
func (c Caller) Allows(need Need) bool {
	if c.guard.Open() {
		return true
	}
	key := c.key()
	if key == nil {
		return false
	}
	return need.metByKey(key) || need.Right == Read && c.guard.AllowsAnyone(need)
}

// AllowsAnyone reports whether a need is met without a key.
func (g *Guard) AllowsAnyone(need Need) bool {
	m := g.maps.Map()
	return need.metByKey(m.Key(cluster.Anonymous)) || need.Namespace != "" && slices.ContainsFunc(m.Publications(need.Namespace), need.metByKey)
}

// Decide returns nil if the caller may have what it needs. A refusal is the same whether or not that exists.
// A door asks before it takes a body, and again at the end of a long one.
func (c Caller) Decide(ctx context.Context, need Need) error {
	if c.guard.logs {
		c.Note(ctx, need.Namespace, need.Ref, need.Path)
	}
	if err := c.guard.checkWord(ctx, c.accessKey); err != nil {
		return err
	}
	if c.guard.Open() {
		return nil
	}
	c.guard.news.keepUp(ctx)
	if c.Allows(need) || c.hearsMore(ctx, need.Right) && c.Allows(need) {
		return nil
	}
	return c.refuse(need)
}

func (c Caller) refuse(need Need) error {
	if parts := c.Parts(need.Namespace); len(parts) > 0 {
		return c.refusal("the right to %s %.200q; there it may only %s", verb(need.Right), need.String(), describeGrants(parts))
	}
	return c.refusal("the right to %s %.80q", verb(need.Right), need.Namespace)
}

func (n *Need) String() string {
	return names.Scope{Namespace: n.Namespace, Snapshot: n.Ref, Folder: n.Path}.String()
}

func describeGrants(grants []*varvepb.Grant) string {
	const mostShown = 5
	var described []string
	for _, grant := range grants[:min(len(grants), mostShown)] {
		described = append(described, verb(grant.Right)+" "+cluster.ScopeOf(grant).String())
	}
	if len(grants) > mostShown {
		described = append(described, "…")
	}
	return strings.Join(described, ", ")
}

// hearsMore asks the root before a refusal, since a right may be only moments old, unless it is one that the caller can never have.
func (c Caller) hearsMore(ctx context.Context, right Right) bool {
	return (!c.Anonymous() || right == Read) && c.guard.news.catchUp(ctx)
}

// May is Decide for a whole namespace.
func (c Caller) May(ctx context.Context, right Right, namespace string) error {
	return c.Decide(ctx, Need{Right: right, Namespace: namespace})
}

// rightToRead is Write for a transaction, since what that holds is not published yet.
func rightToRead(ref string) Right {
	if names.IsTransaction(ref) {
		return Write
	}
	return Read
}

// MayRead is May for a read that starts at a ref, and may show anything else of the namespace.
func (c Caller) MayRead(ctx context.Context, namespace, ref string) error {
	return c.May(ctx, rightToRead(ref), namespace)
}

// ToRead is the need of a read that shows only what begins with a prefix, and only at one ref.
func ToRead(namespace, ref, prefix string) Need {
	return Need{Right: rightToRead(ref), Namespace: namespace, Ref: ref, Path: prefix}
}

// MayReadAt decides such a read. A listing of more than the key opens is refused, and not cut down: a sync would take what is left
// out for deleted, and a citation would give a wrong digest.
func (c Caller) MayReadAt(ctx context.Context, namespace, ref, prefix string) error {
	return c.Decide(ctx, ToRead(namespace, ref, prefix))
}

// MayReadFile is MayReadAt for one file. Tools ask for a folder's name as a file before they list it, and give up if that is denied.
// So to a key that opens a folder, there is no file of that name.
func (c Caller) MayReadFile(ctx context.Context, namespace, ref, path string) error {
	if c.SeesOnlyAsFolder(namespace, ref, path) {
		absent := errs.New(errs.NotFound, "this key opens %.200q only as a folder", path)
		absent.Paths = []*varvepb.PathVersion{{Path: path}}
		return absent
	}
	return c.MayReadAt(ctx, namespace, ref, path)
}

// SeesOnlyAsFolder reports whether a path is that of a folder which the caller may read, without its slash.
func (c Caller) SeesOnlyAsFolder(namespace, ref, path string) bool {
	return path != "" && !c.Allows(ToRead(namespace, ref, path)) && c.Allows(ToRead(namespace, ref, path+"/"))
}

// MayWriteSomewhere is for a body that must be read before it is known where it goes.
func (c Caller) MayWriteSomewhere(ctx context.Context) error {
	if c.guard.Open() {
		return nil
	}
	c.guard.news.keepUp(ctx)
	writes := func(grant *varvepb.Grant) bool { return grant.Right >= Write }
	writer := func() bool {
		key := c.key()
		return key.GetAdmin() || slices.ContainsFunc(key.GetGrants(), writes) || slices.ContainsFunc(key.GetLimitedGrants(), writes)
	}
	if writer() || c.hearsMore(ctx, Write) && writer() {
		return nil
	}
	return c.refusal("the right to write")
}

// Has reports whether the caller's own key has a right in a whole namespace, by what this node knows now.
func (c Caller) Has(right Right, namespace string) bool {
	return c.guard.Open() || cluster.RightOf(c.key(), namespace) >= right
}

// HasInPart is Has for any folder of the namespace.
func (c Caller) HasInPart(right Right, namespace string) bool {
	need := Need{Right: right, Namespace: namespace, Extent: AnyPath}
	return c.guard.Open() || need.metByKey(c.key())
}

// Parts returns the grants of the caller's own key for snapshots and folders of a namespace.
func (c Caller) Parts(namespace string) (parts []*varvepb.Grant) {
	if c.guard.Open() {
		return nil
	}
	for _, grant := range c.key().GetLimitedGrants() {
		if grant.Snapshot+grant.Folder != "" && cluster.ScopeOf(grant).Reaches(namespace) {
			parts = append(parts, grant)
		}
	}
	return parts
}

// Sees reports whether the caller may read a whole namespace, be it only because that is public.
func (c Caller) Sees(namespace string) bool { return c.Allows(Need{Right: Read, Namespace: namespace}) }

// Knows reports whether this node has heard of a namespace, and the caller may read some of it.
func (c Caller) Knows(namespace string) bool {
	return c.guard.maps.Map().Namespace(namespace) != nil && c.Allows(Need{Right: Read, Namespace: namespace, Extent: AnyPart})
}

func verb(right Right) string {
	if right == Admin {
		return "administer"
	}
	return strings.ToLower(right.String())
}

// Snapshots returns, in order, those of a namespace that the caller has been given by name, or that are published.
func (c Caller) Snapshots(namespace string) (snapshots []string) {
	grants := c.Parts(namespace)
	for _, record := range c.guard.maps.Map().Publications(namespace) {
		grants = append(grants, record.LimitedGrants...)
	}
	for _, grant := range grants {
		if grant.Snapshot != "" && grant.Namespace == namespace {
			snapshots = append(snapshots, grant.Snapshot)
		}
	}
	slices.Sort(snapshots)
	return slices.Compact(snapshots)
}
