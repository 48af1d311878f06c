package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	nonceBytes = 16
	// maxRaces is how often a change is made again because another to the same key came first.
	maxRaces = 64
	// The generation of a secret that RotateKey has made is at least this, which no epoch is.
	rotatedGenerations = 1 << 63
)

// CreateKey makes a key. Its access key is a hash of the nonce, so that a retry finds it, and yet no admin can have
// the secret of another's key told again.
func (g *Guard) CreateKey(ctx context.Context, r *varvepb.CreateKeyRequest) (*varvepb.Key, error) {
	nonce, err := settleNonce(r.Nonce)
	if err != nil {
		return nil, err
	}
	made := cluster.Granted(&clusterpb.Key{AccessKey: accessKeyOf(nonce), Name: r.Name, Admin: r.Admin}, r.Grants...)
	made.ExpiresUnix, err = g.endOfLife(ctx, r.LifeSeconds)
	if err != nil {
		return nil, err
	}
	if err := g.freeName(ctx, r.Name); err != nil {
		return nil, err
	}
	return g.create(ctx, made)
}

func settleNonce(given []byte) ([]byte, error) {
	if len(given) == 0 {
		return []byte(rand.Text()), nil
	}
	if len(given) != nonceBytes {
		return nil, errs.New(errs.Invalid, "a key's nonce has %d bytes", nonceBytes)
	}
	return given, nil
}

func accessKeyOf(nonce []byte) string {
	sum := sha256.Sum256(nonce)
	return "VK" + base32.StdEncoding.EncodeToString(sum[:])[:18]
}

// create tells the secret to a repeat too, unless that has been changed since.
func (g *Guard) create(ctx context.Context, made *clusterpb.Key) (*varvepb.Key, error) {
	key, err := g.change(ctx, nil, func(m *cluster.Map) (*clusterpb.Key, error) {
		earlier := m.Key(made.AccessKey)
		if earlier == nil {
			made.Secret = g.firstSecret(m)
			return made, bind.CheckMeant(ctx, m, cluster.GrantsOf(made)...)
		}
		if earlier.Name != made.Name || earlier.Revoked || earlier.Secret.GetGeneration() >= rotatedGenerations {
			return nil, errs.New(errs.Conflict, "the nonce has made another key, or one that has since been revoked or given a new secret")
		}
		made.Secret = earlier.Secret
		return earlier, nil
	})
	if err != nil {
		return key, err
	}
	return key, g.tellSecret(key, made.Secret)
}

// freeName revokes the key that has a name if it has expired, so that another can take the name.
func (g *Guard) freeName(ctx context.Context, name string) error {
	holder := g.maps.Map().KeyNamed(name)
	if !cluster.Expired(holder, g.now().Unix()) {
		return nil
	}
	_, err := g.RevokeKey(ctx, &varvepb.RevokeKeyRequest{AccessKey: holder.AccessKey})
	if errs.Is(err, errs.NotFound) {
		return nil // It has been forgotten meanwhile.
	}
	return err
}

// UpdateKey changes a key's rights in the namespaces that the request names.
func (g *Guard) UpdateKey(ctx context.Context, r *varvepb.UpdateKeyRequest) (*varvepb.Key, error) {
	return g.change(ctx, new(r.GetSeenEpoch()), func(m *cluster.Map) (*clusterpb.Key, error) {
		key, err := find(m.KeyNamed(r.Name), r.Name)
		if err != nil {
			return nil, err
		}
		if key.Share != nil {
			return nil, errs.New(errs.Invalid, "%s is a share, whose link is for one snapshot; revoke it, and make another", key.Name)
		}
		key = cluster.Granted(key, r.Grants...)
		return key, cmp.Or(checkTaken(key, r.Grants), bind.CheckMeant(ctx, m, r.Grants...))
	})
}

// checkTaken refuses to say that a right has been taken away or lowered while a wider grant still gives it.
func checkTaken(key *clusterpb.Key, asked []*varvepb.Grant) error {
	for _, grant := range asked {
		for _, wider := range cluster.GrantsOf(key) {
			need := Need{Right: grant.Right + 1, Namespace: grant.Namespace, Ref: grant.Snapshot, Path: grant.Folder}
			if need.metBy(wider) {
				return errs.New(errs.Invalid, "key %s would keep the right to %s %s, since it has that in all of %s; nothing was changed",
					key.Name, verb(wider.Right), cluster.ScopeOf(grant), cluster.ScopeOf(wider))
			}
		}
	}
	return nil
}

// RevokeKey ends a key for good. Its name may be given to another. A name that only revoked keys have had is no error, so that a
// revocation which is pending can be repeated by it.
func (g *Guard) RevokeKey(ctx context.Context, r *varvepb.RevokeKeyRequest) (*varvepb.Key, error) {
	return g.change(ctx, nil, func(m *cluster.Map) (*clusterpb.Key, error) {
		if r.AccessKey == "" && m.KeyNamed(r.Name) == nil {
			if i := slices.IndexFunc(m.Keys(), func(key *clusterpb.Key) bool { return key.Name == r.Name }); i >= 0 {
				return find(m.Keys()[i], r.Name)
			}
		}
		key, err := find(keyIn(m, cmp.Or(r.AccessKey, m.KeyNamed(r.Name).GetAccessKey())), cmp.Or(r.Name, r.AccessKey))
		if err != nil {
			return nil, err
		}
		if r.AccessKey == "" {
			// It may be a late copy of a request that has revoked the name's last owner.
			return nil, errs.New(errs.Conflict, "the name %q may have had another owner, so nothing was applied; ask again with the access_key %s", r.Name, g.describe(key).AccessKey)
		}
		return cluster.Revoked(key), nil
	})
}

// SignOut ends the console's sessions of a key that count as begun up to a second, or just after its last signing out. Any gateway
// takes a session, so the root must keep that, and it is pending until all have heard.
func (g *Guard) SignOut(ctx context.Context, accessKey string, untilUnix int64) error {
	if _, err := g.refresh(ctx); err != nil {
		return err
	}
	untilUnix = max(untilUnix, g.SignedOut(accessKey)+1)
	key, err := g.change(ctx, nil, func(m *cluster.Map) (*clusterpb.Key, error) {
		key, err := find(keyIn(m, accessKey).CloneVT(), accessKey)
		if err == nil && !key.Revoked {
			key.SignedOutUnix = max(key.SignedOutUnix, untilUnix)
		}
		return key, err
	})
	if err != nil || g.gateways.Tell == nil {
		return err
	}
	unheard, err := g.gateways.Tell(ctx)
	return cmp.Or(errs.Pending(unheard, "the sessions of key %q are ended", key.Name), err)
}

// SignedOut returns the last second that SignOut was given for a key, as far as this node has heard.
func (g *Guard) SignedOut(accessKey string) int64 {
	return keyIn(g.maps.Map(), accessKey).GetSignedOutUnix()
}

// CatchUp brings what this node knows of keys up to the root's, if that answers soon.
func (g *Guard) CatchUp(ctx context.Context) { g.news.catchUp(ctx) }

// find hides the key of anonymous callers, and publications, which have methods of their own.
func find(key *clusterpb.Key, name string) (*clusterpb.Key, error) {
	if key.GetAccessKey() == cluster.Anonymous || cluster.IsPublication(key) {
		if err := names.CheckKey(name); err != nil {
			return nil, err
		}
		return nil, errs.New(errs.NotFound, "there is no key %.80q", name)
	}
	return key, nil
}

// SetPublic opens a namespace to anonymous readers, or closes it again.
func (g *Guard) SetPublic(ctx context.Context, r *varvepb.SetPublicRequest) (*varvepb.SetPublicResponse, error) {
	grant := &varvepb.Grant{Namespace: r.Namespace}
	if r.Public {
		grant.Right = Read
	}
	_, err := g.change(ctx, new(r.GetSeenEpoch()), func(m *cluster.Map) (*clusterpb.Key, error) {
		if m.Namespace(r.Namespace) == nil {
			return nil, cmp.Or(names.CheckNamespace(r.Namespace), error(errs.New(errs.NotFound, "there is no namespace %.80q", r.Namespace)))
		}
		bind.NoteFound(ctx, m.Namespace(r.Namespace))
		return cluster.Granted(m.Key(cluster.Anonymous), grant), bind.CheckMeant(ctx, m, grant)
	})
	return &varvepb.SetPublicResponse{}, err
}

// isHeld tells the keys that somebody holds from the other records.
func isHeld(key *clusterpb.Key) bool {
	return !key.Revoked && key.AccessKey != cluster.Anonymous && !cluster.IsPublication(key)
}

// ListKeys reads the root's keys.
func (g *Guard) ListKeys(ctx context.Context, _ *varvepb.ListKeysRequest) (*varvepb.ListKeysResponse, error) {
	return g.listKeys(ctx, func(*clusterpb.Key) bool { return true })
}

func (g *Guard) listKeys(ctx context.Context, wanted func(*clusterpb.Key) bool) (*varvepb.ListKeysResponse, error) {
	m, err := g.refresh(ctx)
	if err != nil {
		return nil, err
	}
	list := &varvepb.ListKeysResponse{}
	for _, key := range m.Keys() {
		if isHeld(key) && wanted(key) {
			list.Keys = append(list.Keys, g.describe(key))
		}
	}
	slices.SortFunc(list.Keys, func(a, b *varvepb.Key) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}

// change makes the root's record of a key what `want` says, given the newest map. A conflict may be with this very
// change, applied twice, so only a look at the map tells what it means.
func (g *Guard) change(ctx context.Context, seenEpoch *uint64, want func(*cluster.Map) (*clusterpb.Key, error)) (*varvepb.Key, error) {
	if g.Open() {
		return nil, errNoToken()
	}
	var refused *clusterpb.Key
	var refusal error
	for range maxRaces {
		m, err := g.refresh(ctx)
		if err != nil {
			return nil, route.Doubt(refused != nil).Explain(err)
		}
		key, err := want(m)
		switch {
		case err != nil:
			return nil, err
		case proto.Equal(key, m.Key(key.AccessKey)):
			return g.describe(key), nil
		case proto.Equal(key, refused):
			return nil, refusal
		case cluster.NeedsLevelThree(key) && m.ClusterLevel() < level.Three:
			return nil, errNeedsUpgrade()
		}
		if err := m.CheckUnchanged(max(key.Epoch, m.DeletedAt(key), m.KeysForgottenEpoch()), seenEpoch); err != nil {
			return nil, err
		}
		command := &clusterpb.Command{Op: &clusterpb.Command_PutKey{PutKey: key}, SeenEpoch: m.Epoch()}
		if m.ClusterLevel() >= level.Three {
			command.NowUnix = g.now().Unix()
		}
		result, err := g.root.Root(ctx, command)
		if err == nil && g.maps.Map().Epoch() < result.GetEpoch() {
			return nil, errs.New(errs.Unknown, "the key is changed, but this gateway has lost the root before it could tell the others; it is safe to ask again")
		}
		if !errs.Is(err, errs.Conflict) {
			return g.describe(key), err
		}
		if !errs.From(err, "").StaleRequest {
			refused, refusal = key, err
		}
	}
	return nil, errs.New(errs.Unknown, "the key is being changed by too many at once; it is safe to ask again")
}

// CheckLevelThree is for work that would be in vain below that.
func (g *Guard) CheckLevelThree(ctx context.Context) error {
	if g.Open() {
		return errNoToken()
	}
	m, err := g.refresh(ctx)
	if err == nil && m.ClusterLevel() < level.Three {
		return errNeedsUpgrade()
	}
	return err
}

func errNeedsUpgrade() error {
	return errs.New(errs.Invalid, "this needs level 3, since a gateway of the release before would not obey it; run `varve upgrade finish` first")
}

// refresh takes the map before it checks the caller's right, so that the map has no successor of the namespace in which that held.
func (g *Guard) refresh(ctx context.Context) (*cluster.Map, error) {
	if _, err := g.root.Refresh(ctx); err != nil {
		return nil, err
	}
	m := g.maps.Map()
	return m, route.Permitted(ctx)
}

func (g *Guard) describe(key *clusterpb.Key) *varvepb.Key {
	accessKey := key.AccessKey
	if accessKey == trust.FirstAccessKey {
		accessKey = trust.FirstKeyOf(g.maps.Map().ClusterID())
	}
	described := &varvepb.Key{Name: key.Name, AccessKey: accessKey, Admin: key.Admin, Grants: cluster.GrantsOf(key), ExpiresUnix: key.ExpiresUnix}
	if key.PreviousUntilUnix != 0 && key.PreviousUntilUnix > g.now().Unix() {
		described.PreviousSecretUntilUnix = key.PreviousUntilUnix
	}
	if key.Share.GetMaker() != "" {
		described.Note, described.SharedBy = key.Share.Note, g.maps.Map().Key(key.Share.Maker).GetName()
	}
	return described
}
