package comparison

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	// sampleRecordCount records are read from the start, the middle and the end of each side.
	sampleRecordCount = 64
	// maxSampledFields limits the fields that only the sample shows, each of which takes a query.
	maxSampledFields = 24
	fieldDuration    = "duration_ns"
)

// standardFields are compared whether or not the sample has them.
var standardFields = [model.SignalCount][]string{
	model.Logs:    {"attr.*", "resource.*", "template", "severity", kernel.FieldEventName},
	model.Traces:  {"attr.*", "resource.*", "name", "kind", "status", kernel.FieldEventName, "event.exception.type"},
	model.Metrics: {"attr.*", "resource.*", "name"},
}

// sample has the values of some records of one side, by field. It shows the fields that no wildcard covers: those of
// events and of structured bodies, and attributes with very many values.
type sample map[string][]gjson.Result

func (r *reader) readSample(ctx context.Context, side query.Request) (sample, error) {
	side.Limit = sampleRecordCount
	requests := [...]query.Request{side, side, side}
	requests[1].Start, requests[2].Order = side.Start/2+side.End/2, query.OrderDescending
	var results [len(requests)]*query.Result
	err := admission.ForEach(ctx, len(requests), len(requests), func(ctx context.Context, index int) (err error) {
		results[index], err = r.engine.Execute(ctx, r.snapshot, requests[index])
		return err
	})
	values, isAdded := sample{}, map[string]bool{}
	for index := 0; index < len(results) && err == nil; index++ {
		for _, row := range results[index].Rows {
			if record := string(row.JSON); !isAdded[record] {
				isAdded[record] = true
				values.addRecord(gjson.Parse(record))
			}
		}
	}
	return values, err
}

func (s sample) addRecord(record gjson.Result) {
	for key, value := range record.ForEach {
		switch field := key.Str; {
		case field == "events":
			for _, event := range value.Array() {
				s.addEvent(event.Get("attributes"))
			}
		case strings.Contains(field, "."), field == "status_message", field == fieldDuration,
			field == kernel.FieldBody && value.IsObject():
			s.addValue(field, value)
		}
	}
}

func (s sample) addEvent(attributes gjson.Result) {
	if flag := attributes.Get(gjson.Escape(kernel.FeatureFlagPrefix + "key")); flag.Exists() {
		s.addValue(kernel.FeatureFlagPrefix+flag.String(), flag)
	} else if attributes.IsObject() {
		s.addValue(strings.TrimSuffix(kernel.EventPrefix, "."), attributes)
	}
}

func (s sample) addValue(field string, value gjson.Result) {
	const maxFieldBytes = 256
	if len(field) > maxFieldBytes {
		return
	} else if !value.IsObject() {
		s[field] = append(s[field], value)
		return
	}
	for key, member := range value.ForEach {
		s.addValue(field+"."+key.Str, member)
	}
}

// listSampledFields returns the fields with a repeated value, those whose values differ most between the sides first.
func listSampledFields(selection, baseline sample) []string {
	type fieldValue struct{ field, value string }
	countsByValue := map[fieldValue]counts{}
	for weight, values := range map[counts]sample{{selection: 1}: selection, {baseline: 1}: baseline} {
		for field, results := range values {
			for _, result := range results {
				key := fieldValue{field, result.Raw}
				countsByValue[key] = countsByValue[key].add(weight, 1)
			}
		}
	}
	differences := map[string]float64{}
	for key, c := range countsByValue {
		if c.selection+c.baseline > 2 && key.field != fieldDuration {
			differences[key.field] = max(differences[key.field], c.selection-c.baseline, c.baseline-c.selection)
		}
	}
	fields := slices.Sorted(maps.Keys(differences))
	slices.SortStableFunc(fields, func(left, right string) int { return int(differences[right] - differences[left]) })
	return fields
}

// countFields returns the counts by field and value of the standard fields, and of the first of sampledFields.
func (r *reader) countFields(ctx context.Context, sampledFields []string) (map[string]fieldCounts, error) {
	table := map[string]fieldCounts{}
	addFields := func(fields []string) error {
		tables := make([]map[string]fieldCounts, len(fields))
		err := admission.ForEach(ctx, len(fields), readConcurrency, func(ctx context.Context, index int) (err error) {
			tables[index], err = r.countValues(ctx, fields[index])
			return err
		})
		for _, part := range tables {
			maps.Copy(table, part)
		}
		return err
	}
	if err := addFields(standardFields[r.terms[0].records.Signal]); err != nil {
		return nil, err
	}
	// A wildcard omits a field from a side in which it has too many values.
	sampledFields = slices.DeleteFunc(sampledFields, func(field string) bool {
		total := table[field].present
		return total.selection > 0 && total.baseline > 0
	})
	return table, addFields(sampledFields[:min(len(sampledFields), maxSampledFields)])
}

func sumCounts(countsByValue map[any]counts) (total counts) {
	for _, valueCounts := range countsByValue {
		total = total.add(valueCounts, 1) // Sums of whole numbers do not depend on their order.
	}
	return total
}
