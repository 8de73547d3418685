// Package auth authenticates and authorizes clients: programs by API key, and users by the tokens of an identity provider.
package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
)

// Scope is a permission of an API key or a user.
type Scope string

// The scopes. ScopeAdmin applies to the whole cluster and grants no access to any tenant's records.
const (
	ScopePublic Scope = ""
	ScopeIngest Scope = "ingest"
	ScopeRead   Scope = "read"
	ScopeAdmin  Scope = "admin"
)

// DefaultTenant is the tenant of a request that names none on a cluster without keys.
const DefaultTenant = "default"

const (
	maxTenantBytes = 150
	reloadInterval = time.Second
	// maxRewriteDuration is how long the file can be empty before that counts as the deletion of all keys, and how long
	// a copy that keeps it open can pause.
	maxRewriteDuration = time.Minute
	// settleDuration is the time after its last modification in which the file can be the first part of a copy.
	settleDuration = time.Second
)

// errEmptyKeysFile is retryable: a copy in progress must lose no batch, and the deletion of all keys must admit none.
var errEmptyKeysFile = model.Errorf(model.CodeUnavailable, "the node's keys file is empty")

// ValidateTenant rejects names with control characters, which are reserved for internal tenants.
func ValidateTenant(tenant string) error {
	if tenant == "" || len(tenant) > maxTenantBytes || !utf8.ValidString(tenant) ||
		strings.ContainsFunc(tenant, unicode.IsControl) {
		return model.Errorf(model.CodeInvalidArgument,
			"tenant=%.200q must be 1 to %d bytes of UTF-8 without control characters", tenant, maxTenantBytes)
	}
	return nil
}

// Key is one entry of a keys file.
type Key struct {
	Name   string  `yaml:"name,omitempty"`
	Tenant string  `yaml:"tenant"`
	Scopes []Scope `yaml:"scopes,flow"`
	SHA256 string  `yaml:"sha256"` // Hex digest of the secret.
}

func (k *Key) validate() error {
	if digest, err := hex.DecodeString(k.SHA256); err != nil || len(digest) != sha256.Size {
		return errors.New("sha256 must be 64 hexadecimal digits")
	}
	return cmp.Or(validateScopes(k.Scopes), ValidateTenant(k.Tenant))
}

func validateScopes(scopes []Scope) error {
	isUnknown := func(scope Scope) bool { return scope != ScopeIngest && scope != ScopeRead && scope != ScopeAdmin }
	if len(scopes) == 0 || slices.ContainsFunc(scopes, isUnknown) {
		return fmt.Errorf("scopes=%v must list one or more of ingest, read, admin", scopes)
	}
	return nil
}

func (k *Key) getPrincipal() Principal {
	const subjectDigitCount = 8
	var digest [sha256.Size]byte
	_, _ = hex.Decode(digest[:], []byte(k.SHA256)) // validate has checked it.
	return Principal{Kind: KindKey, Name: k.Name, Subject: k.SHA256[:subjectDigitCount], KeyID: newKeyID(digest[:]), Tenant: k.Tenant}
}

// hashSecret needs no salt or key stretching, because a secret has 128 random bits.
func hashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// SecretPrefix starts every key that CreateKey returns.
const SecretPrefix = "esk_"

// CreateKey appends a new key to the keys file at path and returns its secret, which is not stored.
func CreateKey(path, name, tenant string, scopes []Scope) (string, error) {
	secret := SecretPrefix + rand.Text()
	key := Key{Name: name, Tenant: tenant, Scopes: scopes, SHA256: hashSecret(secret)}
	if err := key.validate(); err != nil {
		return "", err
	}
	err := fileutil.UpdateFile(path, func(data []byte) ([]byte, error) {
		keys, err := parseKeys(path, data)
		if err != nil {
			return nil, err
		}
		return yaml.Marshal(append(keys, key))
	})
	if err != nil {
		return "", err
	}
	return secret, nil
}

func parseKeys(path string, data []byte) ([]Key, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	var keys []Key
	for { // Concatenated files can be several YAML documents.
		var document []Key
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("keys_file=%s: %w", path, err)
		}
		keys = append(keys, document...)
	}
	byDigest := map[string]*Key{}
	for index := range keys {
		key := &keys[index]
		key.SHA256 = strings.ToLower(key.SHA256)
		earlier, err := byDigest[key.SHA256], key.validate()
		if earlier != nil && (earlier.Tenant != key.Tenant || !slices.Equal(earlier.Scopes, key.Scopes)) {
			err = errors.New("an earlier entry has the same sha256 with another tenant or other scopes")
		}
		if err != nil {
			return nil, fmt.Errorf("keys_file=%s, entry %d: %w", path, index+1, err)
		}
		byDigest[key.SHA256] = key
	}
	return keys, nil
}

// Keyring holds the keys of a keys file and follows changes to it. A nil *Keyring accepts every request.
type Keyring struct {
	path        string
	keys        atomic.Pointer[map[string]Key] // By digest. Nil while the file is empty.
	settledKeys atomic.Pointer[map[string]Key] // Of the first version, or the last that was not being written.
	reloadMutex sync.Mutex
	loadedAt    time.Time
	loadError   error
	// suspendedKeys were in effect until the file became empty at suspendedAt.
	suspendedKeys *map[string]Key
	suspendedAt   time.Time
}

// OpenKeyring reads the keys file at path. It returns nil for an empty path.
func OpenKeyring(path string) (*Keyring, error) {
	if path == "" {
		return nil, nil
	}
	keyring := &Keyring{path: path}
	return keyring, keyring.loadKeys()
}

func (k *Keyring) loadKeys() error {
	k.loadedAt = time.Now()
	data, err := os.ReadFile(k.path)
	if err != nil {
		return fmt.Errorf("read keys_file: %w", err)
	}
	if len(bytes.TrimSpace(data)) == 0 {
		if keys := k.keys.Swap(nil); keys != nil {
			k.suspendedKeys, k.suspendedAt = keys, time.Now()
		}
		k.loadedAt = time.Time{} // A copy usually ends at once.
		return nil
	}
	keys, err := parseKeys(k.path, data)
	if err != nil {
		return err
	}
	byDigest := make(map[string]Key, len(keys))
	for _, key := range keys {
		byDigest[key.SHA256] = key
	}
	k.keys.Store(&byDigest)
	if k.isSettled() {
		k.settledKeys.Store(&byDigest)
	} else {
		k.settledKeys.CompareAndSwap(nil, &byDigest)
		k.loadedAt = k.loadedAt.Add(-reloadInterval * 9 / 10) // The next reload is due sooner.
	}
	return nil
}

func (k *Keyring) isSettled() bool {
	minAge := settleDuration
	if canHaveWriter(k.path) { // Before Stat, so that a copy that has ended since the read is recent.
		minAge = maxRewriteDuration
	}
	info, err := os.Stat(k.path)
	if err != nil {
		return false
	}
	age := time.Since(info.ModTime())
	return age < 0 || age >= minAge // A file server's clock can be ahead.
}

func (k *Keyring) findSettledKey(digest string) (key Key, isFound bool) {
	if keys := k.settledKeys.Load(); keys != nil {
		key, isFound = (*keys)[digest]
	}
	return key, isFound
}

func (k *Keyring) reloadIfDue() {
	if !k.reloadMutex.TryLock() {
		return
	}
	defer k.reloadMutex.Unlock()
	if time.Since(k.loadedAt) >= reloadInterval {
		if k.loadError = k.loadKeys(); k.loadError != nil {
			if time.Since(k.suspendedAt) < maxRewriteDuration {
				k.keys.CompareAndSwap(nil, k.suspendedKeys)
			}
			slog.Error("the keys file is invalid, so the previous keys remain in effect", "error", k.loadError)
		}
	}
}

// Run reloads the file until ctx ends, so that a node without requests misses no version of it.
func (k *Keyring) Run(ctx context.Context) {
	for k != nil {
		select {
		case <-time.After(reloadInterval / 2):
			k.reloadIfDue()
		case <-ctx.Done():
			return
		}
	}
}

// GetFailure returns why the keys in effect may differ from the file, or nil.
func (k *Keyring) GetFailure() error {
	if k == nil {
		return nil
	}
	k.reloadIfDue()
	k.reloadMutex.Lock()
	defer k.reloadMutex.Unlock()
	if k.loadError == nil && k.keys.Load() == nil {
		return errEmptyKeysFile
	}
	return k.loadError
}

// HasKey reports whether secret is that of a key in effect.
func (k *Keyring) HasKey(secret string) (isFound bool) {
	if k != nil {
		if keys := k.keys.Load(); keys != nil {
			_, isFound = (*keys)[hashSecret(secret)]
		}
	}
	return isFound
}

// Authenticate returns the principal of a request, given its secret and its X-Scope-OrgID header.
func (k *Keyring) Authenticate(secret, requestedTenant string, scope Scope) (Principal, error) {
	if k == nil {
		tenant := cmp.Or(requestedTenant, DefaultTenant)
		return Principal{Tenant: tenant}, ValidateTenant(tenant)
	}
	k.reloadIfDue()
	keys := k.keys.Load()
	if keys == nil {
		return Principal{}, errEmptyKeysFile
	}
	digest := hashSecret(secret)
	key, isFound := (*keys)[digest]
	settledKey, isSettled := k.findSettledKey(digest)
	switch {
	case secret == "":
		return Principal{}, model.Errorf(model.CodeUnauthenticated, `the request has no "Authorization: Bearer" API key`)
	case isSettled && scope == ScopeIngest && slices.Contains(settledKey.Scopes, scope) &&
		!slices.Contains(key.Scopes, scope), // A sender drops its batch after 401 or 403.
		isSettled && isFound && key.Tenant != settledKey.Tenant: // The file can end within the name.
		return Principal{}, model.Errorf(model.CodeUnavailable,
			"the API key has just been removed or changed in the node's keys file")
	case !isFound:
		return Principal{}, model.Errorf(model.CodeUnauthenticated, "the API key is unknown or revoked")
	case !slices.Contains(key.Scopes, scope):
		return key.getPrincipal(), model.Errorf(model.CodePermissionDenied, "the API key has scopes=%v, but the request needs scope=%s",
			key.Scopes, scope)
	case requestedTenant != "" && requestedTenant != key.Tenant:
		return key.getPrincipal(), model.Errorf(model.CodePermissionDenied, "the API key does not belong to X-Scope-OrgID=%.200q",
			requestedTenant)
	}
	return key.getPrincipal(), nil
}
