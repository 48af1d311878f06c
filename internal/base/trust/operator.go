package trust

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

const rereadEvery = 5 * time.Second

// OperatorCertificate is a certificate for clients that the operator keeps in files. It follows them as they are renewed.
type OperatorCertificate struct {
	certFile, keyFile string
	log               *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	readAt  time.Time
}

// LoadOperatorCertificate reads a chain and its key, in PEM.
func LoadOperatorCertificate(certFile, keyFile string, log *slog.Logger) (*OperatorCertificate, error) {
	pair, err := loadPair(certFile, keyFile)
	if err != nil {
		return nil, errs.New(errs.Invalid, "cannot use the certificate for clients: %v", err)
	}
	return &OperatorCertificate{certFile: certFile, keyFile: keyFile, log: log, current: &pair, readAt: time.Now()}, nil
}

// Names are those that it is made out to.
func (o *OperatorCertificate) Names() []string { return o.get().Leaf.DNSNames }

// get keeps the old pair while the files are half renewed.
func (o *OperatorCertificate) get() *tls.Certificate {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.readAt) >= rereadEvery {
		o.readAt = time.Now()
		if pair, err := loadPair(o.certFile, o.keyFile); err != nil {
			o.log.Warn("the certificate for clients cannot be read again, so the old one stays", "error", err)
		} else {
			o.current = &pair
		}
	}
	return o.current
}

func loadPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := textfile.Read(certFile)
	key, keyErr := textfile.Read(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}
