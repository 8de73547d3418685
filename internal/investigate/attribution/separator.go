// Package attribution names the mechanism of a localized fault: a release, a host, an attribute value, a resource or
// traffic. It does no I/O.
package attribution

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Key is an attribute key of the records of one service.
type Key struct {
	Service    string
	Name       string
	IsResource bool
	// IsIndirect means that the records do not have the attribute themselves, but a related span or an event does.
	IsIndirect bool
}

// GetField returns the name of the key in a query.
func (k Key) GetField() string {
	if k.IsResource {
		return "resource." + k.Name
	}
	return "attr." + k.Name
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
	// Score is the deviance between Affected and Others, plus the prior of the key.
	Score float64
}

const (
	maxSeparatorValues = 3
	// The other records can have maxOtherExcess times the values' excess bad records, at maxOtherRatio times their
	// rate.
	maxOtherExcess, maxOtherRatio = 0.43, 0.25
	// From clearDeviance, both limits are clearTolerance times as high, which allows for unrelated noise.
	clearDeviance, clearTolerance = 50, 1.6
	minSeparatorDeviance          = 16
	// extraValuePenalty is the deviance that each value after the first must add.
	extraValuePenalty = 8
	usualValueCount   = 20
	minBadCount       = 4
)

// classPriors, in units of deviance, decide between keys that divide the records alike.
var classPriors = map[semconv.KeyClass]float64{
	semconv.KeyFlag: 4, semconv.KeyVersion: 1.5,
	semconv.KeyEnvironment: 3, semconv.KeyInstance: 2, semconv.KeyZone: 1,
}

// newVersionPrior applies to a version for which isNew is true.
const newVersionPrior = 8

// ListSeparators returns the keys that separate the bad records, the most likely first.
func (t *Table) ListSeparators() (separators []*Separator) {
	for key, values := range t.Values {
		if separator := t.findSeparator(key, values); separator != nil {
			separators = append(separators, separator)
		}
	}
	slices.SortFunc(separators, func(left, right *Separator) int {
		return cmp.Or(cmp.Compare(right.Score, left.Score), cmp.Compare(fmt.Sprint(left.Key), fmt.Sprint(right.Key)))
	})
	return separators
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

func (t *Table) findSeparator(key Key, countsByValue map[any]Counts) (best *Separator) {
	class := semconv.ClassifyKey(key.Name)
	if !canSeparate(class) {
		return nil
	}
	values := t.listWorstValues(countsByValue)
	// cardinalityPenalty corrects for selecting the best of len(countsByValue) values.
	cardinalityPenalty := 2 * math.Log(max(float64(len(countsByValue))/usualValueCount, 1))
	var affectedCounts Counts
	for index, value := range values {
		affectedCounts = affectedCounts.add(countsByValue[value], 1)
		others := t.Total.add(affectedCounts, -1)
		excess, otherExcess := t.getExcess(affectedCounts), t.getExcess(others)
		score := changepoint.ComputeBinomialDeviance(affectedCounts.Current,
			others.Current) - extraValuePenalty*float64(index) - cardinalityPenalty*float64(index+1)
		tolerance := 1.0
		if score >= clearDeviance {
			tolerance = clearTolerance
		}
		if score < minSeparatorDeviance || excess < affectedCounts.Current.Sum/2 ||
			affectedCounts.Current.Sum < minBadCount ||
			otherExcess > tolerance*maxOtherExcess*excess ||
			otherExcess/others.Current.Weight > tolerance*maxOtherRatio*excess/affectedCounts.Current.Weight {
			continue
		}
		score += classPriors[class]
		if class == semconv.KeyVersion && t.isNew(affectedCounts) {
			score += newVersionPrior
		}
		if key.Name == "service.version" || key.Name == "host.name" || !key.IsResource && !key.IsIndirect {
			score += 0.5
		}
		if best == nil || score > best.Score {
			best = &Separator{
				Key: key, Class: class, Values: values[:index+1], Affected: affectedCounts,
				Others: others, Score: score,
			}
		}
	}
	return best
}

// getEvidence returns the Score of s, less the deviance that the best of many attribute values has by chance, and
// less that of a difference that the baseline already has. It returns 0 for nil.
func (s *Separator) getEvidence() float64 {
	const searchDeviance = 8
	if s == nil {
		return 0
	}
	return max(0, s.Score-searchDeviance-2*changepoint.ComputeBinomialDeviance(s.Affected.Baseline, s.Others.Baseline))
}
