package catalog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	snapshotIDVersion  = 1
	snapshotIDMACBytes = 10
)

var (
	errNoEpoch      = model.Errorf(model.CodeUnavailable, "the cluster has not sealed an epoch yet")
	errSnapshotGone = model.Errorf(model.CodeGone, "the snapshot has expired or was released")
)

// SnapshotReference is the content of a snapshot ID.
type SnapshotReference struct {
	// CatalogIndex is the index of the pin command, or of the seal. A node applies it before it resolves the reference.
	CatalogIndex uint64
	// UnpinnedEpoch is the epoch of a read without a snapshot. It is zero for a pin.
	UnpinnedEpoch model.EpochNumber
}

// formatSnapshotID signs the ID for one tenant. The signature tells an expired ID from an unknown one
// without any record of expired pins.
func formatSnapshotID(secret []byte, tenant string, reference SnapshotReference) string {
	payload := binary.AppendUvarint([]byte{snapshotIDVersion}, reference.CatalogIndex)
	payload = binary.AppendUvarint(payload, uint64(reference.UnpinnedEpoch))
	mac := hmac.New(sha256.New, secret)
	mac.Write(append(wire.AppendBytes(nil, tenant), payload...))
	return hex.EncodeToString(append(payload, mac.Sum(nil)[:snapshotIDMACBytes]...))
}

// ParseSnapshotID returns the content of id, or CodeNotFound if this cluster did not issue it to tenant.
func (s *State) ParseSnapshotID(tenant, id string) (SnapshotReference, error) {
	secret := s.GetCluster().Secret
	if secret == nil {
		return SnapshotReference{}, errNoEpoch
	}
	id = strings.ToLower(strings.TrimSpace(id))
	decoded, _ := hex.DecodeString(id) // The comparison below rejects every malformed ID.
	reader := wire.NewReader(decoded)
	reader.ReadFixed(1)
	reference := SnapshotReference{CatalogIndex: reader.ReadUvarint(), UnpinnedEpoch: model.EpochNumber(reader.ReadUvarint())}
	if !hmac.Equal([]byte(id), []byte(formatSnapshotID(secret, tenant, reference))) {
		return SnapshotReference{}, model.Errorf(model.CodeNotFound, "snapshot=%.80q does not exist", id)
	}
	return reference, nil
}

// GetSnapshot returns the referenced snapshot, or CodeGone. The state must have applied reference.CatalogIndex.
func (s *State) GetSnapshot(tenant string, reference SnapshotReference) (Snapshot, error) {
	s.mutex.RLock()
	epoch, secret := s.getEpoch(reference.UnpinnedEpoch), s.Cluster.Secret
	entry, isPinned := s.pins[reference.CatalogIndex]
	if isPinned {
		epoch = s.getEpoch(entry.Epoch)
	}
	s.mutex.RUnlock()
	if epoch == nil {
		return Snapshot{}, errSnapshotGone
	}
	if err := checkEpochVersion(epoch); err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{ID: formatSnapshotID(secret, tenant, reference), Tenant: tenant, Epoch: epoch, ExpiresAt: entry.ExpiresAt}
	if !isPinned {
		snapshot.ExpiresAt = epoch.SealedAt + int64(RecentEpochLifetime)
	}
	return snapshot, nil
}

// GetNewestSnapshot returns an unpinned snapshot of the newest epoch, which is readable for RecentEpochLifetime.
func (s *State) GetNewestSnapshot(tenant string) (Snapshot, error) {
	epoch := s.GetNewestEpoch()
	if epoch == nil {
		return Snapshot{}, errNoEpoch
	}
	return s.GetSnapshot(tenant, SnapshotReference{CatalogIndex: epoch.CatalogIndex, UnpinnedEpoch: epoch.Number})
}
