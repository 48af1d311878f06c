package access

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// PublicationPrefix begins the path of a publication's page. Papers print it, so it never changes.
	PublicationPrefix = "/_pub/"

	maxTitleBytes, maxCreatorBytes, maxCreators = 300, 120, 100
)

var (
	licenseShape = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.+-]{0,63}$`)
	doiShape     = regexp.MustCompile(`^10\.[0-9][0-9.]{3,15}/[A-Za-z0-9._;:()/<>+-]{1,180}$`)
)

// BeAt says at which address people outside reach the cluster. It must come before the first request.
func (g *Guard) BeAt(publicURL string) { g.url = strings.TrimRight(publicURL, "/") }

// PublicURL is the address of the cluster's first gateway unless the operator has given one, so that all gateways give the same.
func (g *Guard) PublicURL() string {
	members := g.maps.Map().Members()
	i := slices.IndexFunc(members, (*clusterpb.Node).GetGateway)
	if g.url != "" || i < 0 {
		return g.url
	}
	host, _, _ := net.SplitHostPort(members[i].Address)
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() {
		return "http://" + members[i].Address // A browser there then needs no certificate.
	}
	return "https://" + members[i].Address
}

// checkLine keeps out what would break a line of a citation or a table.
func checkLine(what, text string, mostBytes int) error {
	if len(text) > mostBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return errs.New(errs.Invalid, "%s is one line of at most %d bytes", what, mostBytes)
	}
	return nil
}

// CheckCredits also takes what is often written before a DOI away.
func CheckCredits(credits *varvepb.Credits) error {
	if credits == nil {
		return nil
	}
	credits.Doi = strings.TrimPrefix(strings.TrimPrefix(credits.Doi, "https://doi.org/"), "doi:")
	switch {
	case credits.License != "" && !licenseShape.MatchString(credits.License):
		return errs.New(errs.Invalid, "%.80q is not a licence's SPDX identifier, such as CC-BY-4.0", credits.License)
	case credits.Doi != "" && !doiShape.MatchString(credits.Doi):
		return errs.New(errs.Invalid, "%.80q is not a DOI, such as 10.5281/zenodo.123", credits.Doi)
	case len(credits.Creators) > maxCreators:
		return errs.New(errs.Invalid, "a publication has at most %d creators", maxCreators)
	}
	for _, creator := range credits.Creators {
		if strings.TrimSpace(creator) == "" {
			return errs.New(errs.Invalid, "a creator's name is empty")
		}
		if err := checkLine("a creator's name", creator, maxCreatorBytes); err != nil {
			return err
		}
	}
	return checkLine("a title", credits.Title, maxTitleBytes)
}

// Publication returns that of a snapshot as this node knows it, or nil.
func (g *Guard) Publication(namespace, snapshot string) *varvepb.Publication {
	return g.describePublication(g.maps.Map().Publication(namespace, snapshot))
}

func (g *Guard) describePublication(key *clusterpb.Key) *varvepb.Publication {
	if len(key.LimitedGrants) == 0 || key.Publication == nil {
		return nil
	}
	p := key.Publication.CloneVT()
	p.Namespace, p.Snapshot = key.LimitedGrants[0].Namespace, key.LimitedGrants[0].Snapshot
	p.Url = g.PublicURL() + PublicationPrefix + p.Namespace + "/" + p.Snapshot + "/"
	return p
}

// Publish opens a snapshot to everyone. `facts` has what follows from its files.
func (g *Guard) Publish(ctx context.Context, r *varvepb.PublishSnapshotRequest, facts *varvepb.Publication) (*varvepb.Publication, error) {
	grant := &varvepb.Grant{Namespace: r.Namespace, Snapshot: r.Snapshot, Right: Read}
	var record *clusterpb.Key
	_, err := g.change(ctx, new(r.GetSeenEpoch()), func(m *cluster.Map) (*clusterpb.Key, error) {
		if m.Namespace(r.Namespace) == nil {
			return nil, errs.New(errs.NotFound, "there is no namespace %.80q", r.Namespace)
		}
		record = cluster.Granted(m.Publication(r.Namespace, r.Snapshot), grant)
		if record.Publication == nil {
			record.Publication = facts.CloneVT()
			record.Publication.Namespace, record.Publication.Snapshot, record.Publication.Url = "", "", ""
			record.Publication.Credits, record.Publication.PublishedUnixMs = nil, g.now().UnixMilli()
		}
		record.Publication.Credits = amended(record.Publication.Credits, r.Credits)
		return record, bind.CheckMeant(ctx, m, grant)
	})
	if err != nil {
		return nil, err
	}
	return g.describePublication(record), nil
}

func amended(old, given *varvepb.Credits) *varvepb.Credits {
	credits := &varvepb.Credits{
		Title: cmp.Or(given.GetTitle(), old.GetTitle()), License: cmp.Or(given.GetLicense(), old.GetLicense()), Doi: cmp.Or(given.GetDoi(), old.GetDoi()),
		Creators: old.GetCreators(),
	}
	if len(given.GetCreators()) > 0 {
		credits.Creators = given.Creators
	}
	return credits
}

// Unpublish closes a snapshot again. It is no error that it has been closed already, unless that has been forgotten.
func (g *Guard) Unpublish(ctx context.Context, r *varvepb.UnpublishSnapshotRequest) error {
	if err := names.CheckNamespace(r.Namespace); err != nil {
		return err
	}
	_, err := g.change(ctx, new(r.GetSeenEpoch()), func(m *cluster.Map) (*clusterpb.Key, error) {
		record := m.Publication(r.Namespace, r.Snapshot)
		if record.Epoch == 0 {
			return nil, errs.New(errs.NotFound, "%s has not published a snapshot %.80q", r.Namespace, r.Snapshot)
		}
		withdrawn := &clusterpb.Key{AccessKey: record.AccessKey, Name: record.Name, Epoch: record.Epoch}
		return withdrawn, bind.CheckMeant(ctx, m, &varvepb.Grant{Namespace: r.Namespace})
	})
	return err
}

// ListPublications asks the root first, unless it is for one publication that this node knows of. Those are the pages that the world reads.
func (c Caller) ListPublications(ctx context.Context, r *varvepb.ListPublicationsRequest) (*varvepb.ListPublicationsResponse, error) {
	g, list := c.guard, &varvepb.ListPublicationsResponse{}
	if err := g.checkWord(ctx, c.accessKey); err != nil || g.Open() {
		return list, err
	}
	known := r.Snapshot != "" && g.Publication(r.Namespace, r.Snapshot) != nil
	// A snapshot can be cited while the root is down, so for one snapshot this node's word will do.
	if !known && !g.news.catchUp(ctx) && r.Snapshot == "" {
		return nil, errs.New(errs.Unavailable, "this node cannot reach the root group, which knows what is public")
	}
	m := g.maps.Map()
	asked := func(namespace string) bool {
		return namespace == r.Namespace || r.Namespace == "" && c.Has(Admin, namespace)
	}
	for _, record := range m.Publications(r.Namespace) {
		if p := g.describePublication(record); p != nil && asked(p.Namespace) && (r.Snapshot == "" || r.Snapshot == p.Snapshot) {
			list.Publications = append(list.Publications, p)
		}
	}
	for _, grant := range m.Key(cluster.Anonymous).GetGrants() {
		if asked(grant.Namespace) {
			list.PublicNamespaces = append(list.PublicNamespaces, grant.Namespace)
		}
	}
	return list, nil
}
