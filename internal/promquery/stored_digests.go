package promquery

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// reduceStoredDigests implements query.RunSelector. It is encodeDigests without the samples, and returns one chunk for
// all runs of a series.
func (s *selector) reduceStoredDigests(table *block.RunTable, runs []query.DigestedRun) []byte {
	type seriesKey struct{ resource, scope, series uint32 }
	var order []block.SeriesRun // A run of each series.
	digestsBySeries := map[seriesKey][]part.Digest{}
	families := newCodeCache(&table.Series, len(runs), s.getSelectedFamily)
	for index := range runs {
		run := &runs[index]
		if run.IsReduced = s.canReduceDigests(run, families.get(run.Series)); !run.IsReduced || len(run.Digests) == 0 {
			continue
		}
		key := seriesKey{run.Resource, run.Scope, run.Series}
		digests := digestsBySeries[key]
		if digests == nil {
			order = append(order, run.SeriesRun)
		}
		digestsBySeries[key] = append(digests, run.Digests...)
	}
	table.Runs = order
	writer := s.newChunkWriter(table)
	var e digestEncoder
	var payload []byte
	for _, run := range order {
		e.segments = e.segments[:0]
		for _, joined := range s.joinDigests(digestsBySeries[seriesKey{run.Resource, run.Scope, run.Series}]) {
			e.appendTimes([]int64{joined.FirstMillis * nanosPerMilli, joined.LastMillis * nanosPerMilli},
				int(joined.RowCount))
			for _, value := range []float64{joined.FirstValue, joined.LastValue}[:min(joined.RowCount, 2)] {
				e.segments = binary.LittleEndian.AppendUint64(e.segments, math.Float64bits(value))
			}
		}
		o := families.get(run.Series).matching[0]
		payload = wire.AppendBytes(wire.AppendBytes(payload[:0], binary.AppendUvarint(nil, uint64(o.index))),
			e.segments)
		writer.addChunk(run, o, nil, payload)
	}
	return writer.finish()
}

// canReduceDigests excludes replicas, whose segments must have regular intervals.
func (s *selector) canReduceDigests(run *query.DigestedRun, source *selectedFamily) bool {
	return len(source.matching) == 1 && source.matching[0].component == componentValue &&
		!source.canHaveMetadataLabels && source.withoutReplica == nil && source.series.Temporality != block.Delta &&
		(!run.MayHaveStartTime || !source.usesStartTimes()) &&
		!slices.ContainsFunc(run.Digests, func(d part.Digest) bool {
			return d.LastMillis > s.cuts.findLastMillis(d.FirstMillis)
		})
}

// joinDigests sorts the digests of a series, and joins those with no decrease, gap or cut between them.
func (s *selector) joinDigests(digests []part.Digest) []part.Digest {
	slices.SortFunc(digests, func(a, b part.Digest) int { return cmp.Compare(a.FirstMillis, b.FirstMillis) })
	joined := digests[:1]
	for _, next := range digests[1:] {
		last := &joined[len(joined)-1]
		interval := next.FirstMillis - last.LastMillis
		if interval > 0 && interval/part.GapFactor*int64(last.RowCount-1) <= last.LastMillis-last.FirstMillis &&
			last.RowCount > 1 && next.FirstValue >= last.LastValue &&
			next.LastMillis <= s.cuts.findLastMillis(last.FirstMillis) {
			last.RowCount, last.LastMillis, last.LastValue = last.RowCount+next.RowCount, next.LastMillis,
				next.LastValue
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
