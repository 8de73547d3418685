package changes

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A service can log every evaluation of a feature flag. The change is then the first record with a new variant.

// planVariantCount returns the read that counts the variants in the records of read, or nil if it has no evaluation.
func planVariantCount(read *Read) *Read {
	for _, row := range read.rows {
		if !bytes.Contains(row.JSON, []byte(semconv.FlagKeyKeys[0])) || !ParseRecord(row).isEvaluation {
			continue
		}
		record := decodeMembers(row.JSON)
		flagField, variantField := record.findKey(listAttributeFields(semconv.FlagKeyKeys)...),
			record.findKey(listAttributeFields(semconv.FlagVariantKeys)...)
		if flagField != "" && variantField != "" {
			request := read.Request
			request.GroupBy, request.Aggregates = []string{flagField, variantField}, []query.Aggregate{{Op: query.OpCount}}
			request.Step, request.Order, request.Limit = "1m", query.OrderAscending, query.MaxLimit
			return &Read{Service: read.Service, Request: request}
		}
	}
	return nil
}

func listAttributeFields(keys []string) (fields []string) {
	for _, key := range keys {
		fields = append(fields, "attr."+key)
	}
	return fields
}

// planNewVariants returns the reads of the first record of each variant that starts after another one of its flag.
// counts is a result of planVariantCount.
func planNewVariants(counts *Read) (reads []*Read) {
	const maxVariantCount, minEarlierCount = 16, 20
	isSeen, flagCounts, flagTimes := map[[2]any]bool{}, map[string]float64{}, map[string]model.Time{}
	for _, row := range counts.rows {
		flag, _ := row.Group[0].(string)
		if _, isNested := row.Group[1].([]byte); isNested || flag == "" {
			continue
		}
		if flagCounts[flag] == 0 {
			flagTimes[flag] = row.Time
		}
		key := [2]any{flag, row.Group[1]}
		if !isSeen[key] && row.Time > flagTimes[flag] && flagCounts[flag] >= minEarlierCount {
			request := query.Request{Signal: model.Logs, Filter: slices.Clone(counts.Request.Filter), Limit: 1}
			request.Start, request.End = row.Time, row.Time+model.Time(summary.MinuteNanos)
			for index, field := range counts.Request.GroupBy {
				request.Filter = append(request.Filter, query.Filter{Field: field, Op: query.OpEqual, Value: key[index]})
			}
			reads = append(reads, &Read{Service: counts.Service, Request: request, isOfNewVariant: true})
		}
		isSeen[key], flagCounts[flag] = true, flagCounts[flag]+row.Values[0]
	}
	return reads[max(0, len(reads)-maxVariantCount):]
}
