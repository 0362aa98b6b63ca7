package accounts

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"regexp"
	"slices"

	"github.com/pingcap/tidb/pkg/parser/auth"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The supported authentication plugins.
const (
	CachingSHA2Plugin = "caching_sha2_password"
	NativePlugin      = "mysql_native_password"
)

// MaxPasswordLength bounds the cost of hashing, which is quadratic in the length. MySQL has the same limit.
const MaxPasswordLength = 256

var credentialFormats = map[string]*regexp.Regexp{
	NativePlugin: regexp.MustCompile(`^\*[0-9A-Fa-f]{40}$`),
	// The salt is 20 arbitrary bytes, so the length is checked separately.
	CachingSHA2Plugin: regexp.MustCompile(`(?s)^\$A\$[0-9A-F]{3}\$.*[./0-9A-Za-z]{43}$`),
}

const cachingSHA2CredentialLength = 70

func hashPassword(plugin, password string) ([]byte, error) {
	switch {
	case len(password) > MaxPasswordLength:
		return nil, sqlerror.New(sqlerror.NotValidPassword, "The password has %d bytes, above the limit of %d", len(password), MaxPasswordLength)
	case password == "":
		return nil, nil
	case plugin == NativePlugin:
		return []byte(auth.EncodePassword(password)), nil
	}
	return []byte(auth.NewHashPassword(password, CachingSHA2Plugin)), nil
}

// lockedCredential is the caching_sha2_password value of MySQL's internal accounts. No password matches it.
const lockedCredential = "$A$005$THISISACOMBINATIONOFINVALIDSALTANDPASSWORDTHATMUSTNEVERBRBEUSED"

func validateCredential(plugin string, credential []byte) error {
	if len(credential) == 0 || credentialFormats[plugin].Match(credential) &&
		(plugin == NativePlugin || len(credential) == cachingSHA2CredentialLength) {
		return nil
	}
	return sqlerror.New(sqlerror.PasswordFormat, "The password hash doesn't have the expected format.")
}

// NewDecoyAccount returns an account that no password matches. A connection that names an unknown user
// authenticates against it, so the exchange does not reveal which users exist.
func NewDecoyAccount() *Account {
	return &Account{Plugin: CachingSHA2Plugin, Credential: []byte(lockedCredential)}
}

// listCredentials returns the hashes of the passwords that log in.
func (a *Account) listCredentials() [][]byte {
	if len(a.SecondaryCredential) == 0 {
		return [][]byte{a.Credential}
	}
	return [][]byte{a.Credential, a.SecondaryCredential}
}

// AcceptsCredentials reports whether the password of each of the hashes logs in.
func (a *Account) AcceptsCredentials(credentials [][]byte) bool {
	return !slices.ContainsFunc(credentials, func(credential []byte) bool {
		return !bytes.Equal(credential, a.Credential) && (len(credential) == 0 || !bytes.Equal(credential, a.SecondaryCredential))
	})
}

// ListMatchedCredentials follows a successful login. It returns the hash that response matches, or all of them if response does not identify one.
func (r *Registry) ListMatchedCredentials(account *Account, nonce, response []byte) [][]byte {
	primary, secondary := *account, *account
	primary.SecondaryCredential, secondary.Credential = nil, []byte(lockedCredential)
	switch {
	case r.RecoverDigest(&primary, nonce, response) != nil:
		return [][]byte{account.Credential}
	case r.RecoverDigest(&secondary, nonce, response) != nil:
		return [][]byte{account.SecondaryCredential}
	}
	return account.listCredentials()
}

// matchesCredential checks a clear-text password. A credential that is not in the format of plugin matches none.
func matchesCredential(plugin string, credential []byte, password string) bool {
	switch {
	case len(credential) == 0 || password == "":
		return len(credential) == 0 && password == ""
	case len(password) > MaxPasswordLength || validateCredential(plugin, credential) != nil:
		return false
	case plugin == NativePlugin:
		return subtle.ConstantTimeCompare(bytes.ToUpper(credential), []byte(auth.EncodePassword(password))) == 1
	}
	matches, err := auth.CheckHashingPassword(credential, password, CachingSHA2Plugin)
	return err == nil && matches
}

// VerifyNativeScramble checks the mysql_native_password response to nonce.
func (a *Account) VerifyNativeScramble(nonce, response []byte) bool {
	if len(a.Credential) == 0 || len(response) == 0 {
		return len(a.Credential) == 0 && len(response) == 0
	}
	return a.recoverNativeDigest(nonce, response) != nil
}

func (a *Account) recoverNativeDigest(nonce, response []byte) []byte {
	for _, credential := range a.listCredentials() {
		if hash, err := auth.DecodePassword(string(credential)); err == nil && len(response) == len(hash) && auth.CheckScrambledPassword(nonce, hash, response) {
			digest := auth.Sha1Hash(slices.Concat(nonce, hash))
			subtle.XORBytes(digest, digest, response)
			return digest
		}
	}
	return nil
}

// VerifyPassword checks a clear-text password of a caching_sha2_password account. After a success,
// VerifyCachedScramble accepts that password on this node until it changes.
func (r *Registry) VerifyPassword(account *Account, password string) bool {
	for index, credential := range account.listCredentials() {
		if matchesCredential(CachingSHA2Plugin, credential, password) {
			digest := sha256.Sum256([]byte(password))
			r.cachedDigests.Store(digestKey{account.Name, index}, cachedDigest{credential: string(credential), digest: sha256.Sum256(digest[:])})
			return true
		}
	}
	return false
}

type digestKey struct {
	name            Name
	credentialIndex int
}

// cachedDigest is SHA256(SHA256(password)) of the password that matches credential.
type cachedDigest struct {
	credential string
	digest     [sha256.Size]byte
}

// VerifyCachedScramble checks the first caching_sha2_password response to nonce. False requires the full exchange.
func (r *Registry) VerifyCachedScramble(account *Account, nonce, response []byte) bool {
	return r.recoverCachedDigest(account, nonce, response) != nil
}

// RecoverDigest returns the unsalted hash of the password from which a client has computed response to nonce, or nil if
// response is invalid or requires the full exchange. The hash answers another server's challenge.
func (r *Registry) RecoverDigest(account *Account, nonce, response []byte) []byte {
	if len(account.Credential) == 0 {
		return nil
	}
	if account.Plugin != NativePlugin {
		return r.recoverCachedDigest(account, nonce, response)
	}
	return account.recoverNativeDigest(nonce, response)
}

func (r *Registry) recoverCachedDigest(account *Account, nonce, response []byte) []byte {
	for index, credential := range account.listCredentials() {
		value, _ := r.cachedDigests.Load(digestKey{account.Name, index})
		cached, ok := value.(cachedDigest)
		if !ok || cached.credential != string(credential) || len(response) != sha256.Size {
			continue
		}
		candidate := sha256.Sum256(append(cached.digest[:], nonce...))
		subtle.XORBytes(candidate[:], candidate[:], response)
		if hash := sha256.Sum256(candidate[:]); subtle.ConstantTimeCompare(hash[:], cached.digest[:]) == 1 {
			return candidate[:]
		}
	}
	return nil
}
