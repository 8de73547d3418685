package lokiapi

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	successPrefix = `{"status":"success","data":`
	// resultSuffix has no statistics, because they would differ between nodes. They are in headers.
	resultSuffix = `,"stats":{}}}`

	categorizeFlag = "categorize-labels"
)

func isCategorized(request *http.Request) bool {
	return strings.Contains(request.Header.Get("X-Loki-Response-Encoding-Flags"), categorizeFlag)
}

// appendComma appends a comma unless buffer ends with the start of an array or object.
func appendComma(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ',')
}

func appendMember(buffer []byte, name, value string) []byte {
	return kernel.AppendJSONString(append(kernel.AppendJSONString(appendComma(buffer), name), ':'), value)
}

// appendLabels appends an object with the labels of the given categories, or with all.
func appendLabels(buffer []byte, set []logql.Label, categories ...logql.Category) []byte {
	buffer = append(buffer, '{')
	for _, label := range set {
		if len(categories) == 0 || slices.Contains(categories, label.Category) {
			buffer = appendMember(buffer, label.Name, label.Value)
		}
	}
	return append(buffer, '}')
}

func appendEntry(buffer []byte, entry *logql.Entry, isCategorized bool) []byte {
	buffer = append(strconv.AppendInt(append(appendComma(buffer), `["`...), entry.TimeNanos, 10), `",`...)
	buffer = kernel.AppendJSONString(buffer, entry.Line)
	if isCategorized {
		buffer = appendLabels(append(buffer, `,{"structuredMetadata":`...), entry.Labels, logql.CategoryMetadata)
		buffer = append(appendLabels(append(buffer, `,"parsed":`...), entry.Labels, logql.CategoryParsed), '}')
	}
	return append(buffer, ']')
}

// appendStreams appends an object member with entries grouped by their labels, or if isCategorized by their stream
// labels.
func appendStreams(buffer []byte, memberName string, entries []logql.Entry, isCategorized bool) []byte {
	var categories []logql.Category
	if isCategorized { // Grafana needs the flags before the streams.
		buffer, categories = append(buffer, `"encodingFlags":["`+categorizeFlag+`"],`...),
			[]logql.Category{logql.CategoryStream}
	}
	entriesByLabels := map[string][]*logql.Entry{}
	var encodedLabels []byte
	for index := range entries {
		encodedLabels = appendLabels(encodedLabels[:0], entries[index].Labels, categories...)
		entriesByLabels[string(encodedLabels)] = append(entriesByLabels[string(encodedLabels)], &entries[index])
	}
	buffer = append(buffer, `"`+memberName+`":[`...)
	for _, stream := range slices.Sorted(maps.Keys(entriesByLabels)) {
		buffer = append(appendComma(buffer), `{"stream":`+stream+`,"values":[`...)
		for _, entry := range entriesByLabels[stream] {
			buffer = appendEntry(buffer, entry, isCategorized)
		}
		buffer = append(buffer, "]}"...)
	}
	return append(buffer, ']')
}

func appendPoint(buffer []byte, timeNanos int64, value float64) []byte {
	buffer = strconv.AppendFloat(append(buffer, '['), float64(timeNanos/int64(time.Millisecond))/1000, 'f', -1, 64)
	return append(strconv.AppendFloat(append(buffer, `,"`...), value, 'f', -1, 64), `"]`...)
}

func beginSeries(buffer []byte, set labels.Labels) []byte {
	buffer = append(appendComma(buffer), `{"metric":{`...)
	set.Range(func(label labels.Label) { buffer = appendMember(buffer, label.Name, label.Value) })
	return append(buffer, '}')
}

func encodeValue(value parser.Value, steps logql.Steps) []byte {
	body := []byte(successPrefix + `{"resultType":"` + string(value.Type()) + `","result":`)
	switch typedValue := value.(type) {
	case promql.Scalar:
		body = appendPoint(body, steps.StartNanos, typedValue.V)
	case promql.Vector:
		body = append(body, '[')
		for _, sample := range typedValue {
			body = append(
				appendPoint(append(beginSeries(body, sample.Metric), `,"value":`...), steps.StartNanos, sample.F), '}')
		}
		body = append(body, ']')
	case promql.Matrix:
		body = append(body, '[')
		for _, series := range typedValue {
			body = append(beginSeries(body, series.Metric), `,"values":[`...)
			for _, point := range series.Floats {
				body = appendPoint(appendComma(body), steps.GetTime(point.T), point.F)
			}
			body = append(body, "]}"...)
		}
		body = append(body, ']')
	}
	return append(body, resultSuffix...)
}
