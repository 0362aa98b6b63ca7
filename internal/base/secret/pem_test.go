package secret

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPEMFilesMayHaveByteOrderMarkCRLFAndFinalNUL(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "node.crt"), filepath.Join(t.TempDir(), "node.key")
	writeFile := func(path, blockType string, content []byte) error {
		text := string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
		return os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")+"\x00"), 0o600)
	}
	if err := errors.Join(certificateErr, keyErr, writeFile(certificatePath, "CERTIFICATE", certificate), writeFile(keyPath, "PRIVATE KEY", encodedKey)); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKeyPair(certificatePath, keyPath); err != nil {
		t.Errorf("ReadKeyPair: %v", err)
	}
	if _, err := ReadAuthorities(certificatePath); err != nil {
		t.Errorf("ReadAuthorities: %v", err)
	}
	if _, err := ReadAuthorities(keyPath); err == nil {
		t.Error("ReadAuthorities of a private key: expected an error")
	}
	content, _ := os.ReadFile(certificatePath)
	keyContent, _ := os.ReadFile(keyPath)
	joinedPath := filepath.Join(t.TempDir(), "joined.pem")
	if err := os.WriteFile(joinedPath, append(content, keyContent...), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKeyPair(joinedPath, joinedPath); err != nil {
		t.Errorf("ReadKeyPair of concatenated files: %v", err)
	}
}
