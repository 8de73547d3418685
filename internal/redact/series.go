package redact

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// SeriesColumns are the columns that VisitMaskedSeries needs.
var SeriesColumns = []string{block.ColumnOrigin, block.ColumnSeries, block.ColumnTime}

// VisitMaskedSeries calls visit for each of points in the scope whose series MaskBlock would turn into another.
// seriesHash is equal for the points of one series in all blocks.
func (m *Masker) VisitMaskedSeries(points *block.Block, visit func(seriesHash uint64, timeNanos int64)) {
	type entry struct {
		hash     uint64
		isMasked bool
	}
	origins, series := points.FindColumn(block.ColumnOrigin, block.Bytes),
		points.FindColumn(block.ColumnSeries, block.Bytes)
	originEntries, seriesEntries := make([]entry, origins.Dictionary.Len()), make([]entry, series.Dictionary.Len())
	for code := range originEntries {
		data := origins.Dictionary.Get(uint32(code))
		origin := block.ParseOrigin(data) // Its source varies between the batches of a relay.
		_, originEntries[code].isMasked = m.maskOrigin(data)
		originEntries[code].hash = xxh3.HashSeed(origin.Scope, xxh3.Hash(origin.Resource))
	}
	for code := range seriesEntries {
		data := series.Dictionary.Get(uint32(code))
		_, seriesEntries[code].isMasked = m.maskSeries(data)
		seriesEntries[code].hash = xxh3.Hash(data)
	}
	times := points.GetTimes()
	for row, isSelected := range m.scope.selectRows(points) {
		if origin, current := originEntries[origins.Codes[row]], seriesEntries[series.Codes[row]]; isSelected &&
			(origin.isMasked || current.isMasked) {
			visit(origin.hash^current.hash, times[row])
		}
	}
}
