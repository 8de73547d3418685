package coverage

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// bytesPerInstance is the memory of an instance and of the judgements of its origins.
const bytesPerInstance = 640

// partitionKey identifies one partition of a tenant's services under one epoch.
type partitionKey struct {
	Tenant    string            `cbor:"1,keyasint"`
	Partition int               `cbor:"2,keyasint"`
	Epoch     model.EpochNumber `cbor:"3,keyasint"`
}

// partitionView is the join of what all shards have about the services of one partition. It is immutable, and shares
// what has not changed with the view from which it was derived.
type partitionView struct {
	epoch    model.EpochNumber
	cuts     []uint64
	clock    clock
	services map[string]*serviceView
}

type serviceView struct {
	instances   []*instance
	indexes     map[string]int // Into instances, by name.
	ownsSlice   bool           // No earlier view shares instances.
	ownsIndexes bool

	judged     sync.Once
	judgements [model.SignalCount][]judgement // Nil for a signal that the service has not sent.
}

// instance is one process of a service, or one source that declares watermarks.
type instance struct {
	name         string
	hostLength   int
	epoch        model.EpochNumber // Of the view that created this copy.
	origins      [model.SignalCount]progress.Progress
	declarations []declaration
}

// getInstance returns a modifiable instance of a view that no reader has yet.
func (v *partitionView) getInstance(serviceName, name []byte, hostLength int) *instance {
	service := v.services[string(serviceName)]
	if service == nil {
		service = &serviceView{indexes: map[string]int{}}
		v.services[string(serviceName)] = service
	}
	if !service.ownsSlice {
		service.instances, service.ownsSlice = slices.Clone(service.instances), true
	}
	index, found := service.indexes[string(name)]
	if !found {
		if !service.ownsIndexes {
			service.indexes, service.ownsIndexes = maps.Clone(service.indexes), true
		}
		index = len(service.instances)
		service.instances = append(service.instances, &instance{name: string(name), epoch: v.epoch})
		service.indexes[service.instances[index].name] = index
	}
	result := service.instances[index]
	if result.epoch != v.epoch {
		result = new(*result)
		result.epoch, service.instances[index] = v.epoch, result
	}
	result.hostLength = max(result.hostLength, hostLength)
	return result
}

func (v *partitionView) apply(added *changes) error {
	for signal, run := range added.Origins {
		for origin := range run.Origins() {
			v.getInstance(origin.Service, origin.Instance, origin.HostLength).origins[signal].Join(&origin.Progress)
		}
	}
	reader := wire.NewReader(added.Declarations)
	for len(reader.Remaining()) > 0 {
		service, name := reader.ReadBytes(), reader.ReadBytes()
		declarations := make([]declaration, reader.ReadCount())
		for index := range declarations {
			declarations[index].read(&reader)
		}
		v.getInstance(service, name, len(name)).declarations = declarations
	}
	return reader.Err()
}

// visitServices calls visit for each signal of the named services, or of all if names is empty, in any order.
func (v *partitionView) visitServices(names []string, visit func(string, model.Signal, []judgement)) {
	if len(names) == 0 {
		names = slices.AppendSeq(make([]string, 0, len(v.services)), maps.Keys(v.services))
	}
	for _, name := range names {
		service := v.services[name]
		if service == nil {
			continue
		}
		service.judged.Do(func() { service.judgements = v.clock.judgeService(service.instances) })
		for signal, judgements := range service.judgements {
			if judgements != nil {
				visit(name, model.Signal(signal), judgements)
			}
		}
	}
}

func (v *partitionView) getSizeBytes() int64 {
	count := 1
	for _, service := range v.services {
		count += len(service.instances) + 1
	}
	return int64(count) * bytesPerInstance
}

// getPartition returns the view of a partition. It derives that from an earlier epoch's if possible.
func (s *Service) getPartition(ctx context.Context, epoch *epochState, partition int) (*partitionView, error) {
	key := partitionKey{epoch.Tenant, partition, epoch.Number}
	return s.partitions.GetOrCompute(ctx, key, func(ctx context.Context) (*partitionView, int64, error) {
		previous := s.findPrecedingPartition(key)
		added, err := s.fetchChanges(ctx, key, previous.cuts, epoch.Cuts)
		if err == nil && slices.ContainsFunc(added, func(c *changes) bool { return c.HasSpill }) {
			previous = &partitionView{}
			added, err = s.fetchChanges(ctx, key, nil, epoch.Cuts)
		}
		if err != nil {
			return nil, 0, err
		}
		view := &partitionView{
			key.Epoch,
			epoch.Cuts,
			epoch.Clock,
			make(map[string]*serviceView, len(previous.services)),
		}
		for name, service := range previous.services {
			view.services[name] = &serviceView{instances: service.instances, indexes: service.indexes}
		}
		for _, shardChanges := range added {
			if err := view.apply(shardChanges); err != nil {
				return nil, 0, err
			}
		}
		return view, view.getSizeBytes(), nil
	})
}

// findPrecedingPartition returns the newest cached view before key, or an empty one.
func (s *Service) findPrecedingPartition(key partitionKey) *partitionView {
	const maxEpochDistance = 60 // After about that many epochs, every origin has changed.
	for range min(key.Epoch, maxEpochDistance) {
		key.Epoch--
		if view, found := s.partitions.Get(key); found {
			return view
		}
	}
	return &partitionView{}
}

// fetchChanges returns the changes between the cuts of two epochs. Nil knownCuts selects whole tables.
func (s *Service) fetchChanges(ctx context.Context, key partitionKey, knownCuts, cuts []uint64) ([]*changes, error) {
	var ranges []model.LogRange
	for index, cut := range cuts {
		logRange := model.LogRange{Shard: model.ShardID(index), Through: cut}
		if index < len(knownCuts) {
			logRange.After = knownCuts[index]
		}
		if logRange.After < cut {
			ranges = append(ranges, logRange)
		}
	}
	getShard := func(logRange model.LogRange) model.ShardID { return logRange.Shard }
	responses, err := callReplicas(ctx, s, ranges, getShard, nil,
		func(ctx context.Context, peer model.Peer, ranges []model.LogRange) ([]*changes, error) {
			return rpc.Invoke[changesRequest, []*changes](
				ctx, s.options.Transport, peer, rpc.Bulk, changesMethod, changesRequest{key, ranges})
		})
	return slices.Concat(responses...), err
}
