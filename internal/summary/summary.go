// Package summary aggregates the records of one service into per-minute rows, so that the cost of an
// investigation follows the number of groups instead of the number of records.
//
// Invariants:
//   - A Summary is a function of the set of records alone. Every accumulator is an integer sum, a minimum or a
//     maximum, so the division of records into blocks and the merge order cannot change it.
//   - A Summary is immutable once it has been returned.
package summary

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The time resolution. A row covers one minute. Span and log counts in it are divided into buckets.
const (
	MinuteNanos      = int64(time.Minute)
	BucketNanos      = int64(10 * time.Second)
	BucketsPerMinute = int(MinuteNanos / BucketNanos)
)

// Summary aggregates records of one service, of any signals. The zero value is empty.
type Summary struct {
	Operations Table[OperationCounts, *OperationCounts] // Keys are parsed by ParseOperation.
	Templates  Table[TemplateCounts, *TemplateCounts]   // Keys are parsed by ParseTemplate.
	Metrics    Table[MetricCounts, *MetricCounts]       // Keys are parsed by ParseMetric.
	Instances  Table[InstanceCounts, *InstanceCounts]   // Keys are parsed by ParseInstance.

	totals *Totals // The result of CountRecords, if it is known.
}

// Totals is the number of records of a Summary, summed over its minutes.
type Totals struct {
	Buckets    [BucketsPerMinute]int64 // Spans and log records.
	PointCount int64
}

// ServiceSummary is the Summary of a named service.
type ServiceSummary struct {
	Service string
	Summary *Summary
}

// Merge returns the Summary of the union of the records of inputs. Nil inputs are skipped.
// The result can be one of the inputs, or share tables with them.
func Merge(inputs ...*Summary) *Summary {
	inputs = slices.DeleteFunc(slices.Clone(inputs), (*Summary).IsEmpty)
	if len(inputs) == 1 {
		return inputs[0]
	}
	merged := &Summary{
		Operations: mergeTables(inputs, func(s *Summary) Table[OperationCounts, *OperationCounts] { return s.Operations }),
		Templates:  mergeTables(inputs, func(s *Summary) Table[TemplateCounts, *TemplateCounts] { return s.Templates }),
		Metrics:    mergeTables(inputs, func(s *Summary) Table[MetricCounts, *MetricCounts] { return s.Metrics }),
		Instances:  mergeTables(inputs, func(s *Summary) Table[InstanceCounts, *InstanceCounts] { return s.Instances }),
	}
	merged.totals = new(merged.CountRecords())
	return merged
}

// IsEmpty reports whether s is nil or summarizes no record.
func (s *Summary) IsEmpty() bool { return s == nil || len(s.Instances) == 0 }

// Slice returns the rows of the minutes that overlap times. The result shares rows with s.
func (s *Summary) Slice(times model.TimeRange) *Summary {
	if times.IsEmpty() {
		return &Summary{}
	}
	first, end := GetMinute(times.Start), GetMinute(times.End-1)+1
	return &Summary{
		Operations: s.Operations.slice(first, end),
		Templates:  s.Templates.slice(first, end),
		Metrics:    s.Metrics.slice(first, end),
		Instances:  s.Instances.slice(first, end),
	}
}

// WithoutMetrics returns s with an empty Metrics table.
func (s *Summary) WithoutMetrics() *Summary {
	if len(s.Metrics) == 0 {
		return s
	}
	reduced := *s
	reduced.Metrics = nil
	return &reduced
}

// CountRecords takes constant time for a result of DecodeMinutes or Merge.
func (s *Summary) CountRecords() (totals Totals) {
	if s.totals != nil {
		return *s.totals
	}
	for index := range s.Operations {
		for bucket := range totals.Buckets {
			totals.Buckets[bucket] += int64(s.Operations[index].Counts.Buckets[bucket].Count)
		}
	}
	for index := range s.Instances {
		counts := &s.Instances[index].Counts
		totals.PointCount += int64(counts.PointCount)
		for bucket := range totals.Buckets {
			totals.Buckets[bucket] += int64(counts.Buckets[bucket].LogCount)
		}
	}
	return totals
}

// SizeBytes estimates the memory that s occupies, without the keys that the process-wide table holds.
func (s *Summary) SizeBytes() int64 {
	return s.getRowBytes() + s.Operations.countKeyBytes() + s.Templates.countKeyBytes() + s.Metrics.countKeyBytes() + s.Instances.countKeyBytes()
}

// GetBuiltSizeBytes is SizeBytes for results of Build and their merges, whose metric keys belong to a process-wide cache.
func (s *Summary) GetBuiltSizeBytes() int64 {
	return s.getRowBytes() + s.Operations.countKeyBytes() + s.Templates.countKeyBytes() + s.Instances.countKeyBytes()
}

func (s *Summary) getRowBytes() int64 {
	const headerBytes = 176
	return headerBytes + s.Operations.getRowBytes() + s.Templates.getRowBytes() + s.Metrics.getRowBytes() + s.Instances.getRowBytes()
}

// GetMinute returns the number of whole minutes from the Unix epoch to timeNanos, rounded down.
func GetMinute(timeNanos int64) int32 {
	minute := timeNanos / MinuteNanos
	if timeNanos%MinuteNanos < 0 {
		minute--
	}
	return int32(minute)
}
