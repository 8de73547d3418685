package coverage

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const changesMethod = "coverage.changes"

// changes is what a log range of one shard adds to one partition.
type changes struct {
	// HasSpill reports that the range also removes something, so the partition must be built from whole tables.
	HasSpill bool                            `cbor:"1,keyasint,omitempty"`
	Origins  [model.SignalCount]progress.Run `cbor:"2,keyasint"`
	// Declarations is a sequence of a service, a source, a count and that many declarations, which replace earlier
	// ones.
	Declarations []byte `cbor:"3,keyasint,omitempty"`
}

// declaration is the state of a stream with declared watermarks, for one service of its source.
type declaration struct {
	watermark                                         int64
	firstTime                                         int64 // Of the service, in any stream of the source.
	delivery                                          progress.Tick
	signal                                            model.Signal
	carriesService, isClosed, isSuperseded, isDelayed bool
}

func (s source) getDeclaration(stream *shard.Stream) declaration {
	return declaration{
		watermark: stream.Watermark, delivery: stream.Delivery, signal: stream.Key.Signal,
		isClosed: stream.IsClosed, isSuperseded: s.isSuperseded(stream), isDelayed: stream.IsDelayed,
	}
}

func (d *declaration) appendEncoded(buffer []byte) []byte {
	buffer = append(buffer, byte(d.signal), wire.EncodeFlags(d.carriesService, d.isClosed, d.isSuperseded, d.isDelayed))
	buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(d.delivery)), uint64(d.watermark))
	return binary.LittleEndian.AppendUint64(buffer, uint64(d.firstTime))
}

func (d *declaration) read(reader *wire.Reader) {
	d.signal = model.Signal(reader.ReadUvarint() % model.SignalCount)
	reader.ReadFlags(&d.carriesService, &d.isClosed, &d.isSuperseded, &d.isDelayed)
	d.delivery, d.watermark = progress.Tick(reader.ReadUvarint()), int64(reader.ReadUint64())
	d.firstTime = int64(reader.ReadUint64())
}

// partitionChanges is indexed by partition.
type partitionChanges [shard.PartitionCount]changes

// listChanges returns what the entries after a log index have changed for tenant.
func (v *shardView) listChanges(tenant string, after uint64) *partitionChanges {
	result := new(partitionChanges)
	if after != 0 && v.table.SpillIndex > after {
		for partition := range result {
			result[partition].HasSpill = true
		}
		return result
	}
	for _, signal := range model.Signals {
		result.addOrigins(signal, v.table.Transferred[model.StreamKey{Tenant: tenant, Signal: signal}], after)
	}
	var declared source
	var services []shard.ServiceProgress
	for streams := range groupBySource(v.streams[tenant]) {
		if !slices.ContainsFunc(streams, func(stream *shard.Stream) bool { return stream.LastIndex > after }) {
			continue
		}
		declared, services = declared[:0], services[:0]
		for _, stream := range streams {
			result.addOrigins(stream.Key.Signal, stream.Origins, after)
			if stream.IsDeclared {
				declared, services = append(declared, stream), append(services, stream.Services...)
			}
		}
		slices.SortFunc(services, shard.CompareServices)
		services = slices.CompactFunc(services, func(a, b shard.ServiceProgress) bool { return a.Name == b.Name })
		for _, service := range services {
			result.addDeclarations(service, streams, declared)
		}
	}
	return result
}

func (p *partitionChanges) addOrigins(signal model.Signal, origins *shard.RunList, after uint64) {
	for run := range origins.RunsAfter(after) {
		for service, group := range run.Groups() {
			destination := &p[shard.GetPartition(string(service))].Origins[signal]
			*destination = append(*destination, group...)
		}
	}
}

func (p *partitionChanges) addDeclarations(service shard.ServiceProgress, streams, declared source) {
	buffer := &p[shard.GetPartition(service.Name)].Declarations
	*buffer = wire.AppendBytes(wire.AppendBytes(*buffer, service.Name), streams[0].Key.Source)
	*buffer = binary.AppendUvarint(*buffer, uint64(len(declared)))
	for _, stream := range declared {
		state := streams.getDeclaration(stream)
		state.firstTime, state.carriesService = service.FirstTime, stream.FindService(service.Name) != nil
		*buffer = state.appendEncoded(*buffer)
	}
}

func (p *partitionChanges) getSizeBytes() int64 {
	sizeBytes := 1 << 10
	for _, partition := range p {
		sizeBytes += cap(partition.Declarations)
		for _, run := range partition.Origins {
			sizeBytes += cap(run)
		}
	}
	return int64(sizeBytes)
}

type changesRequest struct {
	Partition partitionKey     `cbor:"1,keyasint"`
	Ranges    []model.LogRange `cbor:"2,keyasint"`
}

type changesKey struct {
	tenant   string
	logRange model.LogRange
}

// handleChanges returns the changes of each range.
func (s *Service) handleChanges(ctx context.Context, request changesRequest) ([]*changes, error) {
	key, response := request.Partition, make([]*changes, len(request.Ranges))
	err := admission.ForEach(ctx, len(response), len(response), func(ctx context.Context, index int) error {
		logRange := request.Ranges[index]
		compute := func(ctx context.Context) (*partitionChanges, int64, error) {
			view, err := s.getView(ctx, key.Epoch, model.LogPosition{Shard: logRange.Shard, Index: logRange.Through})
			if err != nil {
				return nil, 0, err
			}
			result := view.listChanges(key.Tenant, logRange.After)
			return result, result.getSizeBytes(), nil
		}
		result, err := s.changes.GetOrCompute(ctx, changesKey{key.Tenant, logRange}, compute)
		if err == nil {
			response[index] = &result[key.Partition]
		}
		return err
	})
	return response, err
}
