package erasure

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	storeKeyMethod = "erasure.store_key"
	fetchKeyMethod = "erasure.fetch_key"
	keyFileSuffix  = ".key"
	// orphanKeyLifetime is how long a key awaits the commit of its erasure.
	orphanKeyLifetime = 10 * time.Minute
)

// keyRecord is the content of a key file.
type keyRecord struct {
	ID     uint64
	Tenant string
	Key    []byte
}

func (r keyRecord) formatFileName() string { return fmt.Sprintf("%016x%s", r.ID, keyFileSuffix) }

// deriveKey gives each purpose a key of its own.
func deriveKey(key []byte, purpose string) []byte {
	digest := sha256.Sum256(slices.Concat(key, []byte(purpose)))
	return digest[:]
}

func newRuleCipher(key []byte) cipher.AEAD {
	// Neither call fails for a key of 32 bytes.
	blockCipher, _ := aes.NewCipher(deriveKey(key, "rules"))
	aead, _ := cipher.NewGCMWithRandomNonce(blockCipher)
	return aead
}

func sealRules(rules []redact.Rule, key []byte) []byte {
	return newRuleCipher(key).Seal(nil, nil, wire.Marshal(rules), nil)
}

func openMasker(erasure *catalog.Erasure, key []byte) (*redact.Masker, error) {
	var rules []redact.Rule
	data, err := newRuleCipher(key).Open(nil, nil, erasure.SealedRules, nil)
	if err != nil || wire.Unmarshal(data, &rules) != nil {
		return nil, model.Errorf(model.CodeCorrupt, "the key of erasure id=%016x does not decrypt its rules", erasure.ID)
	}
	masker, err := redact.Compile(rules, deriveKey(key, "masks"))
	if err != nil {
		return nil, err
	}
	values, err := openValues(erasure.SealedValues, key)
	if err != nil {
		return nil, model.Errorf(model.CodeCorrupt, "the key of erasure id=%016x does not decrypt its values",
			erasure.ID)
	}
	selector := &erasure.Selector
	scope := redact.Scope{Signals: selector.Signals, Services: selector.Services, Times: selector.Times}
	if erasure.MasksResults {
		scope.ResultTimes = erasure.GetResultSelector().Times
	}
	// A result from before the end of the scan is masked with the other derived rows.
	if erasure.Phase > catalog.ErasingRows && (erasure.MaskedRows > 0 || erasure.HasOmittedMatches) {
		scope.UnmaskedUntil, scope.HasAllValues = math.MaxInt64, !erasure.HasOmittedValues
		scope.LacksMatches = erasure.RuleDigest == 0
		if erasure.RowsMaskedAt != 0 { // A node can lag behind the newest epoch.
			scope.UnmaskedUntil = erasure.RowsMaskedAt + int64(catalog.RecentEpochLifetime/4)
		}
	}
	return masker.WithCollectedValues(values).WithScope(scope), nil
}

type keyEntry struct {
	keyRecord
	addedAt time.Time
}

// keyStore is the keys on this node's disk.
type keyStore struct {
	directory string
	// startupTenants had a key when the node started. It is immutable.
	startupTenants map[string]bool
	maskers        sync.Map // By the ID of an erasure, its loadedMasker.
	loads          singleflight.Group

	mutex   sync.Mutex
	entries map[uint64]keyEntry
}

// openKeyStore deletes a file that is incomplete or corrupt, because other nodes have the key.
func openKeyStore(directory string) (*keyStore, error) {
	store := &keyStore{directory: directory, startupTenants: map[string]bool{}, entries: map[uint64]keyEntry{}}
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return store, nil
	}
	for _, file := range files {
		var record keyRecord
		path := filepath.Join(directory, file.Name())
		if data, _ := os.ReadFile(path); strings.HasSuffix(path, keyFileSuffix) && wire.Unmarshal(data, &record) == nil &&
			file.Name() == record.formatFileName() {
			store.entries[record.ID], store.startupTenants[record.Tenant] = keyEntry{record, time.Now()}, true
		} else {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return store, err
}

// add keeps the key in memory even if the write fails, so that a full disk stops no ingest.
func (k *keyStore) add(record keyRecord) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.entries[record.ID] = keyEntry{record, time.Now()}
	if err := os.MkdirAll(k.directory, 0o700); err != nil {
		return err
	}
	err := renameio.WriteFile(filepath.Join(k.directory, record.formatFileName()), wire.Marshal(record), 0o600,
		renameio.WithTempDir(k.directory))
	return errors.Join(err, fileutil.SyncDirectory(k.directory), fileutil.SyncDirectory(filepath.Dir(k.directory)))
}

func (k *keyStore) get(id uint64) (keyRecord, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	entry, exists := k.entries[id]
	if !exists {
		return keyRecord{}, model.Errorf(model.CodeNotFound, "the node has no key of erasure id=%016x", id)
	}
	return entry.keyRecord, nil
}

func (k *keyStore) removeUnused(state *catalog.State) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for id, entry := range k.entries {
		if erasure, err := state.GetErasure(id); err == nil && erasure.IsRunning() ||
			err != nil && time.Since(entry.addedAt) < orphanKeyLifetime {
			continue
		}
		if err := os.RemoveAll(filepath.Join(k.directory, entry.formatFileName())); err != nil {
			return err
		}
		delete(k.entries, id)
		k.maskers.Delete(id)
		if err := fileutil.SyncDirectory(k.directory); err != nil {
			return err
		}
	}
	return nil
}

type loadedMasker struct {
	masker   *redact.Masker
	revision int // See getMaskerRevision.
}

// selectNeededValues returns the values that a Masker of erasure needs. The rows of senders have them with their keys.
func selectNeededValues(erasure *catalog.Erasure) []catalog.SealedValue {
	if erasure.Phase == catalog.ErasingRows && !erasure.MasksResults {
		return nil
	}
	return erasure.SealedValues
}

// getMaskerRevision rises with the phase of erasure and with the values that it needs.
func getMaskerRevision(erasure *catalog.Erasure) int {
	revision := len(selectNeededValues(erasure))
	switch {
	case erasure.Phase > catalog.ErasingRows:
		return revision + 2
	case erasure.MasksResults:
		return revision + 1
	default:
		return revision
	}
}

// getMasker returns the Masker of a running erasure, with its scope. It fetches a key that this node lacks.
func (s *Service) getMasker(ctx context.Context, erasure *catalog.Erasure) (*redact.Masker, error) {
	revision, tenantRules := getMaskerRevision(erasure), s.state.GetMasker(erasure.Selector.Tenant)
	if loaded, exists := s.keys.maskers.Load(erasure.ID); exists && loaded.(loadedMasker).revision >= revision {
		return loaded.(loadedMasker).masker.WithTenantRules(tenantRules), nil
	}
	masker, err, _ := s.keys.loads.Do(fmt.Sprint(erasure.ID, revision), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		masker, err := s.loadMasker(ctx, erasure)
		if err == nil {
			s.keys.maskers.Store(erasure.ID, loadedMasker{masker, revision})
		}
		return masker, err
	})
	if err != nil {
		return nil, err
	}
	return masker.(*redact.Masker).WithTenantRules(tenantRules), nil
}

func (s *Service) loadMasker(ctx context.Context, erasure *catalog.Erasure) (*redact.Masker, error) {
	if record, err := s.keys.get(erasure.ID); err == nil {
		if masker, err := openMasker(erasure, record.Key); err == nil {
			return masker, nil
		}
	}
	nodes := s.state.ListNodes()
	records := make(chan keyRecord, len(nodes))
	for _, node := range nodes {
		go func() { // A failure yields a record without a key.
			record, _ := member.Invoke[uint64, keyRecord](ctx, s.node, node.ID, fetchKeyMethod, erasure.ID)
			records <- record
		}()
	}
	for range nodes {
		record := <-records
		if masker, err := openMasker(erasure, record.Key); err == nil {
			if err := s.keys.add(record); err != nil {
				s.options.Logger.Warn("the key of an erasure could not be stored", "error", err)
			}
			return masker, nil
		}
	}
	return nil, model.Errorf(model.CodeUnavailable, "no reachable node has the key of erasure id=%016x; "+
		"start the nodes that are down, or cancel the erasure and start it again", erasure.ID)
}
