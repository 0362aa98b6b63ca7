// Package secret reads passwords, keys and certificates from files, and generates passwords.
package secret

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

const (
	// PasswordVariable is the environment variable that holds root's password.
	PasswordVariable = "TRANSLOAD_PASSWORD"
	// PasswordFileName is the file in a data directory that holds root's generated password.
	PasswordFileName = "password"

	byteOrderMark = "\ufeff"
)

// Read returns the content of path without the byte order mark and the line end that editors add.
func Read(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	value := strings.TrimRight(strings.TrimPrefix(string(content), byteOrderMark), "\r\n")
	if value == "" {
		return "", fmt.Errorf("%s is empty", path)
	}
	if strings.ContainsRune(value, 0) {
		return "", fmt.Errorf("%s contains a NUL byte; if it is UTF-16, save it as UTF-8", path)
	}
	return value, nil
}

// ReadOrGenerate returns the secret in path. If there is no such file, it writes a random one with mode 0600.
func ReadOrGenerate(path string) (string, error) {
	if value, err := Read(path); !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_SYNC, 0o600)
	if err != nil {
		return "", err
	}
	value := rand.Text()
	_, err = file.WriteString(value + "\n")
	return value, errors.Join(err, file.Close())
}
