package trust

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

// AuthorityFile, in the directory of a node or of `varve dev`, is the certificate of the authority that it has been run with.
const AuthorityFile = "ca.pem"

// SavedToken is a token as a person saved it.
type SavedToken struct {
	// Text is the token, unless a cluster already runs with Verbatim.
	Text Token
	// Verbatim has the byte order mark and the line ends too, and is empty if that makes no difference. Builds of format 4.10 took
	// it for the token. A cluster that they founded keeps it, since its authority and the secret of every access key follow from it.
	Verbatim Token
	// Next is set while the token is being changed.
	Next Token
}

// FindToken reads the token in a file or, if none is named, in the environment. There may then be none.
func FindToken(file string) (SavedToken, error) {
	saved, err := []byte(os.Getenv(TokenVariable)), error(nil)
	if file != "" {
		saved, err = os.ReadFile(file)
	}
	var text []byte
	var next Token
	if err == nil {
		saved, next, err = cutNext(saved)
	}
	if err == nil {
		text, err = textfile.Decode(saved)
	}
	token := SavedToken{Text: Token(strings.TrimSpace(string(text))), Next: next}
	switch verbatim := Token(strings.TrimSpace(string(saved))); {
	case err != nil:
		return token, errs.New(errs.Invalid, "cannot read the token: %v", err)
	case token.Text == "" && file != "":
		return token, errs.New(errs.Invalid, "%s holds no token; `varve token FILE` makes one", file)
	case verbatim != token.Text && len(verbatim) >= minTokenBytes:
		token.Verbatim = verbatim
	}
	return token, nil
}

// IsAuthority reports whether the first of some certificates is a cluster's own authority, and not an operator's.
func IsAuthority(certificates []byte) bool {
	block, _ := pem.Decode(certificates)
	if block == nil {
		return false
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	return err == nil && strings.HasPrefix(certificate.Subject.CommonName, authorityPrefix)
}

// In returns the token for a directory: Verbatim if it has been run with that, and else Text.
func (s SavedToken) In(dir string) Token {
	authority, err := NewAuthority(s.Verbatim)
	if err != nil {
		return s.Text
	}
	text, _ := textfile.Read(filepath.Join(dir, AuthorityFile)) // A new directory has none.
	if block, _ := pem.Decode(text); block != nil {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && authority.key.PublicKey.Equal(certificate.PublicKey) {
			return s.Verbatim
		}
	}
	return s.Text
}
