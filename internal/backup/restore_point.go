package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// minPointAge is the age of a restore point from which a Write begins the next. With a Write every 30 s, they are
	// up to 2 minutes apart.
	minPointAge  = 90 * time.Second
	pointTimeout = catalog.RestorePointTimeout
	// minPointWait lets a restore point that begins after pointTimeout, as after an outage, end without an error.
	minPointWait      = time.Minute
	pointPollInterval = 200 * time.Millisecond
	// A listing of the catalog is not repeated within this multiple of its duration.
	pausePerListingDuration = 20
	// maxRewrittenPartCount is the size of a backup above which each restore point is written only once.
	maxRewrittenPartCount = 50_000
	streamReadConcurrency = 4
)

var errPointPending = errors.New("the restore point is not ready for a backup")

// Shards is what a Service needs of the cluster's shards.
type Shards interface {
	FlushAll(ctx context.Context) error
	// SyncLeaders returns once each shard's leader has applied the catalog's entries from before the call.
	SyncLeaders(ctx context.Context) error
	// ReadStreams returns the encoded stream table at position, or CodeGone if epoch no longer retains it.
	ReadStreams(ctx context.Context, epoch model.EpochNumber, position model.LogPosition) ([]byte, error)
	// RestoreStreams returns once the newest epoch has the streams of another cluster's tables.
	RestoreStreams(ctx context.Context, streamTables [][]byte) error
}

// pointStreams is the stream tables of a restore point.
type pointStreams struct {
	epoch  model.EpochNumber
	tables [][]byte
}

// pointRequest describes the backup that a caller waits for.
type pointRequest struct {
	minEpoch      model.EpochNumber // Of its restore point.
	isUrgent      bool
	requiresPoint bool // A backup of just the parts that have an object does not suffice.
}

// draft is the backup of the catalog at one index.
type draft struct {
	catalogIndex uint64
	parts        []*catalog.Part
	data         []byte                // Nil while the restore point is pending.
	point        *catalog.RestorePoint // The current one, even if data is not its backup.
	isOfPoint    bool
	// isEmpty means that a cluster without a backup needs none, which would only make the next cluster await a restore.
	isEmpty bool
}

// writtenPoint describes the last backup that this node has written or found current.
type writtenPoint struct {
	*catalog.RestorePoint
	partCount int
	isOfPoint bool // See draft.
}

// GetPointTime returns the time of the last restore point that this node has backed up, or zero.
func (s *Service) GetPointTime() model.Time {
	if written := s.writtenPoint.Load(); written != nil && written.isOfPoint {
		return model.Time(written.Time)
	}
	return 0
}

// Write returns once the newest backup lists only parts that were live at some time during the call. It begins a
// restore point if one is due, and waits for it. It fails once another cluster has restored this one, and after the
// backup if a cluster that this one has restored was running since. So of two clusters that share objects, neither
// deletes any.
func (s *Service) Write(ctx context.Context) error {
	var minEpoch model.EpochNumber
	state, written := s.catalog.State(), s.writtenPoint.Load()
	if point := state.GetRestorePoint(); point != nil && point.IsBackedUp {
		remainingTime := point.LeaseTime + minPointAge - state.GetLeaseTime()
		if remainingTime <= 0 || written != nil && written.partCount > maxRewrittenPartCount {
			if err := admission.Sleep(ctx, remainingTime); err != nil {
				return err
			}
			minEpoch = point.Epoch + 1
		}
	}
	return s.writePoint(ctx, pointRequest{minEpoch: minEpoch})
}

// WriteNow is Write for a restore point with every batch that was acknowledged before the call. It returns the time of
// that, and fails without one.
func (s *Service) WriteNow(ctx context.Context) (model.Time, error) {
	if err := s.catalog.Sync(ctx); err != nil {
		return 0, err
	}
	state := s.catalog.State()
	switch {
	case state.GetNewestEpoch() == nil:
		return 0, model.Errorf(model.CodeUnavailable, "the cluster has no shards yet")
	case state.GetBackupState().AwaitsRestore:
		return 0, state.CheckRestore()
	}
	if err := s.writeCurrent(ctx, pointRequest{isUrgent: true, requiresPoint: true}); err != nil {
		return 0, err
	}
	err := s.checkOwnObjects(ctx, state.ListBackup().Parts)
	return s.GetPointTime(), err
}

// writeCurrent is writePoint for a restore point that begins after the call. It sets request.minEpoch.
func (s *Service) writeCurrent(ctx context.Context, request pointRequest) error {
	state := s.catalog.State()
	if err := s.shards.FlushAll(ctx); err != nil {
		return err
	}
	request.minEpoch = state.GetNewestEpoch().Number + 1
	return s.writePoint(ctx, request)
}

func (s *Service) writePoint(ctx context.Context, request pointRequest) error {
	startTime := s.catalog.State().GetLeaseTime()
	for {
		if err := s.writeFile(ctx, request); !errors.Is(err, errPointPending) {
			return err
		}
		if err := s.waitForPoint(ctx, request, startTime); err != nil {
			return err
		}
	}
}

// allowsPartialBackup reports whether a backup lists just the parts that have an object: while there is nothing else,
// and before the first restore point if the upload of old parts delays that, as after an upgrade.
func (r pointRequest) allowsPartialBackup(state *catalog.State, listing *catalog.BackupListing) bool {
	maxCreatedAt := state.GetLeaseTime() - pointTimeout
	isBacklog := func(entry *catalog.Part) bool {
		return entry.CreatedAt < maxCreatedAt && entry.AwaitsUpload()
	}
	return !r.requiresPoint && !listing.RequiresPoint &&
		(!state.HasRecords() && !state.HasRules() || slices.ContainsFunc(listing.Parts, isBacklog))
}

// getStreamTables returns those of the restore point of listing if it is ready for a backup, and else nil.
func (s *Service) getStreamTables(listing *catalog.BackupListing, minEpoch model.EpochNumber) [][]byte {
	streams := s.streams.Load()
	if !listing.IsComplete() || listing.UnfinishedImport != nil || streams == nil ||
		streams.epoch != listing.Point.Epoch || streams.epoch < minEpoch {
		return nil
	}
	return streams.tables
}

func (s *Service) createDraft(request pointRequest) draft {
	state := s.catalog.State()
	listing := state.ListBackup()
	result := draft{catalogIndex: listing.Index, point: listing.Point}
	if tables := s.getStreamTables(&listing, request.minEpoch); tables != nil {
		result.parts, result.data, result.isOfPoint = listing.Parts, encodePoint(&listing, tables), true
		result.isEmpty = len(result.parts) == 0 && !state.HasRules() && !request.requiresPoint
		return result
	}
	result.parts = state.ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.HasObject() })
	isRecent := listing.Point == nil || listing.Point.Epoch >= request.minEpoch
	if isRecent && request.allowsPartialBackup(state, &listing) {
		result.parts = slices.DeleteFunc(result.parts, func(entry *catalog.Part) bool { return !isRestorable(entry) })
		result.data = archive.EncodeManifest(result.parts, state.ListImportedClusters()...)
		result.isEmpty = len(result.parts) == 0
	}
	return result
}

// isRestorable reports whether a backup without a restore point lists entry.
func isRestorable(entry *catalog.Part) bool {
	return entry.IsLive() && entry.HasObject() && (entry.Kind == catalog.Rewritten || entry.Kind == catalog.Manifest)
}

// waitForPoint returns nil once createDraft would have data. startTime is on the lease clock.
func (s *Service) waitForPoint(ctx context.Context, request pointRequest, startTime time.Duration) error {
	state := s.catalog.State()
	for {
		if err := s.preparePoint(ctx, request.minEpoch, request.isUrgent); err != nil {
			return err
		}
		listedAt := time.Now()
		listing := state.ListBackup()
		if s.getStreamTables(&listing, request.minEpoch) != nil || request.allowsPartialBackup(state, &listing) {
			return nil
		}
		if listing.Point != nil {
			startTime = min(startTime, listing.Point.LeaseTime)
		}
		isLate := !request.isUrgent && listing.Point != nil && state.GetLeaseTime()-listing.Point.DueAt > pointTimeout
		if age := state.GetLeaseTime() - startTime; age > pointTimeout || age > minPointWait && isLate {
			return model.Errorf(model.CodeUnavailable, "the restore point of age=%s waits for the flush of shards=%v and "+
				"the upload of part_count=%d; until then, a restore lacks the batches since the previous one, if any",
				age.Round(time.Second), listing.UnflushedShards, listing.PendingPartCount)
		}
		if err := admission.Sleep(ctx, max(pointPollInterval, pausePerListingDuration*time.Since(listedAt))); err != nil {
			return err
		}
	}
}

// preparePoint begins a restore point unless the current one is usable, and loads its stream tables.
func (s *Service) preparePoint(ctx context.Context, minEpoch model.EpochNumber, isUrgent bool) error {
	if err := s.finishImport(ctx); err != nil {
		return err
	}
	state := s.catalog.State()
	if point := state.GetRestorePoint(); point != nil && point.Epoch >= minEpoch {
		if isUrgent && !point.IsUrgent {
			return s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{IsUrgent: true})
		}
		if err := s.loadStreams(ctx, point); !model.HasCode(err, model.CodeGone) {
			return err
		}
	}
	return s.beginPoint(ctx, isUrgent)
}

// BeginPoint begins a restore point if the cluster has one, so that all earlier parts can be merged with each other.
// It replaces no overdue one, because repeated calls would prevent every backup.
func (s *Service) BeginPoint(ctx context.Context) error {
	state := s.catalog.State()
	point := state.GetRestorePoint()
	if point == nil {
		return nil
	}
	if point.IsOverdue(state.GetLeaseTime()) {
		return model.Errorf(model.CodeConflict, "the restore point at epoch=%d awaits its backup", point.Epoch)
	}
	return s.beginPoint(ctx, false)
}

func (s *Service) beginPoint(ctx context.Context, isUrgent bool) error {
	err := s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{Begins: true, IsUrgent: isUrgent})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.epochTimeout)
	defer cancel()
	for state := s.catalog.State(); state.GetBackupState().Requested != nil; {
		if s.catalog.WaitForIndex(ctx, state.GetIndex()+1) != nil {
			return model.Errorf(model.CodeUnavailable, "no restore point has begun within timeout=%s; "+
				"while a tenant spreads its batches, that needs a report of every shard", s.epochTimeout)
		}
	}
	return nil
}

// loadStreams must run while the epoch of point is recent, which can end before its parts are uploaded.
func (s *Service) loadStreams(ctx context.Context, point *catalog.RestorePoint) error {
	if loaded := s.streams.Load(); loaded != nil && loaded.epoch == point.Epoch {
		return nil
	}
	tables := make([][]byte, len(point.Cuts))
	err := admission.ForEach(ctx, len(tables), streamReadConcurrency, func(ctx context.Context, index int) (err error) {
		position := model.LogPosition{Shard: model.ShardID(index), Index: point.Cuts[index]}
		tables[index], err = s.shards.ReadStreams(ctx, point.Epoch, position)
		return err
	})
	if err == nil {
		s.streams.Store(&pointStreams{point.Epoch, tables})
	}
	return err
}
