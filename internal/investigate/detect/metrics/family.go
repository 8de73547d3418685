package metrics

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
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

// meanings is indexed by the instrument, the name, a zero byte and the unit.
var meanings = block.NewParseCache(4<<20, func(key []byte) *semconv.Metric {
	name, unit, _ := strings.Cut(string(key[1:]), "\x00")
	return new(semconv.DescribeMetric(name, unit, semconv.Instrument(key[0])))
})

func groupFamilies(series []summary.Metric) (families []*family) {
	var key []byte
	var outcomeKeys []string
	var labels []detect.Label
	familiesByName := map[string][]*family{}
	for index := range series {
		metric := &series[index]
		key = append(append(append(append(key[:0], byte(metric.Instrument)), metric.Name...), 0), metric.Unit...)
		meaning, name := semconv.Series{Metric: *meanings.Get(key)}, metric.Name
		labels, outcomeKeys = labels[:0], outcomeKeys[:0]
		for _, label := range metric.Labels {
			switch {
			case !meaning.KeepsLabel(label.Key):
			case meaning.AddLabel(label.Key, label.Value):
				outcomeKeys = append(outcomeKeys, label.Key)
			default:
				labels = append(labels, detect.Label(label))
			}
		}
		if metric.Instrument == semconv.Counter && (meaning.Class == semconv.ClassLatency || meaning.Class == semconv.ClassLag) {
			name = strings.TrimSuffix(strings.TrimSuffix(name, "_sum"), "_count")
		}
		familyIndex := slices.IndexFunc(familiesByName[name], func(f *family) bool {
			return f.Instrument == metric.Instrument && f.unit == metric.Unit && slices.Equal(f.labels, labels)
		})
		if familyIndex < 0 {
			f := &family{Series: meaning, name: name, unit: metric.Unit, labels: slices.Clone(labels)}
			familyIndex = len(familiesByName[name])
			families, familiesByName[name] = append(families, f), append(familiesByName[name], f)
		}
		f := familiesByName[name][familyIndex]
		f.members = append(f.members, member{metric, meaning.Outcome, meaning.Statistic})
		for _, outcomeKey := range outcomeKeys {
			if !slices.Contains(f.outcomeKeys, outcomeKey) {
				f.outcomeKeys = append(f.outcomeKeys, outcomeKey)
			}
		}
	}
	return families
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
