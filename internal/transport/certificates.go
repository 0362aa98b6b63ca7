package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/transload/transload/internal/base/secret"
)

// The files that GenerateCertificates writes. A node's directory has the first
// three; the authority's key stays with the operator.
const (
	AuthorityCertificateName = "ca.crt"
	NodeCertificateName      = "node.crt"
	NodeKeyName              = "node.key"
	AuthorityKeyName         = "ca.key"
)

const certificateLifetime = 10 * 365 * 24 * time.Hour

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?$`)

// GenerateCertificates writes directory/HOST/{ca.crt,node.crt,node.key} for each
// host, which is a DNS name, a wildcard such as *.example, or an IP address. It signs with the authority in
// directory, and creates that first if there is none. It overwrites nothing.
func GenerateCertificates(directory string, hosts []string) error {
	if len(hosts) == 0 {
		return errors.New("generate certificates: no host given")
	}
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("generate certificates: %q is not a host name or IP address (omit the port)", host)
		}
		if _, err := os.Lstat(filepath.Join(directory, host)); err == nil {
			return fmt.Errorf("generate certificates: %s already exists", filepath.Join(directory, host))
		}
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return fmt.Errorf("certificate authority in %s: %w", directory, err)
	}
	for _, host := range hosts {
		if err := createNodeCertificate(filepath.Join(directory, host), host, authority); err != nil {
			return fmt.Errorf("generate the certificate of %s: %w", host, err)
		}
	}
	return nil
}

func loadOrCreateAuthority(directory string) (*tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, AuthorityCertificateName), filepath.Join(directory, AuthorityKeyName)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Transload cluster authority"},
			IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if err := createKeyPair(certificatePath, keyPath, template, nil); err != nil {
			return nil, err
		}
	}
	authority, err := secret.ReadKeyPair(certificatePath, keyPath)
	return &authority, err
}

func createNodeCertificate(directory, host string, authority *tls.Certificate) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: host},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	if err := createKeyPair(filepath.Join(directory, NodeCertificateName), filepath.Join(directory, NodeKeyName), template, authority); err != nil {
		return err
	}
	return writePEM(filepath.Join(directory, AuthorityCertificateName), "CERTIFICATE", authority.Certificate[0])
}

// createKeyPair signs template with authority, or with the new key if that is nil.
func createKeyPair(certificatePath, keyPath string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// A machine that has lost power may start with its clock reset, and must still accept its peers.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(certificateLifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate)
}

func writePEM(path, blockType string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Sync(), file.Close())
}

// LoadTLSConfig returns the mutual TLS configuration of a node from a directory
// with ca.crt, node.crt and node.key.
func LoadTLSConfig(directory string) (*tls.Config, error) {
	certificate, err := secret.ReadKeyPair(filepath.Join(directory, NodeCertificateName), filepath.Join(directory, NodeKeyName))
	if err != nil {
		return nil, fmt.Errorf("load the node certificate from %s: %w", directory, err)
	}
	authorities, err := secret.ReadAuthorities(filepath.Join(directory, AuthorityCertificateName))
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
	}, nil
}
