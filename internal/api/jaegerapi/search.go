package jaegerapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// selectorName includes the version of tagSearch and searchPartial.
	selectorName = "jaeger.v2"

	defaultTraceCount     = 100
	maxTraceCount         = 2000
	defaultSearchLookback = 48 * time.Hour
	// Spans are stored by their end. One that starts in the searched range and ends over searchMargin after it is long,
	// so the statistics of durations exclude most blocks there.
	searchMargin = 15 * time.Minute
)

// The tags that stand for fields of a span.
const (
	tagError         = "error"
	tagKind          = "span.kind"
	tagStatusCode    = "otel.status_code"
	tagStatusMessage = "otel.status_description"
	tagScopeName     = "otel.scope.name"
	tagScopeVersion  = "otel.scope.version"
)

// searchParameters has the names of each parameter in one version of the API.
type searchParameters struct{ service, operation, start, end, minDuration, maxDuration, limit, tags []string }

// tagSearch finds the Limit traces with the newest spans that have all Tags.
type tagSearch struct {
	Tags  map[string]string
	Limit int
}

// match is a trace and the end of its newest matching span.
type match struct {
	TraceID   string
	TimeNanos int64
}

type searchPartial struct {
	Matches []match
	Rows    query.ScannedRows
}

func (s *tagSearch) keepNewest(matches []match) []match {
	slices.SortFunc(matches, func(a, b match) int {
		return cmp.Or(cmp.Compare(b.TimeNanos, a.TimeNanos), cmp.Compare(a.TraceID, b.TraceID))
	})
	isKept := map[string]bool{}
	return slices.DeleteFunc(matches, func(candidate match) bool {
		if len(isKept) == s.Limit || isKept[candidate.TraceID] {
			return true
		}
		isKept[candidate.TraceID] = true
		return false
	})
}

func formatKind(kind ptrace.SpanKind) string {
	if kind == ptrace.SpanKindUnspecified {
		return ""
	}
	return strings.ToLower(kind.String())
}

func formatStatusCode(code ptrace.StatusCode) string {
	if code == ptrace.StatusCodeUnset {
		return ""
	}
	return strings.ToUpper(code.String())
}

// hasTag reports whether a span field, a span attribute or an attribute of a span event has the text value.
func hasTag(source *block.Block, row int, key, value string) bool {
	if attribute, isFound := source.FindValue(block.AttributePrefix+key, row); isFound && attribute.String() == value {
		return true
	}
	getInt := func(name string) int64 { return source.FindColumn(name, block.Int).GetRowInt(row) }
	switch key {
	case tagError:
		return value == strconv.FormatBool(ptrace.StatusCode(getInt(block.ColumnStatus)) == ptrace.StatusCodeError)
	case tagKind:
		return value == formatKind(ptrace.SpanKind(getInt(block.ColumnKind)))
	case tagStatusCode:
		return value == formatStatusCode(ptrace.StatusCode(getInt(block.ColumnStatus)))
	case tagStatusMessage:
		return value == string(source.FindColumn(block.ColumnStatusMessage, block.String).GetRowBytes(row))
	case tagScopeName:
		return value == source.GetOrigin(row).ScopeName
	case tagScopeVersion:
		return value == source.GetOrigin(row).ScopeVersion
	default:
		return hasEventAttribute(source.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(row), key, value)
	}
}

func hasEventAttribute(extra []byte, key, value string) (isMatch bool) {
	if bytes.Contains(extra, []byte(key)) {
		block.VisitEvents(extra, func(attributes []block.Attribute) {
			attribute, isFound := block.FindAttribute(attributes, key)
			isMatch = isMatch || isFound && attribute.String() == value
		})
	}
	return isMatch
}

func (s *tagSearch) selectMatches(_ context.Context, source *block.Block) ([]byte, error) {
	rows := slices.Clone(block.GetRowSequence(source.RowCount))
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	for key, value := range s.Tags {
		originCode, originHasTag := -1, false
		rows = slices.DeleteFunc(rows, func(row uint32) bool {
			if code := int(origins.Codes[row]); code != originCode {
				attribute, isFound := block.FindAttribute(source.GetOrigin(int(row)).Attributes, key)
				originCode, originHasTag = code, isFound && attribute.String() == value
			}
			return !originHasTag && !hasTag(source, int(row), key, value)
		})
	}
	var matches []match
	times, traceIDs := source.GetTimes(), source.FindColumn(block.ColumnTraceID, block.Bytes)
	for _, row := range rows {
		if traceID := traceIDs.GetRowBytes(int(row)); len(traceID) > 0 {
			matches = append(matches, match{hex.EncodeToString(traceID), times[row]})
		}
	}
	return wire.Marshal(searchPartial{s.keepNewest(matches), query.DescribeRows(times)}), nil
}

func compileTagSelector(argument []byte) (query.Selector, error) {
	var search tagSearch
	err := wire.Unmarshal(argument, &search)
	return query.Selector{Reduce: search.selectMatches}, err
}

// parseTags reads a JSON object, and also the repeated parameter tag=key:value.
func parseTags(read *queryapi.Read, name string) map[string]string {
	var members map[string]json.RawMessage
	if text := read.Form.Get(name); text != "" && json.Unmarshal([]byte(text), &members) != nil {
		read.Fail(name, "it is not a JSON object")
	}
	tags := map[string]string{}
	for key, rawValue := range members {
		var value string
		if json.Unmarshal(rawValue, &value) != nil {
			value = string(rawValue) // A number or a boolean.
		}
		tags[key] = value
	}
	for parameter := range read.Form { // The form of a map in a gRPC gateway's URL.
		if key, isMember := strings.CutPrefix(parameter, name+"["); isMember && strings.HasSuffix(key, "]") {
			tags[strings.TrimSuffix(key, "]")] = read.Form.Get(parameter)
		}
	}
	for _, pair := range read.Form["tag"] {
		key, value, isPair := strings.Cut(pair, ":")
		tags[key] = value
		if !isPair {
			read.Fail("tag", "it is not key:value")
		}
	}
	return tags
}

// buildSearchScan returns the scan of the spans that pass every condition except the tags.
func buildSearchScan(read *queryapi.Read, names *searchParameters) query.ScanRequest {
	end := read.ParseTime(findName(read, names.end...), read.NowNanos)
	start := read.ParseTime(findName(read, names.start...), end-int64(defaultSearchLookback))
	if end < start {
		read.Fail(findName(read, names.end...), "it is before the start")
	}
	request := query.ScanRequest{
		Signal: model.Traces, Times: model.TimeRange{Start: start, End: end + int64(searchMargin)}, Descending: true,
		Columns: []string{block.ColumnTraceID}, Selector: selectorName,
		Filter: []query.Filter{
			{Field: kernel.FieldService, Op: query.OpEqual, Value: read.GetRequired(findName(read, names.service...))},
			{Field: "start_time", Op: query.OpGreaterOrEqual, Value: start},
			{Field: "start_time", Op: query.OpLessOrEqual, Value: end},
		},
	}
	if name := read.Form.Get(findName(read, names.operation...)); name != "" {
		request.Filter = append(request.Filter, query.Filter{Field: block.ColumnName, Op: query.OpEqual, Value: name})
	}
	addDurationBound := func(name, operator string) {
		if text := read.Form.Get(name); text != "" {
			duration, err := model.ParseDuration(text)
			if err != nil {
				read.Fail(name, "it is not a duration such as 100ms")
			} else if duration > 0 {
				request.Filter = append(request.Filter,
					query.Filter{Field: block.ColumnDuration, Op: operator, Value: int64(duration)})
			}
		}
	}
	addDurationBound(findName(read, names.minDuration...), query.OpGreaterOrEqual)
	addDurationBound(findName(read, names.maxDuration...), query.OpLessOrEqual)
	return request
}

// searchTraces returns the traces with the newest matching spans, newest first.
func (h *handler) searchTraces(read *queryapi.Read, names *searchParameters) ([]*trace, error) {
	const initialRowsPerTrace = 32
	request := buildSearchScan(read, names)
	search := tagSearch{
		parseTags(read, findName(read, names.tags...)),
		read.ParseLimit(findName(read, names.limit...), defaultTraceCount, maxTraceCount),
	}
	if read.Err != nil {
		return nil, read.Err
	}
	request.SelectorArgument, request.Limit = wire.Marshal(search), initialRowsPerTrace*search.Limit
	for _, key := range slices.Sorted(maps.Keys(search.Tags)) {
		request.Columns = append(request.Columns, block.AttributePrefix+key,
			block.ColumnKind, block.ColumnStatus, block.ColumnStatusMessage, block.ColumnExtra)
	}
	matches, err := h.findMatches(read, request, search)
	if err == nil && len(matches) < search.Limit { // Long spans end last, but must not displace those that started later.
		request.Times = model.TimeRange{Start: request.Times.End, End: model.AllTime.End}
		request.Filter = append(request.Filter,
			query.Filter{Field: block.ColumnDuration, Op: query.OpGreaterOrEqual, Value: int64(searchMargin)})
		var longMatches []match
		longMatches, err = h.findMatches(read, request, search)
		matches = search.keepNewest(search.fillMatches(matches, longMatches))
	}
	if err != nil || len(matches) == 0 {
		return nil, err
	}
	ids := make([]string, len(matches))
	for index := range matches {
		ids[index] = matches[index].TraceID
	}
	times := model.TimeRange{Start: matches[len(matches)-1].TimeNanos, End: matches[0].TimeNanos}
	return h.readTraces(read, ids, times)
}

// findMatches returns the search.Limit newest matches of request.
func (h *handler) findMatches(read *queryapi.Read, request query.ScanRequest, search tagSearch) ([]match, error) {
	var matches []match
	err := h.engine.ScanInBatches(read.Context(), read.Snapshot, request, func(data []byte) (query.ScannedRows, error) {
		var partial searchPartial
		err := wire.Unmarshal(data, &partial)
		matches = search.keepNewest(append(matches, partial.Matches...))
		return partial.Rows, err
	}, func() bool { return len(matches) == search.Limit })
	return matches, err
}

// fillMatches appends to matches those of others, until they have s.Limit traces.
func (s *tagSearch) fillMatches(matches, others []match) []match {
	isMatched := map[string]bool{}
	for _, current := range matches {
		isMatched[current.TraceID] = true
	}
	for _, other := range others {
		if isMatched[other.TraceID] || len(isMatched) < s.Limit {
			matches, isMatched[other.TraceID] = append(matches, other), true
		}
	}
	return matches
}
