package client

import (
	"context"
	"crypto/rand"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Right is what a key may do in one namespace. Each includes those before it.
type Right string

const (
	// NoRight takes a right away, in UpdateKey.
	NoRight Right = "none"
	// ReadRight is for files, listings and history.
	ReadRight Right = "read"
	// WriteRight is for commits, transactions and new snapshots.
	WriteRight Right = "write"
	// AdminRight is for creating, configuring and deleting the namespace, and for deleting its snapshots.
	AdminRight Right = "admin"
)

// Key is an access key.
type Key struct {
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	// SecretKey is told only by the call that makes it.
	SecretKey string `json:"secret_key,omitempty"`
	KeyOptions
	// Expires is zero for a key that works until it is revoked.
	Expires time.Time `json:"expires,omitzero"`
	// URL is a share's link, which is told with its secret. Note is its maker's, and SharedBy the name of that one's key.
	URL      string `json:"url,omitempty"`
	Note     string `json:"note,omitempty"`
	SharedBy string `json:"shared_by,omitempty"`
	// PreviousSecretUntil is set while the secret before this one still works.
	PreviousSecretUntil time.Time `json:"previous_secret_until,omitzero"`
	// Authorities is told with the secret while the cluster's token is being changed. It is what the holder's CAFile must have.
	Authorities string `json:"authorities,omitempty"`
	// UnheardBy names the gateways that have not heard of a new secret, and go on taking the previous one.
	UnheardBy []string `json:"unheard_by,omitempty"`
}

// KeyOptions say what a key may do.
type KeyOptions struct {
	// Admin may do anything: in every namespace, to nodes, and to keys.
	// It is off so that one lab cannot harm another's data (journal 49); nothing was measured. Turn it on for operators'
	// keys alone.
	Admin bool `json:"admin"`
	// Rights are by scope: "tiles", "lab7-*", "tiles/raw/", "tiles@paper" or "tiles@paper/raw/". One may be given before its
	// namespace exists, and ends when that is deleted, unless it is for a pattern.
	Rights map[string]Right `json:"rights"`
	// Life is for how long a new key works. 0 means until it is revoked.
	Life time.Duration `json:"-"`
}

// CreateKey makes a key, which works on every gateway from then on. Like all that follow, it needs an admin's.
func (c *Client) CreateKey(ctx context.Context, name string, options KeyOptions) (Key, error) {
	grants, err := encodeRights(options.Rights)
	if err != nil {
		return Key{}, err
	}
	if err := names.CheckKey(name); err != nil {
		return Key{}, err
	}
	in := &varvepb.CreateKeyRequest{Name: name, Admin: options.Admin, Grants: grants, Nonce: newKeyNonce()}
	in.LifeSeconds, err = encodeLife(options.Life)
	if err != nil {
		return Key{}, err
	}
	return c.changeKey(ctx, "CreateKey", in, "if the key is listed, revoke it; then create it again")
}

func newKeyNonce() []byte {
	nonce := make([]byte, 16)
	_, _ = rand.Read(nonce) // It never fails.
	return nonce
}

// encodeLife rounds up, since 0 would mean for ever.
func encodeLife(life time.Duration) (seconds uint64, _ error) {
	if life < 0 {
		return 0, invalid("%v is not a time to come", life)
	}
	return uint64(math.Ceil(life.Seconds())), nil
}

// UpdateKey changes a key's rights in the scopes that are given, and leaves the others.
// Unless it only adds to them, it is pending until every gateway has heard: see UnheardBy.
func (c *Client) UpdateKey(ctx context.Context, name string, rights map[string]Right) (Key, error) {
	grants, err := encodeRights(rights)
	if err != nil {
		return Key{}, err
	}
	return c.changeKey(ctx, "UpdateKey", &varvepb.UpdateKeyRequest{Name: name, Grants: grants, SeenEpoch: new(uint64)}, "it is safe to set the same rights again")
}

// RevokeKey ends a key for good, and succeeds once every gateway refuses it. Until then it is pending: see UnheardBy.
// It is no error that the name's last key has been revoked already.
func (c *Client) RevokeKey(ctx context.Context, name string) error {
	_, err := c.RevokeKeyEverywhere(ctx, name)
	return err
}

// RevokeKeyEverywhere is RevokeKey, and also returns the UnheardBy of its error.
func (c *Client) RevokeKeyEverywhere(ctx context.Context, name string) (unheardBy []string, err error) {
	keys, err := c.ListKeys(ctx)
	if err != nil {
		return nil, err
	}
	// By its access key, so that a late retry cannot revoke a successor of the same name. A name alone revokes nothing.
	in := &varvepb.RevokeKeyRequest{Name: name}
	if i := slices.IndexFunc(keys, func(key Key) bool { return key.Name == name }); i >= 0 {
		in.AccessKey = keys[i].AccessKey
	}
	err = c.change(ctx, "RevokeKey", in, &varvepb.Key{}, "it is safe to repeat, unless the name has a new owner")
	return UnheardBy(err), err
}

func (c *Client) changeKey(ctx context.Context, method string, in request, advice string) (Key, error) {
	var out varvepb.Key
	if err := c.change(ctx, method, in, &out, advice); err != nil {
		return Key{}, err
	}
	return decodeKey(&out), nil
}

// ListKeys returns the keys that are not revoked, without their secrets.
func (c *Client) ListKeys(ctx context.Context) ([]Key, error) {
	return c.listKeys(ctx, "ListKeys", &varvepb.ListKeysRequest{})
}

func (c *Client) listKeys(ctx context.Context, method string, in request) ([]Key, error) {
	var out varvepb.ListKeysResponse
	if err := c.query(ctx, c.anywhere(), method, in, &out); err != nil {
		return nil, err
	}
	keys := make([]Key, len(out.Keys))
	for i, key := range out.Keys {
		keys[i] = decodeKey(key)
	}
	return keys, nil
}

// SetPublic opens a namespace to anonymous readers, or closes it again. It needs the admin right there.
// To close it is pending until every gateway has heard: see UnheardBy.
func (c *Client) SetPublic(ctx context.Context, namespace string, public bool) error {
	if err := names.CheckNamespace(namespace); err != nil {
		return err
	}
	in := &varvepb.SetPublicRequest{Namespace: namespace, Public: public, SeenEpoch: new(uint64)}
	return c.change(ctx, "SetPublic", in, &varvepb.SetPublicResponse{}, "it is safe to ask again")
}

func encodeRights(rights map[string]Right) (grants []*varvepb.Grant, err error) {
	for _, text := range slices.Sorted(maps.Keys(rights)) {
		scope, err := names.ParseScope(text)
		if err != nil {
			return nil, err
		}
		right, known := varvepb.Right_value[strings.ToUpper(string(rights[text]))]
		if !known {
			return nil, invalid("%.20q is none of the rights read, write, admin and none", rights[text])
		}
		grants = append(grants, &varvepb.Grant{Namespace: scope.Namespace, Snapshot: scope.Snapshot, Folder: scope.Folder, Right: varvepb.Right(right)})
	}
	return grants, nil
}

func decodeKey(in *varvepb.Key) Key {
	key := Key{Name: in.Name, AccessKey: in.AccessKey, SecretKey: in.SecretKey, KeyOptions: KeyOptions{Admin: in.Admin, Rights: map[string]Right{}}}
	for _, grant := range in.Grants {
		scope := names.Scope{Namespace: grant.Namespace, Snapshot: grant.Snapshot, Folder: grant.Folder}
		key.Rights[scope.String()] = Right(strings.ToLower(grant.Right.String()))
	}
	key.Expires, key.PreviousSecretUntil = decodeTime(in.ExpiresUnix*1000), decodeTime(in.PreviousSecretUntilUnix*1000)
	key.URL, key.Note, key.SharedBy, key.Authorities, key.UnheardBy = in.Url, in.Note, in.SharedBy, in.Authorities, in.UnheardBy
	return key
}
