package coverage

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// bytesPerInstance is the memory of an instance with three origins.
	bytesPerInstance = 500
	// bytesPerFactName is the memory of an entry of partitionView.facts.
	bytesPerFactName = 128
	// minChangeBytes is the least that the changes have for an instance.
	minChangeBytes = 8
	// partitionCacheDivisor gives the share of Options.CacheBytes that the views have.
	partitionCacheDivisor = 2
)

const (
	fullBuildLockCount   = 256
	fullBuildLockTimeout = 5 * time.Second
)

var (
	errSpilled          = errors.New("a spill has removed streams since the preceding view")
	errTooManyInstances = errors.New("the view exceeds its limit of instances")
)

// partitionKey identifies one partition of a tenant's services under one epoch.
type partitionKey struct {
	Tenant    string            `cbor:"1,keyasint"`
	Partition int               `cbor:"2,keyasint"`
	Epoch     model.EpochNumber `cbor:"3,keyasint"`
	// RecoveryEpoch is that of the catalog.Epoch. No view or changeLog is derived from one with another value.
	RecoveryEpoch model.EpochNumber `cbor:"4,keyasint,omitempty"`
	// CountsUndeclared is true from model.Version070 on. See undeclaredSenders.
	CountsUndeclared bool `cbor:"5,keyasint,omitempty"`
}

// partitionView is the join of what all shards have about the services of one partition. It is immutable, and shares
// what has not changed with the view from which it was derived.
type partitionView struct {
	epoch          model.EpochNumber
	cuts           []uint64
	clock          epochClock
	services       []serviceView
	indexes        sharedMap[string, int] // Into services, by name.
	closures       sharedMap[progress.Sender, progress.Tick]
	facts          sharedMap[uint64, nameFacts] // Of the whole tenant, by getFactKey.
	pendingByShard sharedMap[model.ShardID, pendingTimes]

	entryCount int // Of its services and instances.
	// step is nil if the view has all services of the partition.
	step *partitionStep

	isRequested atomic.Bool // Otherwise only RunPrefetch has used it.

	signals       [originSetCount]cache.Lazy[*signalIndex]
	pendingLimits cache.Lazy[*[model.SignalCount]pendingLimit]
}

type serviceView struct {
	name      string
	instances []*instance
	indexes   sharedMap[string, int] // Into instances, by name.
	ownsSlice bool                   // No earlier view shares instances.
	// forgottenSignals has the signals of which a shard has removed an open origin.
	forgottenSignals signalSet

	brief, detailed cache.Lazy[[]signalSummary]
}

// instance is one process of a service, or one source that declares watermarks.
type instance struct {
	name         string
	hostLength   int
	epoch        model.EpochNumber   // Of the view that created this copy.
	origins      []progress.Progress // By signal, or nil without any.
	declarations []declaration       // Sorted by compareDeclarations.
}

// sharedMap is a map that is copied at the first write of each view.
type sharedMap[Key comparable, Value any] struct {
	values  map[Key]Value
	isOwned bool
}

func (m *sharedMap[Key, Value]) set(key Key, value Value) {
	if m.values == nil {
		m.values = map[Key]Value{}
	} else if !m.isOwned {
		m.values = maps.Clone(m.values)
	}
	m.values[key], m.isOwned = value, true
}

// getService returns a modifiable service of a view that no reader has yet.
func (v *partitionView) getService(serviceName []byte) *serviceView {
	index, exists := v.indexes.values[string(serviceName)]
	if !exists {
		index, v.services = len(v.services), append(v.services, serviceView{name: string(serviceName)})
		v.indexes.set(v.services[index].name, index)
		v.entryCount++
	}
	return &v.services[index]
}

// getInstance returns a modifiable instance of a view that no reader has yet.
func (v *partitionView) getInstance(serviceName, name []byte, hostLength int) *instance {
	service := v.getService(serviceName)
	if !service.ownsSlice {
		service.instances, service.ownsSlice = slices.Clone(service.instances), true
	}
	index, exists := service.indexes.values[string(name)]
	if !exists {
		index = len(service.instances)
		service.instances = append(service.instances, &instance{name: string(name), epoch: v.epoch})
		service.indexes.set(service.instances[index].name, index)
		v.entryCount++
	}
	result := service.instances[index]
	if result.epoch != v.epoch {
		result = &instance{
			result.name, result.hostLength, v.epoch, slices.Clone(result.origins), slices.Clone(result.declarations),
		}
		service.instances[index] = result
	}
	result.hostLength = max(result.hostLength, hostLength)
	return result
}

func (i *instance) joinOrigin(signal model.Signal, added *progress.Progress) {
	if i.origins == nil {
		i.origins = make([]progress.Progress, model.SignalCount)
	}
	i.origins[signal].Join(added)
}

func (i *instance) setDeclaration(addedDeclaration declaration) {
	index, exists := slices.BinarySearchFunc(i.declarations, addedDeclaration, compareDeclarations)
	if i.declarations == nil {
		i.declarations = make([]declaration, 0, model.SignalCount)
	}
	if !exists {
		i.declarations = slices.Insert(i.declarations, index, addedDeclaration)
	}
	i.declarations[index] = addedDeclaration
}

// applyChanges returns errTooManyInstances once v has more than maxEntryCount services and instances.
func (v *partitionView) applyChanges(responses [][]byte, maxEntryCount int) error {
	return readChanges(responses, func(current *change) error {
		switch {
		case current.kind == changeClosure:
			v.closures.set(current.sender, max(current.tick, v.closures.values[current.sender]))
		case current.kind == changePendingTimes:
			v.pendingByShard.set(current.shard, current.pending)
		case len(current.service) == 0:
			v.addFacts(current.origins)
		case v.step != nil && !v.step.services[string(current.service)]:
		case current.kind == changeDeclaration:
			v.getInstance(current.service, current.source, len(current.source)).setDeclaration(current.declaration)
		default:
			v.addOrigins(current.signal, current.origins, current.source, maxEntryCount)
		}
		if v.entryCount > maxEntryCount {
			return errTooManyInstances
		}
		return nil
	})
}

// addOrigins joins run. declaringSource, if not nil, has closed those origins by its first watermark. That speaks only
// for its own host, and for the origins that it alone has carried.
func (v *partitionView) addOrigins(signal model.Signal, run progress.Run, declaringSource []byte, maxEntryCount int) {
	for origin := range run.Origins() {
		if v.entryCount > maxEntryCount {
			return
		}
		if origin.IsClosed && string(origin.Instance) == progress.ForgottenInstance {
			v.getService(origin.Service).forgottenSignals |= 1 << signal
			continue
		}
		if host := origin.Instance[:origin.HostLength]; declaringSource != nil && origin.Sender != 0 && len(host) > 0 &&
			!bytes.Equal(host, declaringSource) {
			origin.IsClosed, origin.IsTakenOver = false, origin.IsClosed
		}
		v.getInstance(origin.Service, origin.Instance, origin.HostLength).joinOrigin(signal, &origin.Progress)
	}
}

// visitServices calls visit for the named services, or for all if names is empty, in any order.
func (v *partitionView) visitServices(names []string, visit func(*serviceView)) {
	if len(names) == 0 {
		for index := range v.services {
			visit(&v.services[index])
		}
	}
	for _, name := range names {
		if index, exists := v.indexes.values[name]; exists {
			visit(&v.services[index])
		}
	}
}

func newFullBuildLocks() (locks [fullBuildLockCount]*semaphore.Weighted) {
	for index := range locks {
		locks[index] = semaphore.NewWeighted(1)
	}
	return locks
}

func (s *Service) getFullBuildLock(tenant string) *semaphore.Weighted {
	return s.fullBuildLocks[xxh3.HashString(tenant)%fullBuildLockCount]
}

// lockFullBuild serializes the requests of tenant that build views from whole tables. A view that exceeds the cache is
// built by every request, so concurrent ones would multiply its memory. The lock expires after fullBuildLockTimeout, so
// that a stalled read of a part or a peer does not block the other requests.
func (s *Service) lockFullBuild(ctx context.Context, tenant string) (unlock func(), err error) {
	lock := s.getFullBuildLock(tenant)
	if err := lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(fullBuildLockTimeout, func() { lock.Release(1) })
	return func() {
		if timer.Stop() {
			lock.Release(1)
		}
	}, nil
}

// getPartition returns the view of a partition. It derives that from an earlier epoch's if possible. The error is a
// *largePartitionError if the view would exceed the cache.
func (s *Service) getPartition(ctx context.Context, epoch *epochState, partition int) (*partitionView, error) {
	key := epoch.getPartitionKey(partition)
	return s.partitions.GetOrCompute(ctx, key, func(ctx context.Context) (view *partitionView, _ int64, err error) {
		previous := s.findPrecedingPartition(key)
		if previous.cuts != nil {
			view, err = s.derivePartition(ctx, key, epoch, previous)
		}
		if previous.cuts == nil || errors.Is(err, errSpilled) || errors.Is(err, errTooManyInstances) {
			view, err = s.buildPartition(ctx, key, epoch)
		}
		if err != nil {
			return nil, 0, err
		}
		return view, int64((view.entryCount+1)*bytesPerInstance + len(view.facts.values)*bytesPerFactName), nil
	})
}

func (s *Service) getMaxCachedEntryCount() int {
	return int(s.options.CacheBytes / partitionCacheDivisor / bytesPerInstance)
}

func (s *Service) buildPartition(ctx context.Context, key partitionKey, epoch *epochState) (*partitionView, error) {
	responses, err := s.fetchChanges(ctx, key, nil, epoch.Cuts)
	if err != nil {
		return nil, err
	}
	view, maxEntryCount := newPartitionView(epoch), s.getMaxCachedEntryCount()
	maxBytes := int64(min(countBytes(responses)/minChangeBytes, maxEntryCount)) * bytesPerInstance
	err = useMemoryIfLarge(ctx, maxBytes, func(context.Context) error {
		return view.applyChanges(responses, maxEntryCount)
	})
	if errors.Is(err, errTooManyInstances) {
		return nil, &largePartitionError{responses}
	}
	return view, err
}

// useMemoryIfLarge is admission.UseMemory, but keeps the builds of small tenants out of its queue.
func useMemoryIfLarge(ctx context.Context, sizeBytes int64, work func(context.Context) error) error {
	const minReservedBytes = 1 << 20
	if sizeBytes < minReservedBytes {
		return work(ctx)
	}
	return admission.UseMemory(ctx, sizeBytes, work)
}

func newPartitionView(epoch *epochState) *partitionView {
	return &partitionView{epoch: epoch.Number, cuts: epoch.Cuts, clock: epoch.Clock}
}

func (s *Service) derivePartition(
	ctx context.Context, key partitionKey, epoch *epochState, previous *partitionView,
) (*partitionView, error) {
	responses, err := s.fetchChanges(ctx, key, previous.cuts, epoch.Cuts)
	if err != nil {
		return nil, err
	}
	view := newPartitionView(epoch)
	view.services, view.entryCount = make([]serviceView, len(previous.services)), previous.entryCount
	view.indexes.values, view.closures.values = previous.indexes.values, previous.closures.values
	view.facts.values, view.pendingByShard.values = previous.facts.values, previous.pendingByShard.values
	for index := range view.services {
		service, sharedView := &view.services[index], &previous.services[index]
		service.name, service.instances, service.indexes.values = sharedView.name, sharedView.instances,
			sharedView.indexes.values
		service.forgottenSignals = sharedView.forgottenSignals
	}
	return view, view.applyChanges(responses, s.getMaxCachedEntryCount())
}

// findPrecedingPartition returns the newest cached view up to key, or an empty one.
func (s *Service) findPrecedingPartition(key partitionKey) *partitionView {
	const maxEpochDistance = 600 // About the interval between two spills.
	for range min(key.Epoch, maxEpochDistance) {
		if view, exists := s.partitions.Get(key); exists {
			return view
		}
		key.Epoch--
	}
	return &partitionView{}
}
