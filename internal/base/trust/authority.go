// Package trust owns the cluster's token and all that follows from it: the certificate authority, the nodes'
// certificates, the secrets of access keys, and the TLS on a node's port.
//
// It promises that only a holder of the token can pass for a node, that neither a key's secret nor a certificate
// leads back to the token, and that nodes need no other node, and no clock, to trust each other.
package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"io"
	"math/big"
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// TokenVariable holds the token where no file does.
	TokenVariable = "VARVE_TOKEN"
	// FirstAccessKey is that of the admin key which a cluster is founded with. It is the same in all, and so is never handed out: see FirstKeyOf.
	FirstAccessKey = "VARVEFIRSTADMINKEY00"
	// FirstKeyPrefix begins that, all that FirstKeyOf returns, and no other access key.
	FirstKeyPrefix = "VARVEFIRST"
	// Whoever has seen a certificate can try tokens at leisure, so a password will not do.
	minTokenBytes = 32
	// secretBytes makes the 40 characters that S3 tools are used to.
	secretBytes     = 30
	authorityPrefix = "Varve cluster "
)

// FirstKeyOf is the access key by which people know one cluster's first admin key. Another that has the same token does not know it,
// so a client that cannot say which cluster it means, as S3's cannot, is denied there, and not told that its files are missing.
func FirstKeyOf(clusterID string) string {
	sum := sha256.Sum256([]byte(clusterID))
	return FirstKeyPrefix + base32.StdEncoding.EncodeToString(sum[:10])[:len(FirstAccessKey)-len(FirstKeyPrefix)]
}

// Token is the cluster's one secret. It prints as a placeholder, so that no log can hold it by mistake.
type Token string

func (Token) String() string { return "(a token)" }

// NewToken returns a random token.
func NewToken() Token {
	random := make([]byte, minTokenBytes)
	_, _ = rand.Read(random) // It never fails.
	return Token(hex.EncodeToString(random))
}

// Authority is what every holder of one token has in common.
type Authority struct {
	id                   string
	key                  *ecdsa.PrivateKey
	certificate          *x509.Certificate
	secrets, generations []byte
}

// NewAuthority derives the authority of a token.
func NewAuthority(token Token) (*Authority, error) {
	if len(token) < minTokenBytes {
		return nil, errs.New(errs.Invalid, "a token has at least %d random characters; `varve token FILE` makes one", minTokenBytes)
	}
	a := &Authority{secrets: derive([]byte(token), "varve 1: secrets of access keys"), generations: derive([]byte(token), "varve 3: generations of secrets")}
	// One number in 2^32 is too large for the curve.
	for seed := []byte(token); a.key == nil; {
		seed = derive(seed, "varve 1: certificate authority")
		a.key, _ = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed)
	}
	public, err := a.key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	a.id = hex.EncodeToString(public[1:9])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: authorityPrefix + a.id},
		NotBefore: longAgo(), NotAfter: longAgo().AddDate(200, 0, 0),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	a.certificate, err = a.sign(template, template, &a.key.PublicKey)
	return a, err
}

// ID tells its token from another, and is public.
func (a *Authority) ID() string { return a.id }

// longAgo begins the life of every certificate, so that a clock which is behind refuses none.
func longAgo() time.Time { return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC) }

func derive(secret []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

func (a *Authority) sign(template, parent *x509.Certificate, key *ecdsa.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, key, repeatable{a.key})
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

// repeatable signs as RFC 6979 says, so that every holder of the token makes the same authority, byte for byte.
type repeatable struct{ *ecdsa.PrivateKey }

func (r repeatable) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return r.PrivateKey.Sign(nil, digest, options)
}

// PEM returns the authority's certificate, which is public: it is a client's `ca_file`.
func (a *Authority) PEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw})
}

// SealingKey is for what one gateway gives to a client, and another must know again.
func (a *Authority) SealingKey() []byte { return derive(a.generations, "seals") }

// Secret returns the secret that goes with an access key, whether or not there is such a key.
func (a *Authority) Secret(accessKey string) string { return a.SecretAt(accessKey, 0) }

// SecretAt is Secret for a key whose record gives its secret a generation.
func (a *Authority) SecretAt(accessKey string, generation uint64) string {
	if accessKey == FirstAccessKey {
		// Older configs hold this name with its plain secret, which would open every cluster of the token. No command gives out this one.
		accessKey += " of any cluster"
	}
	from := a.secrets
	if generation != 0 {
		from = derive(a.generations, strconv.FormatUint(generation, 10))
	}
	// Letters and digits only, so that it needs no quoting in a URL or on a command line.
	secret := base64.RawURLEncoding.AppendEncode(make([]byte, 0, 64), derive(from, accessKey)[:secretBytes])
	for i, c := range secret {
		if c == '-' || c == '_' {
			secret[i] = 'x'
		}
	}
	return string(secret)
}
