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

	bucketCounts *[BucketsPerMinute]int64 // The result of CountBuckets, if it is known.
}

// ServiceSummary is the Summary of a named service.
type ServiceSummary struct {
	Service string
	Summary *Summary
}

// Merge returns the Summary of the union of the records of inputs. Nil inputs are skipped.
// The result can be one of the inputs.
func Merge(inputs ...*Summary) *Summary {
	inputs = slices.DeleteFunc(slices.Clone(inputs), (*Summary).IsEmpty)
	if len(inputs) == 1 {
		return inputs[0]
	}
	return &Summary{
		Operations: mergeTables(inputs, func(s *Summary) Table[OperationCounts, *OperationCounts] { return s.Operations }),
		Templates:  mergeTables(inputs, func(s *Summary) Table[TemplateCounts, *TemplateCounts] { return s.Templates }),
		Metrics:    mergeTables(inputs, func(s *Summary) Table[MetricCounts, *MetricCounts] { return s.Metrics }),
		Instances:  mergeTables(inputs, func(s *Summary) Table[InstanceCounts, *InstanceCounts] { return s.Instances }),
	}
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

// CountBuckets returns the number of spans and log records in each bucket, summed over the minutes.
// It takes constant time for a result of DecodeMinutes.
func (s *Summary) CountBuckets() (counts [BucketsPerMinute]int64) {
	if s.bucketCounts != nil {
		return *s.bucketCounts
	}
	for bucket := range counts {
		for index := range s.Operations {
			counts[bucket] += int64(s.Operations[index].Counts.Buckets[bucket].Count)
		}
		for index := range s.Instances {
			counts[bucket] += int64(s.Instances[index].Counts.Buckets[bucket].LogCount)
		}
	}
	return counts
}

// SizeBytes estimates the memory that s occupies.
func (s *Summary) SizeBytes() int64 {
	const headerBytes = 96
	return headerBytes + s.Operations.sizeBytes() + s.Templates.sizeBytes() + s.Metrics.sizeBytes() + s.Instances.sizeBytes()
}

// GetBuiltSizeBytes is SizeBytes for results of Build and their merges, whose metric keys belong to a process-wide cache.
func (s *Summary) GetBuiltSizeBytes() int64 { return s.SizeBytes() - int64(s.Metrics.countKeyBytes()) }

// GetMinute returns the number of whole minutes from the Unix epoch to timeNanos, rounded down.
func GetMinute(timeNanos int64) int32 {
	minute := timeNanos / MinuteNanos
	if timeNanos%MinuteNanos < 0 {
		minute--
	}
	return int32(minute)
}
