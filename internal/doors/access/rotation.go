package access

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	tokensTimeout = 3 * time.Second
	tokensAtOnce  = 64
)

// FollowTokens has the guard go by a ring that may change, and ask other nodes for theirs through an identity's Dial. It must come
// before the first request.
func (g *Guard) FollowTokens(ring *trust.Ring, dial trust.Dial) { g.ring, g.dial = ring, dial }

// RotateKey gives a key a new secret, and ends any that was older than its present one. The generation is a hash of the nonce, so
// that a retry finds its own work, and yet no admin can have a secret told again.
func (g *Guard) RotateKey(ctx context.Context, r *varvepb.RotateKeyRequest) (*varvepb.Key, error) {
	nonce, err := settleNonce(r.Nonce)
	if err != nil {
		return nil, err
	}
	until, err := g.endOfLife(ctx, r.OverlapSeconds)
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(nonce)
	next := &clusterpb.Secret{Generation: binary.BigEndian.Uint64(sum[:]) | rotatedGenerations}
	key, err := g.change(ctx, new(r.GetSeenEpoch()), func(m *cluster.Map) (*clusterpb.Key, error) {
		key, err := find(m.KeyNamed(r.Name).CloneVT(), r.Name)
		switch {
		case err != nil:
			return nil, err
		case key.Secret.GetGeneration() == next.Generation:
			next = key.Secret
			return key, nil
		}
		key.PreviousSecret, key.PreviousUntilUnix = nil, until
		if until != 0 {
			key.PreviousSecret = key.Secret
		}
		next.TokenId = g.firstSecret(m).GetTokenId()
		key.Secret = next.CloneVT()
		return key, nil
	})
	if err != nil {
		return nil, err
	}
	return key, g.tellSecret(key, next)
}

// tellSecret fills in all that a key's holder is given once.
func (g *Guard) tellSecret(key *varvepb.Key, secret *clusterpb.Secret) error {
	key.SecretKey = g.SecretOf(Proof{key.AccessKey, g.idOf(secret)})
	if key.SharedBy != "" {
		key.Url = g.PublicURL() + SharePrefix + linkToken(key.AccessKey, key.SecretKey) + "/"
	}
	if len(g.ring.All()) == 1 {
		return nil
	}
	authorities, err := g.ring.ClusterPEM(g.maps.Map().ClusterID())
	key.Authorities = string(authorities)
	return err
}

// RotateToken has new secrets follow from the next token once every node holds that, and so can check them.
func (g *Guard) RotateToken(ctx context.Context, r *varvepb.RotateTokenRequest) (*varvepb.TokenRotation, error) {
	err := g.CheckLevelThree(ctx)
	if err != nil || r.TokenId == "" {
		return &varvepb.TokenRotation{}, err
	}
	rotation := g.surveyTokens(ctx, g.maps.Map().Members(), r.TokenId)
	if len(rotation.NodesWithoutNext) == 0 && len(g.ring.All()) > 1 && g.ring.Oldest().ID() != r.TokenId {
		_, err = g.change(ctx, nil, func(m *cluster.Map) (*clusterpb.Key, error) {
			anonymous := m.Key(cluster.Anonymous).CloneVT()
			anonymous.Secret = &clusterpb.Secret{TokenId: r.TokenId}
			return anonymous, nil
		})
	}
	for _, key := range g.maps.Map().Keys() {
		if isHeld(key) && !cluster.Expired(key, g.now().Unix()) && g.idOf(key.Secret).authority.ID() != r.TokenId {
			rotation.KeysOnOld = append(rotation.KeysOnOld, key.Name)
		}
	}
	slices.Sort(rotation.KeysOnOld)
	return rotation, err
}

func (g *Guard) surveyTokens(ctx context.Context, nodes []*clusterpb.Node, nextID string) *varvepb.TokenRotation {
	held, turns := make([][]string, len(nodes)), make(chan struct{}, tokensAtOnce)
	var asking sync.WaitGroup
	for i, node := range nodes {
		turns <- struct{}{}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, tokensTimeout)
			defer cancel()
			held[i], _ = trust.TokensAt(ctx, g.dial, node.Address) // One that does not answer holds none.
			<-turns
		})
	}
	asking.Wait()
	rotation := &varvepb.TokenRotation{}
	for i, node := range nodes {
		if !slices.Contains(held[i], nextID) {
			rotation.NodesWithoutNext = append(rotation.NodesWithoutNext, node.Name)
		}
		if !slices.Equal(held[i], []string{nextID}) {
			rotation.NodesWithOld = append(rotation.NodesWithOld, node.Name)
		}
	}
	slices.Sort(rotation.NodesWithoutNext)
	slices.Sort(rotation.NodesWithOld)
	return rotation
}

func errNoToken() error {
	return errs.New(errs.Invalid, "this cluster runs without a token, so it has no keys and is open to all; start its nodes with --token-file")
}
