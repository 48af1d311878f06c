package access

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// SharePrefix begins the path of a share's link. No bucket can have that name.
	SharePrefix  = "/_share/"
	maxNoteBytes = 200
)

// CreateShare makes a key for one snapshot, in the name of an admin of its namespace. The share's name is not the maker's to choose,
// since it could then take that of another lab's key.
func (c Caller) CreateShare(ctx context.Context, r *varvepb.CreateShareRequest) (*varvepb.Key, error) {
	if c.guard.Open() {
		return nil, errNoToken()
	}
	nonce, err := settleNonce(r.Nonce)
	if err != nil {
		return nil, err
	}
	if r.LifeSeconds == 0 {
		return nil, errs.New(errs.Invalid, "a share lasts for a time, and none was given")
	}
	if err := checkLine("a share's note", r.Note, maxNoteBytes); err != nil {
		return nil, err
	}
	// Its maker is in the hash, so that one who has another's nonce is not told that one's secret.
	accessKey := accessKeyOf(slices.Concat([]byte(c.accessKey), nonce))
	grant := &varvepb.Grant{Namespace: r.Namespace, Snapshot: r.Snapshot, Folder: r.Folder, Right: Read}
	made := cluster.Granted(&clusterpb.Key{AccessKey: accessKey, Name: "share-" + strings.ToLower(accessKey[2:12])}, grant)
	made.Share = &clusterpb.Share{Namespace: r.Namespace, Maker: c.accessKey, Note: r.Note}
	made.ExpiresUnix, err = c.guard.endOfLife(ctx, r.LifeSeconds)
	if err != nil {
		return nil, err
	}
	if own := c.guard.maps.Map().Key(c.accessKey).GetExpiresUnix(); own != 0 && made.ExpiresUnix > own {
		return nil, errs.New(errs.Invalid, "a share cannot outlast the key that makes it, and %s expires at %s", c.name, time.Unix(own, 0).UTC().Format(time.RFC3339))
	}
	return c.guard.create(ctx, made)
}

// ListShares returns those of a namespace that have not ended.
func (g *Guard) ListShares(ctx context.Context, r *varvepb.ListSharesRequest) (*varvepb.ListKeysResponse, error) {
	if err := names.CheckNamespace(r.Namespace); err != nil {
		return nil, err
	}
	return g.listKeys(ctx, func(key *clusterpb.Key) bool {
		return key.Share != nil && key.Share.Namespace == r.Namespace && !cluster.Expired(key, g.now().Unix())
	})
}

// RevokeShare goes by the name, which no other share ever has. It is no error that the share has been revoked already.
func (g *Guard) RevokeShare(ctx context.Context, r *varvepb.RevokeShareRequest) (*varvepb.Key, error) {
	if err := names.CheckNamespace(r.Namespace); err != nil {
		return nil, err
	}
	return g.change(ctx, nil, func(m *cluster.Map) (*clusterpb.Key, error) {
		for _, key := range m.Keys() {
			if key.Share != nil && key.Share.Namespace == r.Namespace && key.Name == r.Name {
				return cluster.Revoked(key), bind.CheckMeant(ctx, m, &varvepb.Grant{Namespace: r.Namespace})
			}
		}
		return nil, errs.New(errs.NotFound, "%s has no share %.80q", r.Namespace, r.Name)
	})
}

// linkToken is the part of a share's link that opens it. It does not lead back to the secret.
func linkToken(accessKey, secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("link of a share"))
	return fmt.Sprintf("%s.%.16x", accessKey, mac.Sum(nil))
}

// FollowLink returns the proof that a link's token stands for, and what its share opens.
func (g *Guard) FollowLink(ctx context.Context, token string) (Proof, *varvepb.Key, error) {
	accessKey, _, _ := strings.Cut(token, ".")
	proof, proved := g.Prove(ctx, accessKey, func(secret string) bool { return hmac.Equal([]byte(token), []byte(linkToken(accessKey, secret))) })
	if !proved || g.Open() {
		return Proof{}, nil, g.Unproved(accessKey, errs.New(errs.Denied, "this link opens nothing: it has been cut short, or has ended"))
	}
	if _, err := g.Caller(ctx, proof); err != nil {
		return Proof{}, nil, err
	}
	key := g.maps.Map().Key(accessKey)
	if key.GetShare() == nil || len(key.LimitedGrants) == 0 {
		return Proof{}, nil, errRevoked()
	}
	return proof, &varvepb.Key{Grants: key.LimitedGrants, ExpiresUnix: key.ExpiresUnix}, nil
}
