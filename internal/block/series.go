package block

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

// MetricKind is the OTLP type of a metric. The values are stored on disk.
type MetricKind uint8

// The metric kinds, with the columns that each uses.
const (
	Gauge                MetricKind = iota // ColumnValue.
	Sum                                    // ColumnValue.
	Histogram                              // ColumnCount, ColumnSum, ColumnMin, ColumnMax and ColumnBuckets.
	ExponentialHistogram                   // As Histogram, but the buckets are in ColumnExtra.
	Summary                                // ColumnCount and ColumnSum. The quantiles are in ColumnExtra.
)

// Temporality is OTLP's AggregationTemporality.
type Temporality uint8

// The temporalities.
const (
	UnspecifiedTemporality Temporality = iota
	Delta
	Cumulative
)

// FlagNoRecordedValue is the bit of ColumnFlags that makes a metric point a staleness marker.
const FlagNoRecordedValue = 1

// SeriesAttributeField is the protobuf field number of the attributes in an encoded Series.
const SeriesAttributeField = 1

// Series is the parsed form of a ColumnSeries value. A time series is an Origin and a Series.
type Series struct {
	Name        string
	Unit        string
	Description string
	Kind        MetricKind
	Temporality Temporality
	Monotonic   bool
	RemoteWrite bool        // The name and attribute keys are Prometheus names, which PromQL does not translate.
	HasSamples  bool        // Marks a remote write series whose name is that of the rows of metadata, but is none.
	Extra       []byte      // The other fields of the OTLP Metric message, such as metadata.
	Bounds      []float64   // The explicit bounds of a Histogram.
	Attributes  []Attribute // Sorted by key.
}

// Descriptor is the fields of a Series that the points of one metric share.
type Descriptor struct {
	Name, Unit, Description, Extra []byte

	Kind        MetricKind
	Temporality Temporality
	Monotonic   bool
	RemoteWrite bool
	HasSamples  bool
}

const (
	seriesFlagMonotonic = 1 << iota
	seriesFlagRemoteWrite
	seriesFlagHasSamples
)

// AppendEncoded appends the first part of an encoded Series. The remainder is the length-prefixed bounds as
// little-endian doubles, and then KeyValue fields with number SeriesAttributeField, sorted by key.
func (d *Descriptor) AppendEncoded(buffer []byte) []byte {
	var flags byte
	if d.Monotonic {
		flags |= seriesFlagMonotonic
	}
	if d.RemoteWrite {
		flags |= seriesFlagRemoteWrite
	}
	if d.HasSamples {
		flags |= seriesFlagHasSamples
	}
	buffer = append(wire.AppendBytes(buffer, d.Name), byte(d.Kind), byte(d.Temporality), flags)
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, d.Unit), d.Description), d.Extra)
}

// Encode returns the ColumnSeries value of s.
func (s *Series) Encode() []byte {
	descriptor := Descriptor{
		Name: []byte(s.Name), Unit: []byte(s.Unit), Description: []byte(s.Description), Extra: s.Extra,
		Kind: s.Kind, Temporality: s.Temporality, Monotonic: s.Monotonic, RemoteWrite: s.RemoteWrite,
		HasSamples: s.HasSamples,
	}
	buffer := binary.AppendUvarint(descriptor.AppendEncoded(nil), uint64(8*len(s.Bounds)))
	for _, bound := range s.Bounds {
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(bound))
	}
	attributes := slices.Clone(s.Attributes)
	sortAttributes(attributes)
	for _, attribute := range attributes {
		buffer = AppendKeyValue(buffer, SeriesAttributeField, attribute.Key, attribute.Value)
	}
	return buffer
}

// GetSeriesName returns the name of an encoded Series without parsing the rest. The result aliases data.
func GetSeriesName(data []byte) []byte {
	reader := wire.NewReader(data)
	return reader.ReadBytes()
}

var seriesCache = NewParseCache(64<<20, parseSeries)

// ParseSeries returns the immutable parsed form of data from a process-wide cache. It does not retain data.
// Fields after a malformed one are empty.
func ParseSeries(data []byte) *Series { return seriesCache.Get(data) }

// ParseDescriptor returns the parts of an encoded Series, which alias it: bounds are little-endian doubles, and
// attributes are KeyValue fields. It does not allocate. Fields after a malformed one are empty.
func ParseDescriptor(data []byte) (descriptor Descriptor, bounds, attributes []byte) {
	reader := wire.NewReader(data)
	descriptor.Name = reader.ReadBytes()
	if header := reader.ReadFixed(3); header != nil {
		descriptor.Kind, descriptor.Temporality = min(MetricKind(header[0]), Summary), Temporality(header[1])
		descriptor.Monotonic, descriptor.RemoteWrite = header[2]&seriesFlagMonotonic != 0,
			header[2]&seriesFlagRemoteWrite != 0
		descriptor.HasSamples = header[2]&seriesFlagHasSamples != 0
	}
	descriptor.Unit, descriptor.Description, descriptor.Extra = reader.ReadBytes(),
		reader.ReadBytes(), reader.ReadBytes()
	bounds = reader.ReadBytes()
	return descriptor, bounds, reader.Remaining()
}

func parseSeries(data []byte) *Series {
	descriptor, bounds, attributes := ParseDescriptor(data)
	series := &Series{
		Name: string(descriptor.Name), Unit: string(descriptor.Unit), Description: string(descriptor.Description),
		Extra: descriptor.Extra,
		Kind:  descriptor.Kind, Temporality: descriptor.Temporality, Monotonic: descriptor.Monotonic,
		RemoteWrite: descriptor.RemoteWrite, HasSamples: descriptor.HasSamples,
		Attributes: ParseAttributes(attributes, SeriesAttributeField),
	}
	for ; len(bounds) >= 8; bounds = bounds[8:] {
		series.Bounds = append(series.Bounds, math.Float64frombits(binary.LittleEndian.Uint64(bounds)))
	}
	return series
}
