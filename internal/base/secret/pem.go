package secret

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
)

// pemCleaner deletes what would hide the next PEM block, also in concatenated files: the byte order mark of an editor,
// and the NUL byte at the end of the files that MySQL generates.
var pemCleaner = strings.NewReplacer(byteOrderMark, "", "\x00", "")

// ReadPEM returns the content of the PEM file at path.
func ReadPEM(path string) (string, error) {
	content, err := os.ReadFile(path)
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		return "", fmt.Errorf("%s is UTF-16; save it as UTF-8", path)
	}
	return pemCleaner.Replace(string(content)), err
}

// ReadKeyPair reads a certificate and its private key from PEM files.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := ReadPEM(certificatePath)
	key, keyErr := ReadPEM(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair([]byte(certificate), []byte(key))
	if err != nil {
		err = fmt.Errorf("certificate %s with key %s: %w", certificatePath, keyPath, err)
	}
	return pair, err
}

// ReadAuthorities reads the certificates of a PEM file.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	content, err := ReadPEM(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(content)) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return authorities, nil
}
