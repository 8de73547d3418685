package scan

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// ReplicaSelection selects the points that count, among those that redundant Prometheus servers have sent.
type ReplicaSelection struct {
	// Redundant has the sorted names of the replicas of which no point is selected. Of the others, all are.
	Redundant []string
	// Exceptions overrides that. For a ReplicaSeries.Hash, it has the index in Gaps of the selected times.
	Exceptions map[uint64]int
	Gaps       [][]model.TimeRange
}

// ReplicaSeries identifies one replica's copy of a series.
type ReplicaSeries struct {
	SharedHash uint64 // Of the resource, the name and the other attributes.
	Replica    string // Empty for a series without a replica label.
}

// Hash returns a hash of all fields.
func (s ReplicaSeries) Hash() uint64 { return xxh3.HashStringSeed(s.Replica, s.SharedHash) }

var replicaSeriesCache = block.NewParseCache(16<<20, func(encodedSeries []byte) ReplicaSeries {
	series := block.ParseSeries(encodedSeries)
	replica, attributes := series.SplitReplica()
	return ReplicaSeries{xxh3.Hash((&block.Series{Name: series.Name, Attributes: attributes}).Encode()), replica}
})

// IdentifyReplicaSeries takes an OTLP Resource message and an encoded block.Series.
func IdentifyReplicaSeries(resource, encodedSeries []byte) ReplicaSeries {
	result := replicaSeriesCache.Get(encodedSeries)
	result.SharedHash = xxh3.HashSeed(resource, result.SharedHash)
	return result
}

var replicaColumns = []string{block.ColumnTime, block.ColumnOrigin, block.ColumnSeries}

// filterRows removes the rows that s does not select. source has replicaColumns.
func (s *ReplicaSelection) filterRows(source *block.Block, rows []uint32) []uint32 {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	times, allTimes, previousCodes := source.GetTimes(), []model.TimeRange{model.AllTime}, [2]uint32{^uint32(0)}
	var selectedTimes []model.TimeRange
	return slices.DeleteFunc(rows, func(row uint32) bool {
		if codes := [2]uint32{origins.Codes[row], series.Codes[row]}; codes != previousCodes {
			key := IdentifyReplicaSeries(block.GetOriginResource(origins.GetBytes(int(row))), series.GetBytes(int(row)))
			previousCodes, selectedTimes = codes, allTimes
			if index, isException := s.Exceptions[key.Hash()]; isException {
				selectedTimes = s.Gaps[index]
			} else if _, isRedundant := slices.BinarySearch(s.Redundant, key.Replica); isRedundant {
				selectedTimes = nil
			}
		}
		return !block.IsInGap(selectedTimes, times[row])
	})
}
