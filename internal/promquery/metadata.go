package promquery

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/prometheus/otlptranslator"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// Metadata describes a metric family.
type Metadata struct {
	Type string
	Help string
	Unit string
}

// ListMetadata returns the sorted, distinct metadata of each metric family with a point in the inclusive range.
func (r *Reader) ListMetadata(ctx context.Context, startMillis, endMillis int64) (map[string][]Metadata, error) {
	entries, err := r.scanStrings(ctx, Selection{Start: startMillis, End: endMillis},
		selectorArgument{Reduction: reduceToMetadata})
	if err != nil {
		return nil, err
	}
	result := map[string][]Metadata{}
	for _, entry := range entries {
		reader := wire.NewReader([]byte(entry))
		name := reader.ReadString()
		result[name] = append(result[name],
			Metadata{Type: reader.ReadString(), Help: reader.ReadString(), Unit: reader.ReadString()})
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	for _, list := range result {
		slices.SortFunc(list, func(a, b Metadata) int {
			return cmp.Or(strings.Compare(a.Type, b.Type), strings.Compare(a.Help, b.Help),
				strings.Compare(a.Unit, b.Unit))
		})
	}
	return result, nil
}

// encodeMetadata returns strings that each consist of a length-prefixed family name, type, help and unit.
func (s *selector) encodeMetadata(table *block.RunTable) []byte {
	var entries stringSet
	s.visitRuns(table, func(_ block.SeriesRun, metricFamily *selectedFamily) {
		if metricFamily.isListed {
			return
		}
		metricFamily.isListed = true
		if name, metadata := metricFamily.describe(); metadata != (Metadata{}) {
			var entry []byte
			for _, field := range [...]string{name, metadata.Type, metadata.Help, metadata.Unit} {
				entry = wire.AppendBytes(entry, field)
			}
			entries.add(string(entry))
		}
	})
	return entries.encoded
}

// describe returns zero Metadata for a remote write series that came without any.
func (f *family) describe() (familyName string, metadata Metadata) {
	series := f.series
	familyName, metadata = f.name, Metadata{Type: otlp.GetPrometheusType(series), Help: series.Description,
		Unit: series.Unit}
	switch {
	case f.isMetadata:
		familyName = findLabel(f.labels, otlp.MetadataFamilyLabel)
	case series.RemoteWrite && metadata == Metadata{}:
		return familyName, metadata
	case series.RemoteWrite && series.Kind == block.Sum && (metadata.Type == "histogram" || metadata.Type == "summary"):
		familyName = familyName[:max(0, strings.LastIndexByte(familyName, '_'))]
	case !series.RemoteWrite:
		metadata.Unit = new(otlptranslator.UnitNamer).Build(series.Unit)
		kindNames := [...]string{
			block.Gauge: "gauge", block.Sum: "gauge", block.Histogram: "histogram",
			block.ExponentialHistogram: "histogram", block.Summary: "summary",
		}
		metadata.Type = kindNames[series.Kind]
		if series.Monotonic {
			metadata.Type = "counter"
		}
	}
	metadata.Type = cmp.Or(metadata.Type, "unknown")
	return familyName, metadata
}
