package promquery

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
)

const (
	nameLabel     = "__name__"
	jobLabel      = "job"
	instanceLabel = "instance"
	quantileLabel = "quantile"
	targetInfo    = otlptranslator.TargetInfoMetricName

	translationCacheBytes = 64 << 20
)

// promotedKeys are the resource attributes that become labels of every OTLP series. The others are on target_info.
var promotedKeys = []string{
	"cloud.availability_zone", "cloud.region", "container.name", "deployment.environment", "deployment.environment.name",
	"host.name", "k8s.cluster.name", "k8s.container.name", "k8s.deployment.name", "k8s.namespace.name", "k8s.pod.name",
	"service.name", "service.namespace", "service.version",
}

// target is the Prometheus form of a block.Origin. Each list of labels is sorted by name.
type target struct {
	identity []labels.Label // job and instance, which override point attributes.
	promoted []labels.Label // Point attributes override these.
	resource []labels.Label // All resource attributes.

	identityHash, promotedHash uint64
}

var targetCache = block.NewParseCache(translationCacheBytes, translateOrigin)

func translateOrigin(encoded []byte) *target {
	origin := block.ParseOrigin(encoded)
	getText := func(key string) string {
		if value, found := block.FindAttribute(origin.Attributes, key); found {
			return toValidUTF8(value.String())
		}
		return ""
	}
	job, instance := getText("service.name"), getText("service.instance.id")
	if namespace := getText("service.namespace"); namespace != "" && job != "" {
		job = namespace + "/" + job
	}
	if instance == "" {
		instance = toValidUTF8(origin.Host) // Otherwise the series of different hosts would have equal labels.
	}
	promoted := slices.DeleteFunc(slices.Clone(origin.Attributes), func(attribute block.Attribute) bool {
		return !slices.Contains(promotedKeys, attribute.Key)
	})
	result := &target{
		identity: slices.DeleteFunc([]labels.Label{{Name: instanceLabel, Value: instance}, {Name: jobLabel, Value: job}}, isEmptyLabel),
		promoted: translateAttributes(promoted, false), resource: translateAttributes(origin.Attributes, false),
	}
	result.identityHash, result.promotedHash = hashLabels(result.identity...), hashLabels(result.promoted...)
	return result
}

// hashLabels returns the sum of the hashes of the labels with a value, so that the hashes of disjoint lists add up.
// Only le affects the low bits, so the buckets of a histogram, which read the same rows, are adjacent in hash order.
func hashLabels(list ...labels.Label) (sum uint64) {
	for _, label := range list {
		const bucketBits = 20
		switch hash := xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name)); {
		case isEmptyLabel(label):
		case label.Name == labels.BucketLabel:
			sum += hash >> (64 - bucketBits)
		default:
			sum += hash << bucketBits
		}
	}
	return sum
}

func toValidUTF8(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

func isEmptyLabel(label labels.Label) bool { return label.Value == "" }

func compareLabelNames(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) }

func translateKey(key string) string {
	namer := otlptranslator.LabelNamer{PreserveMultipleUnderscores: true}
	name, err := namer.Build(key)
	if err != nil { // The key has no letter or digit.
		return "key" + strings.Repeat("_", len(key))
	}
	return name
}

// translateAttributes returns sorted labels. The values of keys that translate to one name are joined with ";".
func translateAttributes(attributes []block.Attribute, keepsKeys bool) []labels.Label {
	translated := make([]labels.Label, 0, len(attributes))
	for _, attribute := range attributes {
		label := labels.Label{Name: attribute.Key, Value: toValidUTF8(attribute.Value.String())}
		if !keepsKeys {
			label.Name = translateKey(label.Name)
		}
		if !isEmptyLabel(label) {
			translated = append(translated, label)
		}
	}
	slices.SortStableFunc(translated, compareLabelNames)
	result := translated[:0]
	for _, label := range translated {
		if last := len(result) - 1; last >= 0 && result[last].Name == label.Name {
			result[last].Value += ";" + label.Value
		} else {
			result = append(result, label)
		}
	}
	return result
}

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
}

var (
	familyCache      = block.NewParseCache(translationCacheBytes, translateSeries)
	targetInfoFamily = func() *family {
		result := &family{series: &block.Series{}, name: targetInfo}
		result.outputs = []output{{family: result, component: componentTargetInfo, name: targetInfo}}
		return result
	}()
)

func translateSeries(encoded []byte) *family {
	result := newFamily(block.ParseSeries(encoded))
	for index := range result.outputs {
		o := &result.outputs[index]
		canOverlap := slices.ContainsFunc(result.labels, func(label labels.Label) bool {
			return label.Name == nameLabel || label.Name == o.label.Name || isTargetLabel(label.Name)
		})
		if !canOverlap && o.component != componentQuantile {
			o.hash = hashLabels(result.labels...) + hashLabels(labels.Label{Name: nameLabel, Value: o.name}, o.label)
		}
	}
	return result
}

func isTargetLabel(name string) bool {
	return name == jobLabel || name == instanceLabel || slices.Contains(promotedLabels, name)
}

func newFamily(series *block.Series) *family {
	result := &family{series: series, name: translateMetricName(series), labels: translateAttributes(series.Attributes, series.RemoteWrite)}
	addOutput := func(added output, suffix string) {
		added.family, added.name = result, result.name+suffix
		result.outputs = append(result.outputs, added)
	}
	switch series.Kind {
	case block.Gauge, block.Sum:
		if !result.isMetadata() {
			addOutput(output{component: componentValue}, "")
		}
		return result
	case block.ExponentialHistogram:
		addOutput(output{component: componentNativeHistogram}, "")
		return result
	case block.Histogram:
		bucketName := result.name + "_bucket"
		for index, bound := range series.Bounds {
			if !math.IsInf(bound, 1) {
				result.outputs = append(result.outputs, output{
					family: result, component: componentBucket, name: bucketName, bucketIndex: index,
					label: labels.Label{Name: labels.BucketLabel, Value: formatLabelNumber(bound)},
				})
			}
		}
		addOutput(output{component: componentCount, label: labels.Label{Name: labels.BucketLabel, Value: "+Inf"}}, "_bucket")
	case block.Summary:
		addOutput(output{component: componentQuantile, label: labels.Label{Name: quantileLabel}}, "")
	}
	addOutput(output{component: componentCount}, "_count")
	addOutput(output{component: componentSum}, "_sum")
	return result
}

func (f *family) isMetadata() bool { return f.series.RemoteWrite && f.name == otlp.MetadataSeriesName }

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

func findLabel(list []labels.Label, name string) string {
	for index := range list {
		if list[index].Name == name {
			return list[index].Value
		}
	}
	return ""
}

// listLabelSources returns the labels of the series, except its name and o.label, in order of precedence.
func (o *output) listLabelSources(origin *target) [3][]labels.Label {
	switch {
	case o.component == componentTargetInfo:
		return [3][]labels.Label{origin.identity, origin.resource}
	case o.family.series.RemoteWrite:
		return [3][]labels.Label{origin.identity, o.family.labels}
	default:
		return [3][]labels.Label{origin.identity, o.family.labels, origin.promoted}
	}
}

// getLabel returns the value of a label of the series of o and origin, or "".
func (o *output) getLabel(origin *target, name string) string {
	switch name {
	case nameLabel:
		return o.name
	case o.label.Name:
		return o.label.Value
	}
	for _, source := range o.listLabelSources(origin) {
		if value := findLabel(source, name); value != "" {
			return value
		}
	}
	return ""
}

// hashLabels returns the hashLabels of the series of o and origin, usually without building them.
func (o *output) hashLabels(origin *target) (sum uint64) {
	switch {
	case o.hash == 0:
		o.buildLabels(origin, new(labels.NewScratchBuilder(0))).Range(func(label labels.Label) { sum += hashLabels(label) })
		return sum
	case o.family.series.RemoteWrite:
		return o.hash + origin.identityHash
	default:
		return o.hash + origin.identityHash + origin.promotedHash
	}
}

// buildLabels returns the labels of the series of o and origin. It overwrites builder.
func (o *output) buildLabels(origin *target, builder *labels.ScratchBuilder) labels.Labels {
	own := []labels.Label{{Name: nameLabel, Value: o.name}, o.label}
	if o.label.Value == "" {
		own = own[:1]
	}
	others := o.listLabelSources(origin)
	sources := [...][]labels.Label{own, others[0], others[1], others[2]}
	builder.Reset()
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
			return builder.Labels()
		}
		builder.Add(next.Name, next.Value)
		for index := range sources {
			if source := sources[index]; len(source) > 0 && source[0].Name == next.Name {
				sources[index] = source[1:]
			}
		}
	}
}
