package rollup

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// redundantServicesSelector returns the services that have a series with a replica label.
	redundantServicesSelector = "rollup.redundant_services.v1"
	// ruleInputsSelector returns the result of encodeRuleInputs. It needs model.Version060.
	ruleInputsSelector = "rollup.rule_inputs.v1"
)

// affectedServices has, by service, the tables whose cells can differ between the rules of two cluster versions.
type affectedServices map[string]summary.Tables

// listAffectedServices returns the services whose cells in times can follow an earlier rule than that of the read.
func (p *pieceRead) listAffectedServices(
	ctx context.Context, times model.TimeRange,
) (map[Partition]affectedServices, error) {
	times.Start = max(times.Start, summary.ValidTimes.Start) - summary.MaxDependencyNanos
	services := map[Partition]affectedServices{}
	addTables := func(service []byte, tables summary.Tables) {
		partition := GetPartition(p.snapshot.Tenant, string(service))
		if services[partition] == nil {
			services[partition] = affectedServices{}
		}
		services[partition][string(service)] |= tables
	}
	request := query.ScanRequest{Signal: model.Metrics, Times: times, Selector: redundantServicesSelector}
	err := p.queries.ScanReduced(ctx, p.snapshot, request, func(partial []byte) error {
		reader := wire.NewReader(partial)
		for len(reader.Remaining()) > 0 {
			addTables(reader.ReadBytes(), summary.HealthMetrics)
		}
		return reader.Err()
	})
	if err != nil || !normalizesPoints(p.snapshot.Epoch) {
		return services, err
	}
	request.Selector = ruleInputsSelector
	sentHashes := map[uint64]uint64{} // By streamHash.
	return services, p.queries.ScanReduced(ctx, p.snapshot, request, func(partial []byte) error {
		reader := wire.NewReader(partial)
		for len(reader.Remaining()) > 0 {
			service, streamHash, sentHash := reader.ReadBytes(), reader.ReadUint64(), reader.ReadUint64()
			if hasChangedRows := reader.ReadUvarint() != 0; hasChangedRows {
				addTables(service, pointTables)
			}
			if otherHash, exists := sentHashes[streamHash]; exists && otherHash != sentHash {
				addTables(service, summary.HealthMetrics)
			}
			sentHashes[streamHash] = sentHash
		}
		return reader.Err()
	})
}

// canLackPoints reports whether an encoded series can have rows that are no points, with or without an exemplar.
func canLackPoints(series []byte) (withExemplar, withoutExemplar bool) {
	descriptor, _, _ := block.ParseDescriptor(series)
	return descriptor.RemoteWrite && descriptor.Kind <= block.Sum,
		descriptor.RemoteWrite && string(descriptor.Name) == otlp.MetadataSeriesName
}

// compileRuleInputsSelector reads no values: it takes every exemplar of remote write for a row that is no point.
func compileRuleInputsSelector([]byte) (query.Selector, error) {
	return query.Selector{Runs: &query.RunSelector{
		GetDetail:  func([]byte) part.Detail { return part.DetailSeries },
		FilterRuns: func(context.Context, *block.RunTable) {},
		ListColumns: func(series []byte) ([]string, bool) {
			if withExemplar, _ := canLackPoints(series); withExemplar {
				return []string{block.ColumnOrigin, block.ColumnExtra}, true
			}
			return []string{block.ColumnOrigin}, true
		},
		Reduce: encodeRuleInputs,
	}}, nil
}

// encodeRuleInputs returns for each origin its service, a hash of that and its streams, a hash of its bytes, and
// whether a row can be no point or has changed its class.
func encodeRuleInputs(table *block.RunTable, points *block.Block) (partial []byte) {
	origins := points.FindColumn(block.ColumnOrigin, block.Bytes)
	extra := points.FindColumn(block.ColumnExtra, block.Bytes)
	flagsByOrigin := map[uint32]uint64{}
	for _, run := range table.Runs {
		var flag uint64
		first, _ := extra.FindValueIndex(int(run.FirstRow))
		end, _ := extra.FindValueIndex(int(run.FirstRow + run.RowCount))
		series := table.Series.Get(run.Series)
		if withExemplar, withoutExemplar := canLackPoints(series); withoutExemplar || withExemplar && end > first ||
			summary.IsReclassified(series) {
			flag = 1
		}
		codes := origins.Codes[run.FirstRow:][:run.RowCount]
		for index, code := range codes {
			if index == 0 || code != codes[index-1] {
				flagsByOrigin[code] |= flag
			}
		}
	}
	for code, flag := range flagsByOrigin {
		origin := origins.Dictionary.Get(code)
		service := block.GetOriginService(origin)
		_, _, afterSource := block.SplitOriginAtSource(origin)
		partial = wire.AppendBytes(partial, service)
		partial = binary.LittleEndian.AppendUint64(partial, xxh3.HashSeed(service, block.HashStreamOrigin(origin)))
		partial = binary.AppendUvarint(binary.LittleEndian.AppendUint64(partial, xxh3.Hash(afterSource)), flag)
	}
	return partial
}

func compileRedundantServicesSelector([]byte) (query.Selector, error) {
	return query.Selector{Runs: &query.RunSelector{
		GetDetail: func(series []byte) part.Detail {
			if block.HasReplicaLabel(series) {
				return part.DetailSeries
			}
			return part.DetailNone
		},
		FilterRuns:  func(context.Context, *block.RunTable) {},
		ListColumns: func([]byte) ([]string, bool) { return []string{block.ColumnOrigin}, true },
		Reduce: func(table *block.RunTable, points *block.Block) (partial []byte) {
			var previous []byte
			for _, run := range table.Runs { // The service of a row is not always that of its resource.
				origin := points.FindColumn(block.ColumnOrigin, block.Bytes).GetBytes(int(run.FirstRow))
				if service := block.GetOriginService(origin); !bytes.Equal(service, previous) {
					partial, previous = wire.AppendBytes(partial, service), service
				}
			}
			return partial
		},
	}}, nil
}
