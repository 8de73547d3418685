package coverage

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	readCoverageMethod = "coverage.read.v2"
	// readCoverageBackoff is the time after a failure of GetReadCoverage in which it fails at once for that tenant.
	readCoverageBackoff = 5 * time.Second
)

// ReadCoverage is the lowest Coverage among the services that a read of one signal selects.
type ReadCoverage struct {
	Status         Status `cbor:"1,keyasint,omitempty"`
	CoveredThrough int64  `cbor:"2,keyasint"`
	IsEstimated    bool   `cbor:"3,keyasint,omitempty"`
	ServiceCount   int    `cbor:"4,keyasint,omitempty"` // Of those with an origin of the signal.
}

// String returns the status, or for a covered read "complete" or "estimated".
func (r ReadCoverage) String() string {
	switch {
	case r.Status != StatusCovered:
		return r.Status.String()
	case r.IsEstimated:
		return "estimated"
	default:
		return "complete"
	}
}

// Add lowers r to other where that is lower.
func (r *ReadCoverage) Add(other ReadCoverage) {
	r.Status, r.CoveredThrough = max(r.Status, other.Status), min(r.CoveredThrough, other.CoveredThrough)
	r.IsEstimated, r.ServiceCount = r.IsEstimated || other.IsEstimated, r.ServiceCount+other.ServiceCount
}

type readParameters struct {
	Window model.TimeRange `cbor:"1,keyasint"`
	Signal model.Signal    `cbor:"2,keyasint,omitempty"`
	// IsUnpinned lets a large partition answer under an epoch of the last few seconds.
	IsUnpinned bool       `cbor:"3,keyasint,omitempty"`
	Loss       windowLoss `cbor:"4,keyasint"`
}

type readKey struct {
	tenant   string
	epoch    model.EpochNumber
	services xxh3.Uint128
	readParameters
}

// GetReadCoverage returns the coverage of window for signal of the distinct services, or of all if there are none. It is meant
// to accompany a query, and so backs off after a failure, including the end of ctx with the cause context.DeadlineExceeded.
func (s *Service) GetReadCoverage(
	ctx context.Context, snapshot catalog.Snapshot, signal model.Signal, services []string, window model.TimeRange,
) (ReadCoverage, error) {
	isUnpinned := snapshot.ExpiresAt == snapshot.Epoch.SealedAt+int64(catalog.RecentEpochLifetime)
	parameters := readParameters{window, signal, isUnpinned, s.findLoss(snapshot, window)}
	key := readKey{snapshot.Tenant, snapshot.Epoch.Number, xxh3.Hash128(wire.Marshal(services)), parameters}
	return s.reads.GetOrCompute(ctx, key, func(ctx context.Context) (result ReadCoverage, sizeBytes int64, _ error) {
		if failedAt, exists := s.readFailures.Get(key.tenant); exists && time.Since(failedAt) < readCoverageBackoff {
			return result, 0, model.Errorf(model.CodeUnavailable, "the coverage of tenant=%q has just failed", key.tenant)
		}
		responses, err := callPartitions(ctx, s, readCoverageMethod, snapshot, services, key.readParameters)
		if err != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
			s.readFailures.Put(key.tenant, time.Now(), int64(len(key.tenant)))
		}
		result.CoveredThrough = min(window.End, snapshot.Epoch.SealedAt)
		for index := 0; index < len(responses) && err == nil; index++ {
			var partial ReadCoverage
			err = wire.Unmarshal(responses[index], &partial)
			result.Add(partial)
		}
		if result.ServiceCount < max(len(services), 1) { // The first records of a signal can be late.
			result.Add(ReadCoverage{CoveredThrough: ComputeFirstRecordsTime(snapshot, signal), IsEstimated: true})
		}
		if lossTime := key.Loss.StartTime; lossTime != 0 {
			result.Add(ReadCoverage{Status: StatusLost, CoveredThrough: lossTime})
		}
		if result.CoveredThrough < window.End {
			result.Status = max(result.Status, StatusNotYetDue)
		}
		result.IsEstimated = result.IsEstimated || key.Loss.IsPossible
		const entryBytes = 128
		return result, int64(entryBytes + len(key.tenant)), err
	})
}

// ComputeFirstRecordsTime returns the time through which snapshot covers signal for a service that has no origin of it.
func ComputeFirstRecordsTime(snapshot catalog.Snapshot, signal model.Signal) int64 {
	return newClock(snapshot).Silence[signal].Time - int64(LatenessBound)
}

func (s *Service) handleReadCoverage(ctx context.Context, request partitionRequest[readParameters]) (ReadCoverage, error) {
	views := make([]*partitionView, len(request.Selections))
	err := admission.ForEach(ctx, len(views), len(views), func(ctx context.Context, index int) (err error) {
		views[index], err = s.getViewForRead(ctx, &request, request.Selections[index].Partition)
		return err
	})
	result := ReadCoverage{CoveredThrough: math.MaxInt64}
	for index := 0; index < len(views) && err == nil; index++ {
		view := views[index]
		view.visitServices(request.Selections[index].Services, func(service *serviceView) {
			summaries := view.summarizeService(service, false)
			for index := range summaries {
				if summary := &summaries[index]; summary.signal == request.Parameters.Signal {
					var coverage Coverage
					coverage.checkWindow(view.clock.Reported, request.Parameters.Window, summary, possibleOrigins)
					coverage.applyLoss(request.Parameters.Loss, request.Parameters.Window, summary.clockLead)
					result.Add(ReadCoverage{coverage.Status, coverage.CoveredThrough, coverage.IsEstimated, 1})
				}
			}
		})
	}
	return result, err
}

// getViewForRead is getPartition at a bounded cost: the views of a large fleet would otherwise be derived for every epoch.
func (s *Service) getViewForRead(ctx context.Context, request *partitionRequest[readParameters], partition int) (*partitionView, error) {
	const minReusedEntryCount, maxReusedEpochCount = 500, 10
	epoch := &request.Epoch
	view := s.findPrecedingPartition(epoch.getPartitionKey(partition))
	if request.Parameters.IsUnpinned && view.entryCount >= minReusedEntryCount && epoch.Number-view.epoch <= maxReusedEpochCount {
		return view, nil
	}
	if view.cuts == nil {
		unlock, err := s.lockFullBuild(ctx, epoch.Tenant)
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	view, err := s.getPartition(ctx, epoch, partition)
	if _, isLarge := errors.AsType[*largePartitionError](err); isLarge {
		return nil, model.Errorf(model.CodeInvalidArgument, "partition=%d %s%d", partition, instanceLimitMarker, s.getMaxCachedEntryCount())
	}
	return view, err
}
