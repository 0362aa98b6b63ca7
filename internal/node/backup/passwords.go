package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"
	"sync"

	"github.com/transload/transload/internal/migration/state"
)

// A backup has the passwords of the migration's record only as sealedPrefix, a salt, ":" and their AES-GCM ciphertext.
// The key derives from the node's own password, which no backup has. A node without one omits them.
const (
	sealedPrefix      = "\x00sealed:"
	keyIterationCount = 600_000
)

// PasswordSealer converts the records of a checkpoint. It is safe for concurrent use.
type PasswordSealer struct {
	nodePassword, salt string
	getCipher          func() (cipher.AEAD, error)
}

// NewPasswordSealer accepts an empty nodePassword.
func NewPasswordSealer(nodePassword string) *PasswordSealer {
	salt := rand.Text()
	return &PasswordSealer{nodePassword, salt, sync.OnceValues(func() (cipher.AEAD, error) { return deriveCipher(nodePassword, salt) })}
}

func deriveCipher(nodePassword, salt string) (cipher.AEAD, error) {
	key, err := pbkdf2.Key(sha256.New, nodePassword, []byte(salt), keyIterationCount, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// SealRecord returns the form of a record for a backup.
func (s *PasswordSealer) SealRecord(name string, value []byte) ([]byte, error) {
	return convertPasswords(name, value, func(password string) (string, error) {
		if s.nodePassword == "" {
			return sealedPrefix, nil
		}
		aead, err := s.getCipher()
		if err != nil {
			return "", err
		}
		return sealedPrefix + s.salt + ":" + base64.StdEncoding.EncodeToString(aead.Seal(nil, nil, []byte(password), nil)), nil
	})
}

// UnsealRecord is the inverse of SealRecord. It empties the passwords that a node with another password has sealed, and then reports that.
func (s *PasswordSealer) UnsealRecord(name string, value []byte) (_ []byte, isIncomplete bool, err error) {
	value, err = convertPasswords(name, value, func(stored string) (string, error) {
		sealed, isSealed := strings.CutPrefix(stored, sealedPrefix)
		if !isSealed { // The backup is from release 96ea947 or earlier.
			return stored, nil
		}
		salt, encoded, _ := strings.Cut(sealed, ":")
		aead, err := deriveCipher(s.nodePassword, salt)
		if err != nil {
			return "", err
		}
		ciphertext, _ := base64.StdEncoding.DecodeString(encoded) // Open rejects a partial result.
		password, err := aead.Open(nil, nil, ciphertext, nil)
		isIncomplete = isIncomplete || err != nil
		return string(password), nil
	})
	return value, isIncomplete, err
}

// convertPasswords passes each password in a record that is not empty. It keeps the fields that this release does not know.
func convertPasswords(name string, value []byte, convert func(string) (string, error)) ([]byte, error) {
	if name != state.RecordName {
		return value, nil
	}
	var record map[string]json.RawMessage
	if err := json.Unmarshal(value, &record); err != nil {
		return nil, err
	}
	for key, encoded := range record {
		var fields map[string]json.RawMessage
		var password string
		if json.Unmarshal(encoded, &fields) != nil || json.Unmarshal(fields["password"], &password) != nil || password == "" {
			continue
		}
		password, err := convert(password)
		if err != nil {
			return nil, err
		}
		// Neither a string nor decoded JSON can fail.
		fields["password"], _ = json.Marshal(password)
		record[key], _ = json.Marshal(fields)
	}
	return json.Marshal(record)
}
