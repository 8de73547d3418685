package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const slowSpanNanos = 200e6

// referenceGroup identifies a group of one aggregation.
type referenceGroup struct {
	service string
	fields  [3]string
}

// String returns the fields that are not empty, separated by tabs.
func (g referenceGroup) String() string {
	return joinKey(append([]string{g.service}, g.fields[:]...)...)
}

func joinKey(fields ...string) string {
	return strings.Join(slices.DeleteFunc(fields, func(field string) bool { return field == "" }), "\t")
}

// referencePoint is one record of a group.
type referencePoint struct {
	timeNanos int64
	value     float64
	tag       uint64 // The series of a sample, or 1 for a span with the status error.
}

// reference has the records of the corpus by aggregation and group, to check answers with.
type reference struct {
	tables      map[string]map[referenceGroup][]referencePoint
	bucketNames []string
	merchantKey string
	spanCounts  map[string]int // By trace ID.
}

func (r *reference) addRecord(signal model.Signal, record *flatRecord) {
	point := referencePoint{timeNanos: record.timeNanos, value: record.value, tag: record.seriesID}
	addPoint := func(table, service string, fields [3]string) {
		if r.tables[table] == nil {
			r.tables[table] = map[referenceGroup][]referencePoint{}
		}
		group := referenceGroup{service, fields}
		r.tables[table][group] = append(r.tables[table][group], point)
	}
	switch {
	case signal == model.Traces:
		r.spanCounts[record.traceID]++
		if record.class == "error" {
			point.tag = 1
			addPoint("failed spans", record.service, [3]string{record.host})
		} else if record.value > slowSpanNanos {
			addPoint("slow spans", record.service, [3]string{record.host})
		}
		addPoint("spans", record.service, [3]string{record.name, record.version})
	case signal == model.Logs:
		addPoint("logs", record.service, [3]string{record.class, record.name, record.detail})
		if record.class == "error" {
			addPoint("error logs", record.service, [3]string{})
		}
		key, merchant := record.findMerchant()
		r.merchantKey = cmp.Or(r.merchantKey, key)
		addPoint("merchants", "", [3]string{merchant})
	case record.class == "bucket":
		if r.tables[record.name] == nil {
			r.bucketNames = append(r.bucketNames, record.name)
		}
		addPoint(record.name, record.service, [3]string{record.name, record.detail})
	default:
		addPoint(record.class, record.service, [3]string{record.name})
	}
}

// answer maps the key of each group to its values.
type answer map[string][]float64

// computeAnswer reduces the records of each group of table in times. No services select all.
func (r *reference) computeAnswer(
	table string, services []string, times model.TimeRange, reduce func(key string, points []referencePoint) answer,
) answer {
	result := answer{}
	var selectedPoints []referencePoint
	for group, points := range r.tables[table] {
		if len(services) > 0 && !slices.Contains(services, group.service) {
			continue
		}
		selectedPoints = selectedPoints[:0]
		for _, point := range points {
			if times.Contains(point.timeNanos) {
				selectedPoints = append(selectedPoints, point)
			}
		}
		if len(selectedPoints) > 0 {
			maps.Copy(result, reduce(group.String(), selectedPoints))
		}
	}
	return result
}

func reduceToCount(key string, points []referencePoint) answer {
	return answer{key: {float64(len(points))}}
}

// reduceSpans returns the count, the errors, the median duration and its 99th percentile.
func reduceSpans(key string, points []referencePoint) answer {
	durations, errorCount := make([]float64, len(points)), 0.0
	for index, point := range points {
		durations[index], errorCount = point.value, errorCount+float64(point.tag)
	}
	slices.Sort(durations)
	getPercentile := func(percent int) float64 { return durations[(percent*len(points)+99)/100-1] }
	return answer{key: {float64(len(points)), errorCount, getPercentile(50), getPercentile(99)}}
}

func reduceToMean(key string, points []referencePoint) answer {
	sum := 0.0
	for _, point := range points {
		sum += point.value
	}
	return answer{key: {float64(len(points)), sum / float64(len(points))}}
}

// reduceByMinute returns the count and the sum of each minute.
func reduceByMinute(key string, points []referencePoint) answer {
	result, minute := answer{}, int64(0)
	var values []float64
	for _, point := range points {
		if next := model.FloorTime(point.timeNanos, int64(time.Minute)); next != minute {
			minuteKey := joinKey(key, fmt.Sprint(next/int64(time.Second)))
			if result[minuteKey] == nil {
				result[minuteKey] = make([]float64, 2)
			}
			minute, values = next, result[minuteKey]
		}
		values[0], values[1] = values[0]+1, values[1]+point.value
	}
	return result
}

// computeRate returns PromQL's sum of rates, for series that span times without a reset.
func computeRate(points []referencePoint, times model.TimeRange) (rate float64) {
	bySeries := map[uint64]*[2]referencePoint{}
	for _, point := range points {
		ends := bySeries[point.tag]
		switch {
		case ends == nil:
			bySeries[point.tag] = &[2]referencePoint{point, point}
		case point.timeNanos < ends[0].timeNanos:
			ends[0] = point
		case point.timeNanos > ends[1].timeNanos:
			ends[1] = point
		}
	}
	for _, ends := range bySeries {
		slope := (ends[1].value - ends[0].value) / float64(ends[1].timeNanos-ends[0].timeNanos)
		increase := slope*float64(times.End-ends[0].timeNanos) +
			min(slope*float64(ends[0].timeNanos-times.Start), ends[0].value) // A counter starts at 0.
		rate += increase / time.Duration(times.End-times.Start).Seconds()
	}
	return rate
}

// checkGroups permits each value the relative error in tolerances, or else that of rounding.
func checkGroups(actual, expected answer, tolerances []float64) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("group_count=%d, expected %d", len(actual), len(expected))
	}
	for key, values := range expected {
		for index, value := range values {
			tolerance := 1e-9
			if index < len(tolerances) {
				tolerance = tolerances[index]
			}
			if index >= len(actual[key]) || !(math.Abs(actual[key][index]-value) <= tolerance*math.Abs(value)) {
				return fmt.Errorf("group=%q has values=%v, expected %v", key, actual[key], values)
			}
		}
	}
	return nil
}
