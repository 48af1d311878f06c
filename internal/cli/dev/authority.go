package dev

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-imaging/varve/internal/base/trust"
)

const (
	// TokenFileName is the cluster's token, in its directory. A new cluster keeps one that it finds there.
	TokenFileName = "token"
	authorityFile = "ca.pem"
)

// settleAuthority gives the directory a token if it has none, and the certificate that clients need.
func settleAuthority(dir string) (*trust.Authority, error) {
	path := filepath.Join(dir, TokenFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := writeFile(path, []byte(trust.NewToken()+"\n")); err != nil {
			return nil, err
		}
	}
	token, err := trust.FindToken(path)
	if err != nil {
		return nil, err
	}
	authority, err := trust.NewAuthority(token)
	if err != nil {
		return nil, err
	}
	return authority, writeFile(filepath.Join(dir, authorityFile), authority.PEM())
}
