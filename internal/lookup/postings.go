package lookup

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A posting is an int64: 48 bits of the hash of a key, and then the low bits of the minute in which a part with that
// key ends. The other bits of the minute are the window, about 45 days. The many parts of a trace share a posting.
const (
	minuteBitCount = 16
	minuteMask     = 1<<minuteBitCount - 1
)

// hashKey returns the posting of key without a minute.
func hashKey(key []byte) int64 { return int64(xxh3.Hash(key)) &^ minuteMask }

// getMinutes returns the minute of a part, or those of the parts of a manifest file, as numbers since 1970. One late
// row would change a part's start, but not its end.
func getMinutes(entry *catalog.Part) model.TimeRange {
	getMinute := func(timeNanos int64) int64 {
		return model.FloorTime(timeNanos, int64(time.Minute)) / int64(time.Minute)
	}
	last := getMinute(entry.Times.End - 1)
	if entry.Kind == catalog.Manifest {
		return model.TimeRange{Start: getMinute(entry.Times.Start), End: last + 1}
	}
	return model.TimeRange{Start: last, End: last + 1}
}

// minuteSet is sorted and disjoint ranges of minutes.
type minuteSet []model.TimeRange

// newMinuteSet returns the union of ranges, whose memory it reuses.
func newMinuteSet(ranges []model.TimeRange) minuteSet {
	slices.SortFunc(ranges, func(a, b model.TimeRange) int { return cmp.Compare(a.Start, b.Start) })
	set := ranges[:0]
	for _, next := range ranges {
		if last := len(set) - 1; last >= 0 && next.Start <= set[last].End {
			set[last] = set[last].Union(next)
		} else {
			set = append(set, next)
		}
	}
	return set
}

func (s minuteSet) overlaps(minutes model.TimeRange) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].End > minutes.Start })
	return index < len(s) && s[index].Overlaps(minutes)
}

// mergePostings returns the sorted union of two sorted lists.
func mergePostings(left, right []int64) []int64 {
	merged := make([]int64, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		least := min(left[0], right[0])
		if merged = append(merged, least); left[0] == least {
			left = left[1:]
		}
		if right[0] == least {
			right = right[1:]
		}
	}
	return append(append(merged, left...), right...)
}
