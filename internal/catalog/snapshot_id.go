package catalog

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// snapshotIDVersion is 0 because release 0.3.0, which wrote 2, answers 410 for lower values but accepts higher ones.
	snapshotIDVersion    = 0
	snapshotIDVersion030 = 2
	snapshotIDMACBytes   = 10
)

var (
	errNoEpoch      = model.Errorf(model.CodeUnavailable, "the cluster has not sealed an epoch yet")
	errSnapshotGone = model.Errorf(model.CodeGone, "the snapshot has expired or was released")
	errOtherRules   = model.Errorf(model.CodeGone, "the snapshot predates an upgrade or rollback that changed "+
		"query results (a node of another release issued it); create a new snapshot")
)

// SnapshotReference is the content of a snapshot ID.
type SnapshotReference struct {
	// CatalogIndex is the index of the pin command, or of the seal. A node applies it before it resolves the reference.
	CatalogIndex uint64
	// UnpinnedEpoch is the epoch of a read without a snapshot. It is zero for a pin.
	UnpinnedEpoch model.EpochNumber
	Ordinal       uint8 // Of a pin within its command.
	// Delay is Snapshot.Delay of an unpinned epoch. The catalog stores that of a pin.
	Delay time.Duration
	// foreignIssuer is the release that issued the ID, or zero for issuerVersion.
	foreignIssuer model.ClusterVersion
	// sealCheck, if nonzero, is that of the snapshot's epoch. Old copies of all directories issue CatalogIndex again.
	sealCheck uint32
}

func (e *Epoch) getSealCheck() uint32 { return uint32(e.SealedAt/int64(time.Microsecond)) | 1 }

// formatSnapshotID signs the ID for one tenant. The signature tells an expired ID from an unknown one
// without any record of expired pins.
func formatSnapshotID(secret []byte, tenant string, reference SnapshotReference, epoch *Epoch) string {
	payload := wire.AppendUvarints([]byte{snapshotIDVersion}, uint64(cmp.Or(reference.foreignIssuer, issuerVersion)),
		reference.CatalogIndex, uint64(reference.UnpinnedEpoch), uint64(reference.Ordinal), uint64(reference.Delay),
		uint64(epoch.getSealCheck()))
	return hex.EncodeToString(append(payload, signSnapshotID(secret, tenant, payload)...))
}

func signSnapshotID(secret []byte, tenant string, payload []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(append(wire.AppendBytes(nil, tenant), payload...))
	return mac.Sum(nil)[:snapshotIDMACBytes]
}

// ParseSnapshotID returns the content of id, or CodeNotFound if this cluster did not issue it to tenant.
func (s *State) ParseSnapshotID(tenant, id string) (SnapshotReference, error) {
	secret := s.GetCluster().Secret
	if secret == nil {
		return SnapshotReference{}, errNoEpoch
	}
	id = strings.ToLower(strings.TrimSpace(id))
	idBytes, err := hex.DecodeString(id)
	payload := idBytes[:max(len(idBytes)-snapshotIDMACBytes, 0)]
	if err != nil || !hmac.Equal(idBytes[len(payload):], signSnapshotID(secret, tenant, payload)) {
		return SnapshotReference{}, model.Errorf(model.CodeNotFound, "snapshot=%.80q does not exist", id)
	}
	reader := wire.NewReader(payload)
	issuer := model.Version030
	switch reader.ReadUvarint() {
	case snapshotIDVersion:
		issuer = model.ClusterVersion(reader.ReadUvarint())
	case snapshotIDVersion030:
	default:
		return SnapshotReference{}, errOtherRules
	}
	if issuer == issuerVersion {
		issuer = 0
	}
	return SnapshotReference{
		CatalogIndex: reader.ReadUvarint(), UnpinnedEpoch: model.EpochNumber(reader.ReadUvarint()),
		Ordinal: uint8(reader.ReadUvarint()), Delay: time.Duration(reader.ReadUvarint()),
		foreignIssuer: issuer, sealCheck: uint32(reader.ReadUvarint()),
	}, nil
}

// GetSnapshot returns the referenced snapshot, or CodeGone. The state must have applied reference.CatalogIndex.
func (s *State) GetSnapshot(tenant string, reference SnapshotReference) (Snapshot, error) {
	snapshot := s.findSnapshot(tenant, reference)
	if snapshot.Epoch == nil || reference.isOfOtherHistory(snapshot.Epoch) {
		return Snapshot{}, errSnapshotGone
	}
	snapshot.foreignIssuer = reference.foreignIssuer
	if snapshot.IsIssuedBefore(minIssuerVersion) || snapshot.foreignIssuer > issuerVersion {
		return Snapshot{}, errOtherRules
	}
	if err := checkEpochVersion(snapshot.Epoch); err != nil {
		return Snapshot{}, err
	}
	snapshot.ID, snapshot.Tenant = formatSnapshotID(s.GetCluster().Secret, tenant, reference, snapshot.Epoch), tenant
	snapshot.RetainedFrom = s.getRetainedFrom(snapshot.Epoch, tenant)
	return snapshot, nil
}

// FormatPinID returns the ID of a pin of the epoch of snapshot. s need not have applied that pin.
func (s *State) FormatPinID(snapshot Snapshot, reference SnapshotReference) string {
	return formatSnapshotID(s.GetCluster().Secret, snapshot.Tenant, reference, snapshot.Epoch)
}

func (r SnapshotReference) isOfOtherHistory(epoch *Epoch) bool {
	return r.sealCheck != 0 && r.sealCheck != epoch.getSealCheck()
}

// CheckHistory returns CodeGone if reference has the index of a pin that this catalog has not issued it for.
func (s *State) CheckHistory(tenant string, reference SnapshotReference) error {
	if epoch := s.findSnapshot(tenant, reference).Epoch; epoch != nil && reference.isOfOtherHistory(epoch) {
		return errSnapshotGone
	}
	return nil
}

// findSnapshot returns the Epoch, ExpiresAt, Delay and Analysis of a snapshot, or the zero value.
func (s *State) findSnapshot(tenant string, reference SnapshotReference) Snapshot {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	snapshot := s.resolveReference(tenant, reference)
	if snapshot.Epoch != nil {
		snapshot.Analysis = s.findFreshAnalysis(tenant, snapshot.Epoch)
	}
	return snapshot
}

func (c *contents) resolveReference(tenant string, reference SnapshotReference) Snapshot {
	if epoch := c.getTenantEpoch(tenant, reference.UnpinnedEpoch); epoch != nil {
		return Snapshot{Epoch: epoch, ExpiresAt: epoch.SealedAt + int64(RecentEpochLifetime), Delay: reference.Delay}
	}
	pins := c.pins[tenant]
	if groupIndex, batchIndex, exists := pins.findPin(reference.CatalogIndex, reference.Ordinal); exists {
		group := &pins.Groups[groupIndex]
		batch := &group.Batches[batchIndex]
		return Snapshot{Epoch: c.getEpoch(group.Epoch), ExpiresAt: pins.getExpiryTime(*batch, reference.Ordinal), Delay: batch.Delay}
	}
	return Snapshot{}
}

// GetNewestSnapshot returns an unpinned snapshot of GetVisibleEpoch, which is readable for RecentEpochLifetime.
// requestTime is the cluster time at which the read began, in Unix nanoseconds, or zero if that is unknown.
func (s *State) GetNewestSnapshot(tenant string, requestTime int64) (Snapshot, error) {
	s.mutex.RLock()
	epoch, newest := s.getVisibleEpoch(tenant), s.getNewestEpoch()
	s.mutex.RUnlock()
	if epoch == nil {
		return Snapshot{}, errNoEpoch
	}
	return s.GetSnapshot(tenant, SnapshotReference{
		CatalogIndex: epoch.CatalogIndex, UnpinnedEpoch: epoch.Number, Delay: epoch.getDelay(newest, requestTime),
	})
}
