package promapi

import (
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

func appendString(buffer []byte, text string) []byte { return kernel.AppendJSONString(buffer, text) }

func appendList[Element any](
	buffer []byte, opener byte, elements []Element, appendElement func([]byte, Element) []byte, closer byte,
) []byte {
	buffer = append(buffer, opener)
	for index, element := range elements {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendElement(buffer, element)
	}
	return append(buffer, closer)
}

func appendArray[Element any](buffer []byte, elements []Element, appendElement func([]byte, Element) []byte) []byte {
	return appendList(buffer, '[', elements, appendElement, ']')
}

// expectedItemBytes is the size of a point or a label in JSON.
const expectedItemBytes = 36

// estimateLabelsBytes, estimateSampleBytes and estimateSeriesBytes return about the size of their argument in JSON.
func estimateLabelsBytes(set labels.Labels) int { return int(set.ByteSize())*5/4 + expectedItemBytes }

func estimateSampleBytes(sample promql.Sample) int {
	return estimateLabelsBytes(sample.Metric) + estimateHistogramBytes(sample.H) + expectedItemBytes
}

func estimateSeriesBytes(series promql.Series) int {
	sizeBytes := estimateLabelsBytes(series.Metric) + len(series.Floats)*expectedItemBytes
	for _, point := range series.Histograms {
		sizeBytes += estimateHistogramBytes(point.H)
	}
	return sizeBytes
}

func estimateHistogramBytes(h *histogram.FloatHistogram) int {
	if h == nil {
		return 0
	}
	return (2 + len(h.PositiveBuckets) + len(h.NegativeBuckets)) * expectedItemBytes * 3 / 2
}

// appendLargeArray is appendArray to the body of c, in parallel. The body stays reserved until it has been sent.
func appendLargeArray[Element any](
	c *call, elements []Element, estimateBytes func(Element) int, appendElement func([]byte, Element) []byte,
) error {
	const minPartitionBytes, suffixBytes = 128 << 10, 256
	ctx, expectedBytes := c.request.Context(), 0
	for _, element := range elements {
		expectedBytes += estimateBytes(element)
	}
	partitionMemory := admission.NewAccount(ctx)
	defer partitionMemory.Close()
	err := partitionMemory.Reserve(int64(expectedBytes))
	if err == nil {
		err = admission.Reserve(ctx, int64(expectedBytes))
	}
	if err != nil {
		return promquery.ClassifyRefusal(err)
	}
	partitions := make([][]byte, max(1, min(expectedBytes/minPartitionBytes, len(elements))))
	err = admission.RunEach(ctx, len(partitions), func(_ context.Context, index int) error {
		members := elements[len(elements)*index/len(partitions) : len(elements)*(index+1)/len(partitions)]
		fragment := appendArray(make([]byte, 0, expectedBytes/len(partitions)), members, appendElement)
		partitions[index] = fragment[1 : len(fragment)-1]
		return nil
	})
	sizeBytes := suffixBytes
	for _, fragment := range partitions {
		sizeBytes += len(fragment) + len(",")
	}
	appendEncoded := func(buffer, fragment []byte) []byte { return append(buffer, fragment...) }
	c.body = appendArray(slices.Grow(c.body, sizeBytes), partitions, appendEncoded)
	return err
}

func appendLabels(buffer []byte, set labels.Labels) []byte {
	buffer = append(buffer, '{')
	set.Range(func(label labels.Label) {
		if buffer[len(buffer)-1] != '{' {
			buffer = append(buffer, ',')
		}
		buffer = appendString(append(appendString(buffer, label.Name), ':'), label.Value)
	})
	return append(buffer, '}')
}

// appendTime appends seconds, with three decimals unless they are zero.
func appendTime(buffer []byte, timeMillis int64) []byte {
	if timeMillis < 0 {
		buffer, timeMillis = append(buffer, '-'), -timeMillis
	}
	buffer = strconv.AppendInt(buffer, timeMillis/1000, 10)
	if fraction := timeMillis % 1000; fraction != 0 {
		buffer = append(buffer, '.', byte('0'+fraction/100), byte('0'+fraction/10%10), byte('0'+fraction%10))
	}
	return buffer
}

func appendQuotedFloat(buffer []byte, value float64) []byte {
	format := byte('f')
	if magnitude := math.Abs(value); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		format = 'e'
	}
	return append(strconv.AppendFloat(append(buffer, '"'), value, format, -1, 64), '"')
}

func appendFloatPoint(buffer []byte, point promql.FPoint) []byte {
	return append(appendQuotedFloat(append(appendTime(append(buffer, '['), point.T), ','), point.F), ']')
}

func appendHistogramPoint(buffer []byte, point promql.HPoint) []byte {
	buffer = appendQuotedFloat(append(appendTime(append(buffer, '['), point.T), `,{"count":`...), point.H.Count)
	buffer = appendQuotedFloat(append(buffer, `,"sum":`...), point.H.Sum)
	var buckets []histogram.Bucket[float64]
	for iterator := point.H.AllBucketIterator(); iterator.Next(); {
		if bucket := iterator.At(); bucket.Count != 0 {
			buckets = append(buckets, bucket)
		}
	}
	if len(buckets) > 0 {
		buffer = appendArray(append(buffer, `,"buckets":`...), buckets, appendBucket)
	}
	return append(buffer, "}]"...)
}

func appendBucket(buffer []byte, bucket histogram.Bucket[float64]) []byte {
	var boundaryRule byte
	switch {
	case bucket.LowerInclusive && bucket.UpperInclusive:
		boundaryRule = '3'
	case bucket.LowerInclusive:
		boundaryRule = '1'
	case bucket.UpperInclusive:
		boundaryRule = '0'
	default:
		boundaryRule = '2'
	}
	buffer = append(buffer, '[', boundaryRule)
	for _, value := range [...]float64{bucket.Lower, bucket.Upper, bucket.Count} {
		buffer = appendQuotedFloat(append(buffer, ','), value)
	}
	return append(buffer, ']')
}

func appendVectorSample(buffer []byte, sample promql.Sample) []byte {
	buffer = appendLabels(append(buffer, `{"metric":`...), sample.Metric)
	if sample.H != nil {
		return append(appendHistogramPoint(append(buffer, `,"histogram":`...), promql.HPoint{T: sample.T, H: sample.H}),
			'}')
	}
	return append(appendFloatPoint(append(buffer, `,"value":`...), promql.FPoint{T: sample.T, F: sample.F}), '}')
}

func appendMatrixSeries(buffer []byte, series promql.Series) []byte {
	buffer = appendLabels(append(buffer, `{"metric":`...), series.Metric)
	if len(series.Floats) > 0 {
		buffer = appendArray(append(buffer, `,"values":`...), series.Floats, appendFloatPoint)
	}
	if len(series.Histograms) > 0 {
		buffer = appendArray(append(buffer, `,"histograms":`...), series.Histograms, appendHistogramPoint)
	}
	return append(buffer, '}')
}

func appendExemplarResult(buffer []byte, result exemplar.QueryResult) []byte {
	buffer = append(appendLabels(append(buffer, `{"seriesLabels":`...), result.SeriesLabels), `,"exemplars":`...)
	return append(appendArray(buffer, result.Exemplars, func(buffer []byte, element exemplar.Exemplar) []byte {
		buffer = appendLabels(append(buffer, `{"labels":`...), element.Labels)
		buffer = appendQuotedFloat(append(buffer, `,"value":`...), element.Value)
		return append(appendTime(append(buffer, `,"timestamp":`...), element.Ts), '}')
	}), '}')
}

func appendMetadata(buffer []byte, metadata promquery.Metadata) []byte {
	buffer = appendString(append(buffer, `{"type":`...), metadata.Type)
	buffer = appendString(append(buffer, `,"help":`...), metadata.Help)
	return append(appendString(append(buffer, `,"unit":`...), metadata.Unit), '}')
}
