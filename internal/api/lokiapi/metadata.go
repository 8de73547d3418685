package lokiapi

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	allStreams        = "{}"
	defaultFieldLimit = 1000
)

func (h *handler) listStreams(
	read *queryapi.Read, defaultRange time.Duration, selectors ...string,
) ([][]logql.Label, error) {
	times := parseTimes(read, defaultRange)
	if read.Err != nil {
		return nil, read.Err
	}
	return h.engine.ListStreams(read.Context(), read.Snapshot, selectors, times)
}

// serveLabelTexts responds with the distinct results of getText that are not empty.
func (h *handler) serveLabelTexts(read *queryapi.Read, getText func(logql.Label) string) ([]byte, error) {
	streams, err := h.listStreams(read, defaultLabelRange, cmp.Or(read.Form.Get("query"), allStreams))
	if err != nil {
		return nil, err
	}
	texts := []string{}
	for _, stream := range streams {
		for _, label := range stream {
			if text := getText(label); text != "" {
				texts = append(texts, text)
			}
		}
	}
	slices.Sort(texts)
	data, err := json.Marshal(slices.Compact(texts))
	return slices.Concat([]byte(successPrefix), data, []byte{'}'}), err
}

func (h *handler) serveLabelNames(read *queryapi.Read) ([]byte, error) {
	return h.serveLabelTexts(read, func(label logql.Label) string { return label.Name })
}

func (h *handler) serveLabelValues(read *queryapi.Read) ([]byte, error) {
	name := read.PathValue("name")
	return h.serveLabelTexts(read, func(label logql.Label) string {
		if label.Name != name {
			return ""
		}
		return label.Value
	})
}

func (h *handler) serveSeries(read *queryapi.Read) ([]byte, error) {
	selectors := slices.Concat(read.Form["match[]"], read.Form["match"])
	if len(selectors) == 0 {
		selectors = []string{allStreams}
	}
	streams, err := h.listStreams(read, defaultQueryRange, selectors...)
	body := []byte(successPrefix + "[")
	for _, stream := range streams {
		body = appendLabels(appendComma(body), stream)
	}
	return append(body, "]}"...), err
}

// serveStatistics counts streams and lines exactly. Grafana calls it while a query is typed, so it estimates the bytes
// from the newest lines instead of rebuilding all.
func (h *handler) serveStatistics(read *queryapi.Read) ([]byte, error) {
	selector, times := read.GetRequired("query"), parseTimes(read, defaultQueryRange)
	if _, err := syntax.ParseSelector(selector); err != nil {
		read.Fail("query", err.Error())
	}
	streams, err := h.listStreams(read, defaultQueryRange, selector)
	if err != nil {
		return nil, err
	}
	statistics := map[string]int{"streams": len(streams), "chunks": len(streams), "entries": 0, "bytes": 0}
	if len(streams) == 0 {
		return json.Marshal(statistics)
	}
	statistics["entries"], err = h.engine.CountEntries(read.Context(), read.Snapshot, selector, times)
	if err != nil {
		return nil, err
	}
	newest, err := h.engine.ListEntries(read.Context(), read.Snapshot,
		logql.EntryRequest{Query: selector, Times: times, Limit: defaultLimit, IsBackward: true})
	if err != nil {
		return nil, err
	}
	for _, entry := range newest {
		statistics["bytes"] += len(entry.Line)
	}
	statistics["bytes"] = statistics["bytes"] * statistics["entries"] / max(1, len(newest))
	return json.Marshal(statistics)
}

// detectFields returns the fields of the newest lines, and the limit parameter.
func (h *handler) detectFields(read *queryapi.Read) (fields []*logql.Field, limit int, err error) {
	request := logql.EntryRequest{
		Query: read.GetRequired("query"), Times: parseTimes(read, defaultQueryRange),
		Limit: read.ParseLimit("line_limit", defaultLimit, query.MaxLimit), IsBackward: true,
	}
	limit = read.ParseLimit("limit", defaultFieldLimit, query.MaxLimit)
	if read.Err != nil {
		return nil, 0, read.Err
	}
	entries, err := h.engine.ListEntries(read.Context(), read.Snapshot, request)
	return logql.DetectFields(entries), limit, err
}

func (h *handler) serveFields(read *queryapi.Read) ([]byte, error) {
	fields, limit, err := h.detectFields(read)
	if err != nil {
		return nil, err
	}
	descriptions := []map[string]any{}
	for _, field := range fields[:min(len(fields), limit)] {
		descriptions = append(descriptions, map[string]any{
			"label": field.Name, "type": field.Type, "cardinality": len(field.Values), "parsers": field.Parsers,
		})
	}
	return json.Marshal(map[string]any{"fields": descriptions, "limit": limit})
}

func (h *handler) serveFieldValues(read *queryapi.Read) ([]byte, error) {
	fields, limit, err := h.detectFields(read)
	if err != nil {
		return nil, err
	}
	values := []string{}
	for _, field := range fields {
		if field.Name == read.PathValue("name") {
			values = field.Values[:min(len(field.Values), limit)]
		}
	}
	return json.Marshal(map[string]any{"values": values, "limit": limit})
}
