package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A key's grants lie in two lists. Those for all of one namespace are in Grants, where one search finds them. All others are in
// LimitedGrants, so that code which knows nothing of limits sees no right at all there, rather than too great a one.

// ScopeOf returns where a grant holds.
func ScopeOf(grant *varvepb.Grant) names.Scope {
	return names.Scope{Namespace: grant.GetNamespace(), Snapshot: grant.GetSnapshot(), Folder: grant.GetFolder()}
}

// GrantsOf returns all of a key's.
func GrantsOf(key *clusterpb.Key) []*varvepb.Grant {
	return slices.SortedFunc(slices.Values(slices.Concat(key.GetGrants(), key.GetLimitedGrants())), compareScopes)
}

func compareScopes(a, b *varvepb.Grant) int {
	return cmp.Compare(ScopeOf(a).String(), ScopeOf(b).String())
}

// RightOf returns what a key, which may be nil, allows in the whole of a namespace.
func RightOf(key *clusterpb.Key, namespace string) (right varvepb.Right) {
	if key.GetAdmin() {
		return varvepb.Right_ADMIN
	}
	if i, found := findGrant(key.GetGrants(), namespace); found {
		right = key.Grants[i].Right
	}
	for _, grant := range key.GetLimitedGrants() {
		if grant.Snapshot == "" && grant.Folder == "" && ScopeOf(grant).Reaches(namespace) {
			right = max(right, grant.Right)
		}
	}
	return right
}

// Granted returns a copy of a key in which each of the grants has replaced the right in its scope. No right in a whole namespace
// leaves none in any part of it.
func Granted(key *clusterpb.Key, grants ...*varvepb.Grant) *clusterpb.Key {
	key = key.CloneVT()
	for _, grant := range grants {
		scope, list := ScopeOf(grant), &key.LimitedGrants
		if scope.IsPlain() {
			list = &key.Grants
		}
		i, found := slices.BinarySearchFunc(*list, grant, compareScopes)
		if found {
			*list = slices.Delete(*list, i, i+1)
		}
		switch {
		case grant.Right != varvepb.Right_NONE:
			*list = slices.Insert(*list, i, grant)
		case scope.Snapshot == "" && scope.Folder == "":
			key.LimitedGrants = slices.DeleteFunc(key.LimitedGrants, func(part *varvepb.Grant) bool { return part.Namespace == grant.Namespace })
		}
	}
	return key
}

func findGrant(sorted []*varvepb.Grant, namespace string) (int, bool) {
	return slices.BinarySearchFunc(sorted, namespace, func(g *varvepb.Grant, namespace string) int { return cmp.Compare(g.Namespace, namespace) })
}

// hasGrantIn reports whether a key names the namespace. A pattern does not, since it is meant for those to come too.
func hasGrantIn(key *clusterpb.Key, namespace string) bool {
	_, found := findGrant(key.Grants, namespace)
	return found || slices.ContainsFunc(key.LimitedGrants, func(grant *varvepb.Grant) bool { return grant.Namespace == namespace })
}

// CheckGrant reports why no key can have a grant.
func CheckGrant(grant *varvepb.Grant) error {
	scope := ScopeOf(grant)
	switch {
	case grant.GetRight() < varvepb.Right_NONE || grant.GetRight() > varvepb.Right_ADMIN:
		return errs.New(errs.Invalid, "there is no right %d", grant.Right)
	case scope.Snapshot != "" && grant.Right > varvepb.Right_READ:
		return errs.New(errs.Invalid, "%.200s is a snapshot, which can only be read", scope)
	case scope.Folder != "" && grant.Right > varvepb.Right_WRITE:
		return errs.New(errs.Invalid, "%.200s is a folder, and an admin is of a whole namespace", scope)
	}
	return scope.Check()
}

// checkLimits is the part of CheckKey that is about what level 3 has brought.
func checkLimits(key *clusterpb.Key) error {
	switch {
	case key.Admin && key.ExpiresUnix != 0:
		return errs.New(errs.Invalid, "the key of a cluster's admin cannot expire, since it could make one that does not")
	case (key.Revoked || key.AccessKey == Anonymous) && len(key.LimitedGrants) > 0, key.AccessKey == Anonymous && key.ExpiresUnix != 0:
		return errs.New(errs.Invalid, "key %s can have no limits", key.Name)
	}
	for i, grant := range key.LimitedGrants {
		if err := CheckGrant(grant); err != nil {
			return err
		}
		inOrder := i == 0 || compareScopes(key.LimitedGrants[i-1], grant) < 0
		if grant.Right == varvepb.Right_NONE || ScopeOf(grant).IsPlain() || !inOrder {
			return errs.New(errs.Invalid, "key %s cannot have the right %v in %s", key.Name, grant.Right, ScopeOf(grant))
		}
	}
	return nil
}

// NeedsLevelThree reports whether a gateway of level 2 would misread a key, and so let it in after its end, or by an old secret.
func NeedsLevelThree(key *clusterpb.Key) bool {
	plain := &clusterpb.Key{
		AccessKey: key.AccessKey, Name: key.Name, Admin: key.Admin, Grants: key.Grants, Revoked: key.Revoked, Epoch: key.Epoch, SignedOutUnix: key.SignedOutUnix,
	}
	return key.SizeVT() != plain.SizeVT()
}
