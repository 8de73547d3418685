package metrics

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// family is the series of one metric that are tested together: they have the same peer, quantile, pool and state, and
// any outcome. The _sum and _count series of a classic histogram are one family.
type family struct {
	semconv.Series
	name, unit  string
	labels      []detect.Label
	members     []member
	outcomeKeys []string
	total       summary.MetricCell // The result of sumCell.
}

type member struct {
	*summary.Metric
	outcome   semconv.Outcome
	statistic semconv.Statistic
}

// seriesMeaning is what the name and the labels of a series determine. It is immutable.
type seriesMeaning struct {
	semconv.Series
	familyName  string
	familyID    xxh3.Uint128 // Of familyName, the instrument, the unit and labels.
	labels      []detect.Label
	outcomeKeys []string
}

// meanings is indexed by the instrument, the name, the unit, and the key and value of each label.
var meanings = block.NewParseCache(16<<20, func(key []byte) *seriesMeaning {
	reader := wire.NewReader(key[1:])
	instrument, name, unit := semconv.Instrument(key[0]), reader.ReadString(), reader.ReadString()
	meaning := &seriesMeaning{Series: semconv.Series{Metric: semconv.DescribeMetric(name, unit, instrument)}}
	for len(reader.Remaining()) > 0 {
		switch label := (detect.Label{Key: reader.ReadString(), Value: reader.ReadString()}); {
		case !meaning.KeepsLabel(label.Key):
		case meaning.AddLabel(label.Key, label.Value):
			meaning.outcomeKeys = append(meaning.outcomeKeys, label.Key)
		default:
			meaning.labels = slices.Clip(append(meaning.labels, label))
		}
	}
	if instrument == semconv.Counter && (meaning.Class == semconv.ClassLatency || meaning.Class == semconv.ClassLag) {
		name = strings.TrimSuffix(strings.TrimSuffix(name, "_sum"), "_count")
	}
	meaning.familyName = name
	meaning.familyID = xxh3.Hash128(fmt.Appendf(nil, "%d %q %q %q", instrument, name, unit, meaning.labels))
	return meaning
})

type recentMeaning struct {
	keyHash xxh3.Uint128
	meaning *seriesMeaning
}

// recentMeanings saves building the key of meanings for each series of each service in a fleet.
var recentMeanings [1 << 14]atomic.Pointer[recentMeaning]

// describeSeries returns the meaning of metric. It overwrites buffer.
func describeSeries(metric *summary.Metric, buffer *[]byte) *seriesMeaning {
	slot := &recentMeanings[metric.KeyHash.Lo%uint64(len(recentMeanings))]
	if recent := slot.Load(); recent != nil && recent.keyHash == metric.KeyHash {
		return recent.meaning
	}
	key := wire.AppendBytes(wire.AppendBytes(append((*buffer)[:0], byte(metric.Instrument)), metric.Name), metric.Unit)
	for _, label := range metric.Labels {
		key = wire.AppendBytes(wire.AppendBytes(key, label.Key), label.Value)
	}
	*buffer = key
	meaning := meanings.Get(key)
	if metric.KeyHash != (xxh3.Uint128{}) {
		slot.Store(&recentMeaning{metric.KeyHash, meaning})
	}
	return meaning
}

// familyStorage is the memory of the results of groupFamilies.
type familyStorage struct {
	families []*family
	indexes  map[xxh3.Uint128]int
	key      []byte
}

// groupFamilies invalidates its previous result.
func (s *familyStorage) groupFamilies(series []summary.Metric) []*family {
	if s.indexes == nil {
		s.indexes = map[xxh3.Uint128]int{}
	}
	clear(s.indexes)
	for index := range series {
		metric := &series[index]
		meaning := describeSeries(metric, &s.key)
		familyIndex, found := s.indexes[meaning.familyID]
		if !found {
			familyIndex = len(s.indexes)
			s.indexes[meaning.familyID] = familyIndex
			if familyIndex == len(s.families) {
				s.families = append(s.families, new(family))
			}
			*s.families[familyIndex] = family{
				Series: meaning.Series, name: meaning.familyName, unit: metric.Unit, labels: meaning.labels,
				members: s.families[familyIndex].members[:0],
			}
		}
		f := s.families[familyIndex]
		f.members = append(f.members, member{metric, meaning.Outcome, meaning.Statistic})
		for _, outcomeKey := range meaning.outcomeKeys {
			if !slices.Contains(f.outcomeKeys, outcomeKey) {
				f.outcomeKeys = append(f.outcomeKeys, outcomeKey)
			}
		}
	}
	return s.families[:len(s.indexes)]
}

// sumCell returns the sum of one cell of all members. The result is valid until the next call.
func (f *family) sumCell(cell int) *summary.MetricCell {
	if len(f.members) == 1 {
		return &f.members[0].Cells[cell]
	}
	total := &f.total
	*total = f.members[0].Cells[cell]
	for _, m := range f.members[1:] {
		if m.Cells[cell].Count > 0 {
			total.Add(&m.Cells[cell])
		}
	}
	return total
}

// countEvents returns the observations of a distribution, or the increase of a counter, by outcome.
func (f *family) countEvents(cell int) (counts [semconv.OutcomeFailed + 1]float64, total float64) {
	for _, m := range f.members {
		count := float64(m.Cells[cell].Observations)
		if m.Instrument != semconv.Distribution && m.statistic != semconv.StatisticSum {
			count = m.Cells[cell].GetSum()
		}
		counts[m.outcome] += count
		total += count
	}
	return counts, total
}
