package otlp

import (
	"cmp"
	"slices"
)

// ordinalIndex maps the times of a batch's log rows to their next ordinals. Most rows are newer than all before them,
// and those need no hashing. The zero value is empty.
type ordinalIndex struct {
	ascending []timeOrdinal   // The times that exceeded all earlier ones.
	others    map[int64]int64 // All of its times are below the last of ascending.
}

type timeOrdinal struct{ timeNanos, ordinal int64 }

func (x *ordinalIndex) reset() {
	const maxReusedTimeCount = 1 << 10
	if x.ascending = x.ascending[:0]; len(x.others) > maxReusedTimeCount {
		x.others = nil
	}
	clear(x.others)
}

func (x *ordinalIndex) countTimes() int { return len(x.ascending) + len(x.others) }

func (x *ordinalIndex) isNewest(timeNanos int64) bool {
	return len(x.ascending) == 0 || timeNanos > x.ascending[len(x.ascending)-1].timeNanos
}

func (x *ordinalIndex) findAscending(timeNanos int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(x.ascending, timeNanos, func(entry timeOrdinal, timeNanos int64) int {
		return cmp.Compare(entry.timeNanos, timeNanos)
	})
}

// getOrdinal returns 0 for an absent time.
func (x *ordinalIndex) getOrdinal(timeNanos int64) int64 {
	if x.isNewest(timeNanos) {
		return 0
	}
	if index, isFound := x.findAscending(timeNanos); isFound {
		return x.ascending[index].ordinal
	}
	return x.others[timeNanos]
}

func (x *ordinalIndex) setOrdinal(timeNanos, ordinal int64) {
	if x.isNewest(timeNanos) {
		x.ascending = append(x.ascending, timeOrdinal{timeNanos, ordinal})
		return
	}
	if index, isFound := x.findAscending(timeNanos); isFound {
		x.ascending[index].ordinal = ordinal
		return
	}
	if x.others == nil {
		x.others = map[int64]int64{}
	}
	x.others[timeNanos] = ordinal
}
