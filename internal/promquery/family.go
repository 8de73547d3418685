package promquery

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
)

// component is the part of a point that a Prometheus series reads.
type component uint8

const (
	componentValue component = iota
	componentCount
	componentSum
	componentBucket
	componentQuantile
	componentNativeHistogram
	componentTargetInfo
)

// output is one of the Prometheus series of a block.Series, without the labels of its target.
type output struct {
	family      *family
	component   component
	name        string
	index       int          // In family.outputs.
	bucketIndex int          // With componentBucket.
	quantile    float64      // With componentQuantile.
	label       labels.Label // le or quantile, if any. The quantile has no value until the points have been read.
	hash        uint64       // Of the name, label and point attributes. Zero if these can overlap with other labels.
}

// family is the Prometheus form of a block.Series.
type family struct {
	series  *block.Series
	name    string
	labels  []labels.Label // The point attributes, sorted by name.
	outputs []output
	// exportedLabels has the attributes instance and job of an OTLP series, with exportedPrefix.
	exportedLabels []labels.Label
	// withoutReplica is nil unless labels has a replica label. It is the family without that, and only it has replica.
	withoutReplica *family
	replica        string

	canHaveMetadataLabels bool // Other than the name of an output.
	hasUnsortedBounds     bool // Several outputs can then be one series.
	isMetadata            bool // Its rows describe another family, and have no samples.
}

var targetInfoFamily = func() *family {
	result := &family{series: &block.Series{}, name: targetInfo, canHaveMetadataLabels: true}
	result.outputs = []output{{family: result, component: componentTargetInfo, name: targetInfo}}
	return result
}()

func translateSeries(data []byte) *family {
	series := block.ParseSeries(data)
	result := newHashedFamily(series)
	if replica, attributes := series.SplitReplica(); replica != "" {
		sharedSeries := *series
		sharedSeries.Attributes, sharedSeries.HasSamples = attributes, true
		result.withoutReplica = newHashedFamily(&sharedSeries)
		result.withoutReplica.replica = replica
	}
	return result
}

// newHashedFamily is newFamily with the fields that derive from the labels.
func newHashedFamily(series *block.Series) *family {
	result := newFamily(series)
	result.canHaveMetadataLabels = slices.ContainsFunc(result.labels, func(label labels.Label) bool {
		return slices.Contains(metadataLabels, label.Name)
	})
	for _, label := range result.labels {
		if (label.Name == instanceLabel || label.Name == jobLabel) && !result.series.RemoteWrite {
			result.exportedLabels = append(result.exportedLabels,
				labels.Label{Name: exportedPrefix + label.Name, Value: label.Value})
		}
	}
	if slices.ContainsFunc(result.labels, func(label labels.Label) bool {
		return label.Name == nameLabel || result.canTargetHave(label.Name)
	}) {
		return result
	}
	attributesHash := hashLabels(result.labels...)
	for index := range result.outputs {
		if o := &result.outputs[index]; o.component != componentQuantile &&
			findLabel(result.labels, o.label.Name) == "" {
			o.hash = attributesHash + hashLabels(labels.Label{Name: nameLabel, Value: o.name}, o.label)
		}
	}
	return result
}

// canTargetHave reports whether a label of the family's series can come from their target.
func (f *family) canTargetHave(name string) bool {
	switch {
	case f == targetInfoFamily:
		return name != nameLabel
	case f.series.RemoteWrite:
		return name == jobLabel || name == instanceLabel
	default:
		return slices.Contains(targetLabels, name) || findLabel(f.exportedLabels, name) != ""
	}
}

// hasAttributeFor reports whether a point attribute can be the value of a label.
func (f *family) hasAttributeFor(name string) bool {
	return findLabel(f.labels, name) != "" || findLabel(f.exportedLabels, name) != ""
}

// listExportedLabels returns the exportedLabels of the attributes that a derived label of origin overrides.
func (f *family) listExportedLabels(origin *target) (result []labels.Label) {
	for _, label := range f.exportedLabels {
		if slices.Contains(origin.derivedNames, strings.TrimPrefix(label.Name, exportedPrefix)) {
			result = append(result, label)
		}
	}
	return result
}

func newFamily(series *block.Series) *family {
	result := &family{series: series, name: translateMetricName(series),
		labels: translateAttributes(series.Attributes, series.RemoteWrite), isMetadata: isMetadata(series)}
	addOutput := func(newOutput output, suffix string) {
		newOutput.family, newOutput.name, newOutput.index = result, result.name+suffix, len(result.outputs)
		result.outputs = append(result.outputs, newOutput)
	}
	switch series.Kind {
	case block.Gauge, block.Sum:
		if !result.isMetadata {
			addOutput(output{component: componentValue}, "")
		}
		return result
	case block.ExponentialHistogram:
		addOutput(output{component: componentNativeHistogram}, "")
		return result
	case block.Histogram:
		bucketName := result.name + "_bucket"
		result.outputs = make([]output, 0, len(series.Bounds)+3)
		for index, bound := range series.Bounds {
			result.hasUnsortedBounds = result.hasUnsortedBounds || (index > 0 && !(bound > series.Bounds[index-1]))
			if !math.IsInf(bound, 1) {
				result.outputs = append(result.outputs, output{
					family: result, component: componentBucket, name: bucketName, index: len(result.outputs),
					bucketIndex: index,
					label:       labels.Label{Name: labels.BucketLabel, Value: formatLabelNumber(bound)},
				})
			}
		}
		addOutput(output{component: componentCount, label: labels.Label{Name: labels.BucketLabel, Value: "+Inf"}},
			"_bucket")
	case block.Summary:
		addOutput(output{component: componentQuantile, label: labels.Label{Name: quantileLabel}}, "")
	}
	addOutput(output{component: componentCount}, "_count")
	addOutput(output{component: componentSum}, "_sum")
	return result
}

// isMetadata reports whether series has the schema in which the decoder stores remote write's metadata.
func isMetadata(series *block.Series) bool {
	return series.RemoteWrite && series.Name == otlp.MetadataSeriesName && !series.HasSamples &&
		series.Kind == block.Gauge && len(series.Attributes) == 1 && series.Attributes[0].Key == otlp.MetadataFamilyLabel
}

// usesStartTimes is false for cumulative OTLP points, as in Prometheus's default configuration.
func (f *family) usesStartTimes() bool {
	return f.series.RemoteWrite || f.series.Temporality == block.Delta
}

func formatLabelNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

var translatorTypes = [...]otlptranslator.MetricType{
	block.Gauge: otlptranslator.MetricTypeGauge, block.Sum: otlptranslator.MetricTypeNonMonotonicCounter,
	block.Histogram: otlptranslator.MetricTypeHistogram, block.Summary: otlptranslator.MetricTypeSummary,
	block.ExponentialHistogram: otlptranslator.MetricTypeExponentialHistogram,
}

func translateMetricName(series *block.Series) string {
	if series.RemoteWrite {
		return series.Name
	}
	metric := otlptranslator.Metric{Name: series.Name, Unit: series.Unit, Type: translatorTypes[series.Kind]}
	if series.Monotonic {
		metric.Type = otlptranslator.MetricTypeMonotonicCounter
	}
	namer := otlptranslator.MetricNamer{WithMetricSuffixes: true}
	name, err := namer.Build(metric)
	if err != nil { // The name has no ASCII letter or digit. PromQL accepts it in quotes.
		return toValidUTF8(series.Name)
	}
	return name
}

// listLabelSources returns the labels that the series of f and origin share, in order of precedence.
func (f *family) listLabelSources(origin *target) [4][]labels.Label {
	switch {
	case f == targetInfoFamily:
		return [4][]labels.Label{origin.identity, origin.defaultInstance, origin.listResourceLabels()}
	case f.series.RemoteWrite:
		return [4][]labels.Label{origin.identity, f.labels}
	default:
		return [4][]labels.Label{origin.identity, f.labels, origin.promoted, f.listExportedLabels(origin)}
	}
}

// getSharedLabel returns the value of a label in listLabelSources, or "".
func (f *family) getSharedLabel(origin *target, name string) string {
	for _, source := range f.listLabelSources(origin) {
		if value := findLabel(source, name); value != "" {
			return value
		}
	}
	return ""
}

// withQuantile returns the series of one quantile of a componentQuantile.
func (o *output) withQuantile(quantile float64) *output {
	quantileOutput := *o
	quantileOutput.quantile, quantileOutput.label.Value = quantile, formatLabelNumber(quantile)
	return &quantileOutput
}

// getLabel returns the value of a label of the series of o and origin, or "".
func (o *output) getLabel(origin *target, name string) string {
	switch name {
	case nameLabel:
		return o.name
	case o.label.Name:
		return o.label.Value
	default:
		return o.family.getSharedLabel(origin, name)
	}
}

// hashLabels returns the hashLabels of the series of o and origin, usually without building them.
func (o *output) hashLabels(origin *target) (sum uint64) {
	switch {
	case o.hash == 0:
		o.visitLabels(origin, func(name, value string) { sum += hashLabels(labels.Label{Name: name, Value: value}) })
		return sum
	case o.family.series.RemoteWrite:
		return o.hash + origin.identityHash
	default:
		return o.hash + origin.identityHash + origin.promotedHash
	}
}

var builderPool = sync.Pool{New: func() any { return new(labels.NewScratchBuilder(0)) }}

// buildLabels returns the labels of the series of o and origin.
func (o *output) buildLabels(origin *target) labels.Labels {
	builder := builderPool.Get().(*labels.ScratchBuilder)
	defer builderPool.Put(builder)
	builder.Reset()
	o.visitLabels(origin, builder.Add)
	return builder.Labels()
}

// visitLabels calls visit with the labels of the series of o and origin, in order.
func (o *output) visitLabels(origin *target, visit func(name, value string)) {
	own := []labels.Label{{Name: nameLabel, Value: o.name}, o.label}
	if o.label.Value == "" {
		own = own[:1]
	}
	others := o.family.listLabelSources(origin)
	sources := [...][]labels.Label{own, others[0], others[1], others[2], others[3]}
	for {
		var next *labels.Label
		for index := range sources {
			switch source := sources[index]; {
			case len(source) == 0:
			case next == nil || source[0].Name < next.Name:
				next = &source[0]
			}
		}
		if next == nil {
			return
		}
		visit(next.Name, next.Value)
		for index := range sources {
			if source := sources[index]; len(source) > 0 && source[0].Name == next.Name {
				sources[index] = source[1:]
			}
		}
	}
}
