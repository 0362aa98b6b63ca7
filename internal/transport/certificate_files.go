package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/secret"
)

// CertificateFiles holds the last valid content of a certificate, its key and, for peers, their authorities.
type CertificateFiles struct {
	// Path is that of the certificate.
	Path       string
	loadConfig func() (*tls.Config, error)
	current    atomic.Pointer[loadedCertificate]
}

type loadedCertificate struct {
	config     *tls.Config
	expiryTime time.Time
}

// OpenPeerCertificates reads the files of LoadTLSConfig.
func OpenPeerCertificates(directory string) (*CertificateFiles, error) {
	return openCertificateFiles(filepath.Join(directory, NodeCertificateName), func() (*tls.Config, error) { return LoadTLSConfig(directory) })
}

// OpenServerCertificate reads a certificate for clients that present none.
func OpenServerCertificate(certificatePath, keyPath string) (*CertificateFiles, error) {
	return openCertificateFiles(certificatePath, func() (*tls.Config, error) {
		certificate, err := secret.ReadKeyPair(certificatePath, keyPath)
		return &tls.Config{Certificates: []tls.Certificate{certificate}}, err
	})
}

func openCertificateFiles(path string, loadConfig func() (*tls.Config, error)) (*CertificateFiles, error) {
	config, err := loadConfig()
	if err != nil {
		return nil, err
	}
	files := &CertificateFiles{Path: path, loadConfig: loadConfig}
	expiryTime, _ := validateCertificate(config) // At the start there is no other certificate, and the clock may be unset.
	files.current.Store(&loadedCertificate{config, expiryTime})
	return files, nil
}

// GetConfig returns the configuration for a new connection, which the caller must not change.
func (f *CertificateFiles) GetConfig() *tls.Config { return f.current.Load().config }

// GetExpiryTime returns when the certificate, or an authority that it depends on, expires.
func (f *CertificateFiles) GetExpiryTime() time.Time { return f.current.Load().expiryTime }

// NewServerConfig returns a configuration that offers the current certificate in each handshake, and requests none.
func (f *CertificateFiles) NewServerConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &f.GetConfig().Certificates[0], nil }}
}

// Reload reads the files again. After an error, such as that of a partial replacement, the previous content stays in use.
func (f *CertificateFiles) Reload() (isChanged bool, err error) {
	config, err := f.loadConfig()
	if err != nil {
		return false, err
	}
	previous := f.GetConfig()
	if config.RootCAs.Equal(previous.RootCAs) && slices.EqualFunc(config.Certificates[0].Certificate, previous.Certificates[0].Certificate, bytes.Equal) {
		return false, nil
	}
	expiryTime, err := validateCertificate(config)
	if err != nil {
		return false, err
	}
	f.current.Store(&loadedCertificate{config, expiryTime})
	return true, nil
}

// validateCertificate checks the validity period and, if config has authorities, the chain. With an error, expiryTime is that of the leaf.
func validateCertificate(config *tls.Config) (expiryTime time.Time, err error) {
	leaf := config.Certificates[0].Leaf
	if now := time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return leaf.NotAfter, fmt.Errorf("the certificate is valid only from %s to %s", leaf.NotBefore, leaf.NotAfter)
	}
	if config.RootCAs == nil {
		return leaf.NotAfter, nil
	}
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
	intermediates, err := x509.ParseCertificates(slices.Concat(config.Certificates[0].Certificate[1:]...))
	if err != nil {
		return leaf.NotAfter, err
	}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if chains, err = leaf.Verify(options); err != nil {
			return leaf.NotAfter, fmt.Errorf("verify %s with %s: %w", NodeCertificateName, AuthorityCertificateName, err)
		}
	}
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if earliest.NotAfter.After(expiryTime) {
			expiryTime = earliest.NotAfter
		}
	}
	return expiryTime, nil
}
