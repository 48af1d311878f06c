package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"math/big"
)

// Two clusters may have one token, and so one authority. A client without a key says nothing by which the wrong one could refuse it,
// so it must be the client that refuses. Each node's certificate has one more name, made of its cluster's ID, and the authority's
// certificate for a cluster excludes every other name of that kind. It has the token's key and subject, so the same nodes' certificates
// pass under both. (The token's own allows no intermediate.)
//
// The name is a host name, since some clients refuse a constraint on any other kind. To permit just that one would forbid the
// node's real names. So each bit is a label, and what is excluded is each turn off the cluster's path.
const (
	clusterDomain = "varve.internal"
	clusterBits   = 40
)

// clusterName returns a cluster's name, and the domains that hold those of all others.
func clusterName(clusterID string) (name string, others []string) {
	sum := sha256.Sum256([]byte(clusterID))
	name = clusterDomain
	for i := range clusterBits {
		bit := binary.BigEndian.Uint64(sum[:]) >> i & 1
		others = append(others, fmt.Sprintf("%d.%s", 1-bit, name))
		name = fmt.Sprintf("%d.%s", bit, name)
	}
	return name, others
}

// ClusterPEM is like PEM, but a client that has it accepts no node of another cluster, whatever its token.
func (a *Authority) ClusterPEM(clusterID string) ([]byte, error) {
	template, sum := *a.certificate, sha256.Sum256([]byte(clusterID))
	template.SerialNumber = new(big.Int).SetBytes(sum[:16])
	_, template.ExcludedDNSDomains = clusterName(clusterID)
	encoded, err := x509.CreateCertificate(nil, &template, a.certificate, &a.key.PublicKey, repeatable{a.key})
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), err
}

// Join has the port's certificate say which cluster the node is of. It comes before the node serves any client.
func (p *Port) Join(clusterID string) {
	if p.joined.Load() {
		return
	}
	id := p.identity
	name, _ := clusterName(clusterID)
	id.mu.Lock()
	defer id.mu.Unlock()
	id.hosts, id.current = append(id.hosts[:len(id.hosts):len(id.hosts)], name), nil
	p.joined.Store(true)
}

// Unplaced reports whether a client may have accepted the node before its certificate named a cluster, and whether it does by now.
// Such a connection must not come to be served.
func (c *Conn) Unplaced() (unplaced, joined bool) {
	if !c.Encrypted() || c.peer || !c.unplaced {
		return false, false
	}
	return true, c.port.joined.Load()
}
