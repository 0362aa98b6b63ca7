package objectstore

import (
	"bufio"
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/minio/sio"

	"github.com/transload/transload/internal/base/secret"
)

// An encrypted object is encryptionMagic, the key's ID, a random salt, and the content in the format DARE 2.0.
// The content's key is derived from the salt.
const (
	encryptionMagic = "TRANSLOAD-ENCRYPTED-1\n"
	keyIDSize       = 8
	saltSize        = 32
	headerSize      = len(encryptionMagic) + keyIDSize + saltSize
)

// ErrWrongKey means that an object is not encrypted with the key of the Store, or that only one of them has a key.
var ErrWrongKey = errors.New("--encryption-key-file does not match")

// ErrNoKey is the error of RequireKey.
var ErrNoKey = errors.New("whoever can read the bucket would get all rows and account hashes")

// Key is the operator's secret.
type Key [32]byte

// ReadKey reads a key in hexadecimal. It returns nil if path is empty.
func ReadKey(path string) (*Key, error) {
	if path == "" {
		return nil, nil
	}
	text, err := secret.Read(path)
	if err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) != len(Key{}) {
		return nil, fmt.Errorf("%s must hold 64 hexadecimal digits, as from `openssl rand -hex 32`", path)
	}
	return (*Key)(key), nil
}

func (k *Key) deriveSecret(input []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(input)
	return mac.Sum(nil)
}

func (k *Key) deriveID() []byte { return k.deriveSecret([]byte("key ID"))[:keyIDSize] }

func (k *Key) deriveConfig(salt []byte) sio.Config {
	return sio.Config{MinVersion: sio.Version20, Key: k.deriveSecret(salt)}
}

// encryptingStore with a nil key only rejects encrypted objects.
type encryptingStore struct {
	Store
	key *Key
}

func (s encryptingStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	if s.key == nil {
		return s.Store.Put(ctx, name, content, size)
	}
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // It never fails.
	encrypted, err := sio.EncryptReader(content, s.key.deriveConfig(salt))
	encryptedSize, sizeErr := sio.EncryptedSize(uint64(size))
	if err := errors.Join(err, sizeErr); err != nil {
		return err
	}
	header := slices.Concat([]byte(encryptionMagic), s.key.deriveID(), salt)
	return s.Store.Put(ctx, name, io.MultiReader(bytes.NewReader(header), encrypted), int64(headerSize)+int64(encryptedSize))
}

func (s encryptingStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	stored, err := s.Store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := s.decryptObject(name, bufio.NewReader(stored))
	if err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{content, stored}, nil
}

func (s encryptingStore) decryptObject(name string, stored *bufio.Reader) (io.Reader, error) {
	start, err := stored.Peek(headerSize + 1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	fields, isEncrypted := bytes.CutPrefix(start, []byte(encryptionMagic))
	switch {
	case s.key == nil && !isEncrypted:
		return stored, nil
	case s.key == nil:
		return nil, fmt.Errorf("%w: %s is encrypted, and no key is given", ErrWrongKey, name)
	case !isEncrypted || len(start) < headerSize:
		return nil, fmt.Errorf("%w: %s is not encrypted", ErrWrongKey, name)
	case !bytes.HasPrefix(fields, s.key.deriveID()):
		return nil, fmt.Errorf("%w: %s is encrypted with another key", ErrWrongKey, name)
	}
	config := s.key.deriveConfig(fields[keyIDSize:][:saltSize])
	if _, err := stored.Discard(headerSize); err != nil || len(start) == headerSize {
		return stored, err
	}
	return sio.DecryptReader(stored, config)
}
