package breakdown

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/semconv"
)

// MarkBad returns a copy of w in which the records with any of conditions are bad.
func (w Windows) MarkBad(conditions []Condition) Windows {
	return w.markRecords(func(record *Record) bool {
		return slices.ContainsFunc(conditions, func(c Condition) bool { return slices.Contains(record.Conditions, c) })
	}).removeKey(conditions[0].Key)
}

// outcomeKey is the bad values of one key, and their share of its records.
type outcomeKey struct {
	badValues []Condition
	counts    Counts
}

// listOutcomeKeys returns the keys with a bad value, in a fixed order. A value is bad if it says so. Under a key that
// states a decision, and has a known success, so is a value of unknown meaning.
func (w Windows) listOutcomeKeys() (keys []outcomeKey) {
	const maxValueCount = 32
	table, valuesByKey := w.countConditions(nil), map[string][]Condition{}
	for c := range table {
		valuesByKey[c.GetField()+c.Key] = append(valuesByKey[c.GetField()+c.Key], c)
	}
	for _, name := range slices.Sorted(maps.Keys(valuesByKey)) {
		values, key := valuesByKey[name], outcomeKey{}
		if len(values) > maxValueCount || !semconv.IsBusinessKey(values[0].Key) {
			continue
		}
		for _, c := range values {
			key.counts[0].Weight += table[c][0].Weight
			key.counts[1].Weight += table[c][1].Weight
		}
		// A success that has vanished can have been renamed.
		hasSuccess := semconv.StatesDecision(values[0].Key) && slices.ContainsFunc(values, func(c Condition) bool {
			return semconv.IsSuccess(c.Value) && table[c][0].Weight > 0 && table[c][1].Weight > 0
		})
		for _, c := range values {
			if semconv.IsDecline(c.Key, c.Value) || hasSuccess && semconv.CanBeDecline(c.Value) {
				key.badValues = append(key.badValues, c)
				key.counts[0].Sum += table[c][0].Weight
				key.counts[1].Sum += table[c][1].Weight
			}
		}
		if len(key.badValues) == len(values) { // Only the bad records have the key.
			total := w.CountRecords(nil)
			key.counts[0].Weight, key.counts[1].Weight = total[0].Weight, total[1].Weight
		}
		if slices.SortFunc(key.badValues, compareConditions); key.badValues != nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// CountBadOutcomes returns the most records that have a bad value of one key.
func CountBadOutcomes(records []Record) (count float64) {
	for _, key := range (Windows{records, records}).listOutcomeKeys() {
		count = max(count, key.counts[1].Sum)
	}
	return count
}

// FindBadOutcomes returns the bad values of the key whose share has risen most clearly, or nil. A test of all records
// must confirm that rise.
func (w Windows) FindBadOutcomes() (badValues []Condition) {
	maxDeviance := minDeviance / 4.0
	for _, key := range w.listOutcomeKeys() {
		baseline, current := key.counts[0], key.counts[1]
		if baseline.Weight == 0 || current.GetLevel() <= baseline.GetLevel() {
			continue
		}
		if deviance := changepoint.ComputeBinomialDeviance(baseline, current); deviance > maxDeviance {
			badValues, maxDeviance = key.badValues, deviance
		}
	}
	return badValues
}
