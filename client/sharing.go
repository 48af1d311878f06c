package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// ShareOptions describe a share.
type ShareOptions struct {
	// Life is for how long it works. It must be above 0.
	Life time.Duration
	// Note says for whom it is. Only the namespace's admins see it.
	Note string
}

// Share makes an access key that reads one snapshot, or one folder of it, and a link that does the same in a browser. Like the next
// two, it needs the admin right in the namespace. A share ends when the key that made it loses that right.
func (c *Client) Share(ctx context.Context, snapshot Address, options ShareOptions) (Key, error) {
	scope, err := names.ParseScope(snapshot.String())
	if err != nil {
		return Key{}, err
	}
	in := &varvepb.CreateShareRequest{Namespace: scope.Namespace, Snapshot: scope.Snapshot, Folder: scope.Folder, Note: options.Note, Nonce: newKeyNonce()}
	in.LifeSeconds, err = encodeLife(options.Life)
	if err != nil {
		return Key{}, err
	}
	return c.changeKey(ctx, "CreateShare", in, "if the share is listed, revoke it; then make it again")
}

// ListShares returns those of a namespace that still work, without their secrets and links.
func (c *Client) ListShares(ctx context.Context, namespace string) ([]Key, error) {
	if err := names.CheckNamespace(namespace); err != nil {
		return nil, err
	}
	return c.listKeys(ctx, "ListShares", &varvepb.ListSharesRequest{Namespace: namespace})
}

// RevokeShare ends a share for good. It is pending until every gateway has heard: see UnheardBy.
func (c *Client) RevokeShare(ctx context.Context, namespace, name string) error {
	if err := names.CheckNamespace(namespace); err != nil {
		return err
	}
	return c.change(ctx, "RevokeShare", &varvepb.RevokeShareRequest{Namespace: namespace, Name: name}, &varvepb.Key{}, "it is safe to repeat")
}

// Credits are what a publication's page and citation say of it.
type Credits struct {
	Title    string   `json:"title,omitempty"`
	Creators []string `json:"creators,omitempty"`
	// License is an SPDX identifier, such as CC-BY-4.0.
	License string `json:"license,omitempty"`
	DOI     string `json:"doi,omitempty"`
}

// Publication is a snapshot that anyone may read.
type Publication struct {
	// URL is that of its page. Its files lie under URL + "files/".
	URL       string `json:"url"`
	Namespace string `json:"namespace"`
	Snapshot  string `json:"snapshot"`
	Credits
	Version   uint64    `json:"version"`
	Published time.Time `json:"published"`
	Files     uint64    `json:"files"`
	Bytes     uint64    `json:"bytes"`
	// Digest is the SHA-256 of its manifest, in hexadecimal.
	Digest string `json:"digest"`
}

// PublishSnapshot opens one snapshot to everyone, and gives it a page. For one that is published already, it changes the credits
// that are given. It needs the admin right in the namespace, and takes as long as a listing of the snapshot.
func (c *Client) PublishSnapshot(ctx context.Context, namespace, name string, credits Credits) (Publication, error) {
	if err := (names.Scope{Namespace: namespace, Snapshot: name}).Check(); err != nil {
		return Publication{}, err
	}
	in := &varvepb.PublishSnapshotRequest{
		Namespace: namespace, Snapshot: name, SeenEpoch: new(uint64),
		Credits: &varvepb.Credits{Title: credits.Title, Creators: credits.Creators, License: credits.License, Doi: credits.DOI},
	}
	var out varvepb.Publication
	if err := c.change(ctx, "PublishSnapshot", in, &out, "it is safe to ask again"); err != nil {
		return Publication{}, err
	}
	return decodePublication(&out), nil
}

// UnpublishSnapshot closes a snapshot again. It is pending until every gateway has heard: see UnheardBy.
func (c *Client) UnpublishSnapshot(ctx context.Context, namespace, name string) error {
	if err := (names.Scope{Namespace: namespace, Snapshot: name}).Check(); err != nil {
		return err
	}
	in := &varvepb.UnpublishSnapshotRequest{Namespace: namespace, Snapshot: name, SeenEpoch: new(uint64)}
	return c.change(ctx, "UnpublishSnapshot", in, &varvepb.UnpublishSnapshotResponse{}, "it is safe to ask again")
}

// Public is what anyone may read.
type Public struct {
	Publications []Publication `json:"publications"`
	// Namespaces are public as a whole.
	Namespaces []string `json:"namespaces"`
}

// ListPublic returns what is public of a namespace. For "" it is of all in which the caller is an admin.
func (c *Client) ListPublic(ctx context.Context, namespace string) (Public, error) {
	return c.listPublic(ctx, &varvepb.ListPublicationsRequest{Namespace: namespace})
}

// Publication returns that of a snapshot, or nil if it has none.
func (c *Client) Publication(ctx context.Context, namespace, snapshot string) (*Publication, error) {
	public, err := c.listPublic(ctx, &varvepb.ListPublicationsRequest{Namespace: namespace, Snapshot: snapshot})
	if len(public.Publications) == 0 || snapshot == "" {
		return nil, err
	}
	return &public.Publications[0], nil
}

func (c *Client) listPublic(ctx context.Context, in *varvepb.ListPublicationsRequest) (Public, error) {
	var out varvepb.ListPublicationsResponse
	if err := c.query(ctx, c.anywhere(), "ListPublications", in, &out); err != nil {
		return Public{}, err
	}
	public := Public{Publications: []Publication{}, Namespaces: orEmpty(out.PublicNamespaces)}
	for _, p := range out.Publications {
		public.Publications = append(public.Publications, decodePublication(p))
	}
	return public, nil
}

func decodePublication(p *varvepb.Publication) Publication {
	credits := p.GetCredits()
	return Publication{
		URL: p.Url, Namespace: p.Namespace, Snapshot: p.Snapshot, Version: p.Version, Published: decodeTime(p.PublishedUnixMs), Files: p.Files, Bytes: p.Bytes, Digest: p.Digest,
		Credits: Credits{Title: credits.GetTitle(), Creators: credits.GetCreators(), License: credits.GetLicense(), DOI: credits.GetDoi()},
	}
}

// RotateKey gives an access key a new secret. The present one goes on working for the overlap, and any before it ends.
// Like RotateToken it needs the cluster's admin.
func (c *Client) RotateKey(ctx context.Context, name string, overlap time.Duration) (Key, error) {
	seconds, err := encodeLife(overlap)
	if err != nil {
		return Key{}, err
	}
	in := &varvepb.RotateKeyRequest{Name: name, OverlapSeconds: seconds, Nonce: newKeyNonce(), SeenEpoch: new(uint64)}
	return c.changeKey(ctx, "RotateKey", in, "the secret may have changed; `varve config --access-key` tells the present one")
}

// TokenRotation says how far a change of the cluster's token has come.
type TokenRotation struct {
	// NodesWithoutNext lack the next token, and NodesWithOld take another too. A node that does not answer is in both.
	NodesWithoutNext []string `json:"nodes_without_next"`
	NodesWithOld     []string `json:"nodes_with_old"`
	// KeysOnOld have secrets that end with the old token.
	KeysOnOld []string `json:"keys_on_old"`
}

// RotateToken has new secrets follow from the token with that ID, if every node holds it. For "" it only checks that the cluster
// can change its token.
func (c *Client) RotateToken(ctx context.Context, tokenID string) (TokenRotation, error) {
	var out varvepb.TokenRotation
	err := c.change(ctx, "RotateToken", &varvepb.RotateTokenRequest{TokenId: tokenID}, &out, "it is safe to ask again")
	return TokenRotation{orEmpty(out.NodesWithoutNext), orEmpty(out.NodesWithOld), orEmpty(out.KeysOnOld)}, err
}
