// Package attribution measures which versions, hosts and other attribute values the bad records of a fault have, and
// the good ones lack. It does no I/O.
package attribution

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Key is an attribute key of the records of one service.
type Key struct {
	Service    string
	Name       string
	IsResource bool
	// IsIndirect means that the records do not have the attribute themselves, but a related span does.
	IsIndirect bool
	// IsEvent means that it is a feature flag that a span event records.
	IsEvent bool
}

// GetField returns the name of the key in a query.
func (k Key) GetField() string {
	switch {
	case k.IsEvent:
		return k.Name
	case k.IsResource:
		return "resource." + k.Name
	default:
		return "attr." + k.Name
	}
}

// Counts has the number of bad records as each Sum, and that of all records as each Weight.
type Counts struct{ Baseline, Current changepoint.Sample }

func (c Counts) add(other Counts, factor float64) Counts {
	c.Baseline.Sum += factor * other.Baseline.Sum
	c.Baseline.Weight += factor * other.Baseline.Weight
	c.Current.Sum += factor * other.Current.Sum
	c.Current.Weight += factor * other.Current.Weight
	return c
}

// Table is the Counts of a set of records, in total and by attribute. A value is a string, int64, float64 or bool.
type Table struct {
	Total  Counts
	Values map[Key]map[any]Counts
}

// AddTotal adds counts to Total.
func (t *Table) AddTotal(counts Counts) { t.Total = t.Total.add(counts, 1) }

// AddCounts adds counts to one value of key.
func (t *Table) AddCounts(key Key, value any, counts Counts) {
	if t.Values == nil {
		t.Values = map[Key]map[any]Counts{}
	}
	if t.Values[key] == nil {
		t.Values[key] = map[any]Counts{}
	}
	t.Values[key][value] = t.Values[key][value].add(counts, 1)
}

// Separator is the values of one key that the excess bad records have, and the other records lack.
type Separator struct {
	Key
	Class            semconv.KeyClass
	Values           []any
	Affected, Others Counts
	// IsMissing means that the bad records are requests that the instances with Values have not received.
	IsMissing bool
	// IsNew means that Values are rare in the baseline.
	IsNew bool
	// Deviance is that between Affected and Others, less the cost of selecting Values.
	Deviance float64
	// Leakage is the parameters.Leakage of Values.
	Leakage float64
}

const (
	maxSeparatorValues = 3
	// chanceDeviance is about what the best of all keys and values reaches without a fault.
	chanceDeviance = 14
	// minSeparatorDeviance is that of a value that a test of other records has found.
	minSeparatorDeviance = chanceDeviance + 2
	// extraValuePenalty is the deviance that each value after the first must add.
	extraValuePenalty = 8
	usualValueCount   = 20
)

// GetSeparation returns the parameters.Separation of s.
func (s *Separator) GetSeparation() float64 {
	logRatio := (s.Deviance - chanceDeviance) / 2
	if logRatio < 0 {
		return logRatio
	}
	return portable.Log(1 + logRatio)
}

// computeLogOdds returns those of s against a fault of all records, if its key is like any other.
func (s *Separator) computeLogOdds() float64 {
	return float64(parameters.Weights[parameters.Separation]*s.GetSeparation()) +
		float64(parameters.Weights[parameters.Leakage]*s.Leakage)
}

// ListSeparators returns the values that are more likely at fault than all records, by descending deviance.
func (t *Table) ListSeparators() []*Separator {
	likely, _ := divideSeparators(t.listHypotheses())
	return likely
}

// divideSeparators returns Contrast.Separators and Contrast.WeakSeparators.
func divideSeparators(separators []*Separator) (likely, weak []*Separator) {
	for _, separator := range separators {
		if separator.computeLogOdds() > 0 {
			likely = append(likely, separator)
		} else {
			weak = append(weak, separator)
		}
	}
	return likely, weak
}

// listHypotheses returns the best values of each key, by descending deviance. It omits aliases, and those that would
// lose against a fault of all records even with the prior of a new version.
func (t *Table) listHypotheses() (distinct []*Separator) {
	var separators []*Separator
	for key, values := range t.Values {
		if separator := t.findSeparator(key, values); separator != nil &&
			separator.computeLogOdds()+parameters.Weights[parameters.ChangedKey] > 0 {
			separators = append(separators, separator)
		}
	}
	slices.SortFunc(separators, func(left, right *Separator) int {
		return cmp.Or(
			cmp.Compare(right.Deviance, left.Deviance),
			cmp.Compare(fmt.Sprint(left.Key), fmt.Sprint(right.Key)),
		)
	})
	for _, separator := range separators {
		if !slices.ContainsFunc(distinct, separator.isAliasOf) {
			distinct = append(distinct, separator)
		}
	}
	return distinct
}

// IsNode reports whether k names a machine that runs the pods of several services.
func (k Key) IsNode() bool { return strings.HasPrefix(k.Name, "k8s.node.") }

// isAliasOf reports whether s is another name for the instances, the release or the zone of other.
func (s *Separator) isAliasOf(other *Separator) bool {
	return s.IsResource && other.IsResource && s.Service == other.Service &&
		s.Affected.Current == other.Affected.Current &&
		(s.Class == other.Class && s.IsNode() == other.IsNode() || s.Class == semconv.KeyOther)
}

// isNew reports whether records are rare in the baseline. Those that it has can be the first ones with the fault.
func (t *Table) isNew(counts Counts) bool {
	return 2*counts.Baseline.Weight*t.Total.Current.Weight <= counts.Current.Weight*t.Total.Baseline.Weight
}

// getExcess returns the number of bad records beyond those that the baseline of the same records predicts. A short
// baseline is supplemented by that of all records, so a value that is always bad is no cause.
func (t *Table) getExcess(counts Counts) float64 {
	const priorWeight = 10
	if t.isNew(counts) {
		return counts.Current.Sum - t.Total.add(counts, -1).Baseline.GetLevel()*counts.Current.Weight
	}
	usual := (counts.Baseline.Sum + priorWeight*t.Total.Baseline.GetLevel()) / (counts.Baseline.Weight + priorWeight)
	return counts.Current.Sum - usual*counts.Current.Weight
}

// canSeparate is false for the keys that state a failure, or the operation that has it.
func canSeparate(class semconv.KeyClass) bool {
	return class != semconv.KeyOutcome && class != semconv.KeyRoute && class != semconv.KeyOperation
}

// listWorstValues returns up to maxSeparatorValues values by descending excess.
func (t *Table) listWorstValues(countsByValue map[any]Counts) (values []any) {
	var excesses []float64
	for value, counts := range countsByValue {
		excess, index := t.getExcess(counts), len(values)
		for index > 0 && (excess > excesses[index-1] ||
			excess == excesses[index-1] && compareValues(value, values[index-1]) < 0) {
			index--
		}
		if length := min(len(values)+1, maxSeparatorValues); index < length {
			values, excesses = slices.Insert(values, index, value)[:length],
				slices.Insert(excesses, index, excess)[:length]
		}
	}
	return values
}

func compareValues(left, right any) int {
	return cmp.Compare(fmt.Sprintf("%#v", left), fmt.Sprintf("%#v", right))
}

var preferredKeys = []string{semconv.ServiceVersion, semconv.HostName, "k8s.node.name"}

func (t *Table) findSeparator(key Key, countsByValue map[any]Counts) (best *Separator) {
	class := semconv.ClassifyKey(key.Name)
	if !canSeparate(class) {
		return nil
	}
	values, currentValueCount, keyBadCount, keyCount := t.listWorstValues(countsByValue), 0, 0.0, 0.0
	for _, counts := range countsByValue {
		// Sums of whole numbers do not depend on their order.
		keyBadCount, keyCount = keyBadCount+math.Round(counts.Current.Sum), keyCount+math.Round(counts.Current.Weight)
		if counts.Current.Weight > 0 {
			currentValueCount++
		}
	}
	// All values together say only that the records have the key.
	values = values[:min(len(values), max(currentValueCount-1, 1))]
	cardinalityPenalty := computeCardinalityPenalty(len(countsByValue))
	var affectedCounts Counts
	for index, value := range values {
		affectedCounts = affectedCounts.add(countsByValue[value], 1)
		others := t.Total.add(affectedCounts, -1)
		deviance := changepoint.ComputeBinomialDeviance(affectedCounts.Current, others.Current)
		if len(values) > 1 { // The other values are the control group for the hypothesis that having the key is what matters.
			keyBadCount, keyCount = keyBadCount-math.Round(countsByValue[value].Current.Sum), keyCount-math.Round(countsByValue[value].Current.Weight)
			if keyCount > 0 && (index > 0 || keyBadCount > 0) {
				deviance = min(deviance, changepoint.ComputeBinomialDeviance(affectedCounts.Current, changepoint.Sample{Sum: keyBadCount, Weight: keyCount}))
			}
		}
		score := deviance - float64(extraValuePenalty*float64(index)) - float64(cardinalityPenalty*float64(index+1))
		if t.getExcess(affectedCounts) <= 0 || others.Current.Weight <= 0 ||
			affectedCounts.Current.GetLevel() <= others.Current.GetLevel() {
			continue
		}
		// Among keys that divide the records alike, a conventional one of the records themselves comes first.
		switch {
		case slices.Contains(preferredKeys, key.Name) || !key.IsResource && !key.IsIndirect:
			score += 0.02
		case class != semconv.KeyOther:
			score += 0.01
		}
		separator := &Separator{
			Key: key, Class: class, Values: values[:index+1], Affected: affectedCounts,
			Others: others, Deviance: score, IsNew: t.isNew(affectedCounts), Leakage: t.measureLeakage(affectedCounts, others),
		}
		if best == nil || separator.computeLogOdds() > best.computeLogOdds() {
			best = separator
		}
	}
	return best
}

// measureLeakage returns the parameters.Leakage of the values with the counts affected, which have an excess.
func (t *Table) measureLeakage(affected, others Counts) float64 {
	excess, otherExcess := t.getExcess(affected), max(t.getExcess(others), 0)
	commonExcess := otherExcess / others.Current.Weight * affected.Current.Weight
	odds := max(otherExcess/excess, commonExcess/max(excess-commonExcess, excess/100), (affected.Current.Sum-excess+1)/(2*excess))
	return odds * odds
}

// GetEvidence returns about the log Bayes factor of s, which pays for the best of many attribute values and for a
// difference that the baseline already has. It returns 0 for nil.
func (s *Separator) GetEvidence() float64 {
	const searchDeviance = 8
	if s == nil {
		return 0
	}
	usualDeviance := changepoint.ComputeBinomialDeviance(s.Affected.Baseline, s.Others.Baseline)
	return convertDeviance(s.Deviance - searchDeviance - 2*usualDeviance)
}

// convertDeviance returns the log Bayes factor of a deviance between spans. It is less than half of it, because bad
// spans come in bursts.
func convertDeviance(deviance float64) float64 { return max(deviance, 0) / 5 }
