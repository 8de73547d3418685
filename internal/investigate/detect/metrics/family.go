package metrics

import (
	"fmt"
	"math/bits"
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
// any outcome or queue. The _sum and _count series of a classic histogram are one family.
type family struct {
	*semconv.Series
	name, unit    string
	container     string // Only in a result of PairLimits.
	labels        []detect.Label
	members       []member
	outcomeKeys   []string
	cells         []summary.MetricCell // The sum of all members.
	summedCells   []summary.MetricCell // The memory of cells, if there are several members.
	id            xxh3.Uint128
	limit         float64 // The result of findLimit, if hasFoundLimit.
	hasFoundLimit bool
}

type member struct {
	*summary.Metric
	meaning    *seriesMeaning
	outcome    semconv.Outcome
	statistic  semconv.Statistic
	isObserved bool // Its events are MetricCell.Observations.
}

// seriesMeaning is what the name and the labels of a series determine. It is immutable.
type seriesMeaning struct {
	semconv.Series
	familyName  string
	container   string
	familyID    xxh3.Uint128 // Of familyName, the instrument, the unit and labels.
	labels      []detect.Label
	queueLabels []detect.Label // They are not among labels.
	outcomeKeys []string
}

// meanings is indexed by the instrument, the name, the unit, and the key and value of each label.
var meanings = block.NewParseCache(16<<20, func(key []byte) *seriesMeaning {
	reader := wire.NewReader(key[1:])
	instrument, name, unit := semconv.Instrument(key[0]), reader.ReadString(), reader.ReadString()
	meaning := &seriesMeaning{Series: semconv.Series{Metric: semconv.DescribeMetric(name, unit, instrument)}}
	for len(reader.Remaining()) > 0 {
		switch label := (detect.Label{Key: reader.ReadString(), Value: reader.ReadString()}); {
		case slices.Contains(ContainerFields, label.Key):
			field, key, _ := strings.Cut(label.Key, ".")
			meaning.container = label.Value
			meaning.labels = slices.Clip(append(meaning.labels, detect.Label{Key: key, Value: label.Value, IsOfResource: field == "resource"}))
		case !meaning.KeepsLabel(label.Key):
		case semconv.IsQueueLabel(label.Key):
			meaning.queueLabels = append(meaning.queueLabels, label)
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
	meaning.familyID = xxh3.Hash128(fmt.Appendf(nil, "%d %q %q %#v", instrument, name, unit, meaning.labels))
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
	slots    []*family // A hash table by family.id, with open addressing.
	key      []byte
}

// groupFamilies invalidates its previous result.
func (s *familyStorage) groupFamilies(series []summary.Metric) []*family {
	slotCount, familyCount := 2<<bits.Len(uint(len(series))), 0
	s.slots = slices.Grow(s.slots[:0], slotCount)[:slotCount]
	clear(s.slots)
	for index := range series {
		metric := &series[index]
		meaning := describeSeries(metric, &s.key)
		slot := int(meaning.familyID.Lo) & (slotCount - 1)
		for s.slots[slot] != nil && s.slots[slot].id != meaning.familyID {
			slot = (slot + 1) & (slotCount - 1)
		}
		f := s.slots[slot]
		if f == nil {
			if familyCount == len(s.families) {
				s.families = append(s.families, new(family))
			}
			f, s.slots[slot], familyCount = s.families[familyCount], s.families[familyCount], familyCount+1
			f.reset(metric, meaning)
		} else {
			f.addCells(metric.Cells)
		}
		isObserved := metric.Instrument == semconv.Distribution || meaning.Statistic == semconv.StatisticSum
		f.members = append(f.members, member{metric, meaning, meaning.Outcome, meaning.Statistic, isObserved})
		for _, outcomeKey := range meaning.outcomeKeys {
			if !slices.Contains(f.outcomeKeys, outcomeKey) {
				f.outcomeKeys = append(f.outcomeKeys, outcomeKey)
			}
		}
	}
	return s.families[:familyCount]
}

// reset makes f the family that starts with metric, without any member yet.
func (f *family) reset(metric *summary.Metric, meaning *seriesMeaning) {
	f.Series, f.id, f.name, f.labels = &meaning.Series, meaning.familyID, meaning.familyName, meaning.labels
	f.unit, f.cells, f.container = metric.Unit, metric.Cells, meaning.container
	f.members, f.outcomeKeys, f.hasFoundLimit = f.members[:0], nil, false
}

func (f *family) addCells(cells []summary.MetricCell) {
	if len(f.members) == 1 {
		f.summedCells = append(f.summedCells[:0], f.cells...)
		f.cells = f.summedCells
	}
	for cell := range cells {
		f.cells[cell].Add(&cells[cell])
	}
}

// sumCell returns the sum of one cell of all members.
func (f *family) sumCell(cell int) *summary.MetricCell { return &f.cells[cell] }

// countEvents returns the observations of a distribution, or the increase of a counter.
func (m *member) countEvents(cell int) float64 {
	if m.isObserved {
		return float64(m.Cells[cell].Observations)
	}
	return m.Cells[cell].GetSum()
}

func (f *family) countEvents(cell int) (total float64) {
	for index := range f.members {
		total += f.members[index].countEvents(cell)
	}
	return total
}
