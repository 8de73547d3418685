package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// replicaTimes collects the results of encodeReplicaTimes.
type replicaTimes struct {
	memory    *admission.Account
	timeLists pack.Interner                   // The series of a target share theirs.
	series    map[scan.ReplicaSeries][]uint32 // Codes in timeLists.
}

func (t *replicaTimes) addPartial(partial []byte) error {
	const bytesPerSeries, bytesPerRun = 160, 8
	reader, code := wire.NewReader(partial), uint32(0)
	addedBytes := -bytesPerSeries*len(t.series) - 2*len(t.timeLists.Dictionary.Data)
	for len(reader.Remaining()) > 0 {
		key := scan.ReplicaSeries{SharedHash: reader.ReadUint64(), Replica: reader.ReadString()}
		if encodedTimes := reader.ReadBytes(); len(encodedTimes) > 0 {
			code = t.timeLists.Intern(encodedTimes)
		}
		t.series[key], addedBytes = append(t.series[key], code), addedBytes+bytesPerRun
	}
	addedBytes += bytesPerSeries*len(t.series) + 2*len(t.timeLists.Dictionary.Data)
	return cmp.Or(reader.Err(), t.memory.Reserve(int64(addedBytes)))
}

// listTimes returns the sorted times of the given lists, in nanoseconds.
func (t *replicaTimes) listTimes(codes []uint32) (times []int64) {
	for _, code := range codes {
		for reader, millis := wire.NewReader(t.timeLists.Dictionary.Get(code)), int64(0); len(reader.Remaining()) > 0; {
			millis += reader.ReadVarint()
			times = append(times, millis*int64(time.Millisecond))
		}
	}
	slices.Sort(times)
	return times
}

// The first elements of scan.ReplicaSelection.Gaps.
const (
	noTimesIndex = iota
	allTimesIndex
)

// buildSelection returns nil if all points are selected.
func (t *replicaTimes) buildSelection(ctx context.Context) (*scan.ReplicaSelection, error) {
	keys := slices.SortedFunc(maps.Keys(t.series), func(a, b scan.ReplicaSeries) int {
		return cmp.Or(cmp.Compare(a.SharedHash, b.SharedHash), cmp.Compare(a.Replica, b.Replica))
	})
	selection := &scan.ReplicaSelection{
		Exceptions: map[uint64]int{}, Gaps: [][]model.TimeRange{noTimesIndex: nil, allTimesIndex: {model.AllTime}},
	}
	gapIndexes := make([]int, 0, len(keys)) // By element of keys.
	indexesByLists := map[string][]int{}
	var lists []byte
	for first, end := 0, 0; first < len(keys); first = end {
		for lists = lists[:0]; end < len(keys) && keys[end].SharedHash == keys[first].SharedHash; end++ {
			slices.Sort(t.series[keys[end]])
			for _, code := range t.series[keys[end]] {
				lists = binary.AppendUvarint(lists, uint64(code)+1)
			}
			lists = append(lists, 0)
		}
		if indexesByLists[string(lists)] == nil {
			indexesByLists[string(lists)] = t.addGaps(selection, keys[first:end])
		}
		gapIndexes = append(gapIndexes, indexesByLists[string(lists)]...)
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
	}
	if addExceptions(selection, keys, gapIndexes); len(selection.Redundant)+len(selection.Exceptions) == 0 {
		selection = nil
	}
	return selection, nil
}

// addGaps returns an index in selection.Gaps for each replica of one series, in order of preference.
func (t *replicaTimes) addGaps(selection *scan.ReplicaSelection, replicas []scan.ReplicaSeries) (indexes []int) {
	var selectedTimes []int64
	for _, key := range replicas {
		times, index := t.listTimes(t.series[key]), len(selection.Gaps)
		gaps, timeCount := block.FindReplicaGaps(selectedTimes, times), len(times)
		switch times = slices.DeleteFunc(times, func(nanos int64) bool { return !block.IsInGap(gaps, nanos) }); len(times) {
		case 0:
			index = noTimesIndex
		case timeCount:
			index = allTimesIndex
		default:
			selection.Gaps = append(selection.Gaps, gaps)
		}
		indexes, selectedTimes = append(indexes, index), append(selectedTimes, times...)
		slices.Sort(selectedTimes)
	}
	return indexes
}

// addExceptions makes a replica redundant if most of its series are, so that a healthy pair needs no exception.
func addExceptions(selection *scan.ReplicaSelection, keys []scan.ReplicaSeries, gapIndexes []int) {
	redundantMajority := map[string]int{}
	for position, key := range keys {
		if gapIndexes[position] == noTimesIndex {
			redundantMajority[key.Replica]++
		} else {
			redundantMajority[key.Replica]--
		}
	}
	maps.DeleteFunc(redundantMajority, func(_ string, majority int) bool { return majority <= 0 })
	selection.Redundant = slices.Sorted(maps.Keys(redundantMajority))
	for position, key := range keys {
		defaultIndex := allTimesIndex
		if redundantMajority[key.Replica] > 0 {
			defaultIndex = noTimesIndex
		}
		if gapIndexes[position] != defaultIndex {
			selection.Exceptions[key.Hash()] = gapIndexes[position]
		}
	}
}
