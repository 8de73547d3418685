package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const maxPrintedViolationsPerKind = 5

// Durations is a sample of measurements.
type Durations []time.Duration

// GetQuantile returns the value at fraction, in [0, 1], of the sorted sample. It is zero for an empty sample.
func (d Durations) GetQuantile(fraction float64) time.Duration {
	if len(d) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(d))[int(fraction*float64(len(d)-1))]
}

func (d Durations) String() string {
	return fmt.Sprintf("count=%d p50=%.3fs p99=%.3fs max=%.3fs", len(d),
		d.GetQuantile(0.5).Seconds(), d.GetQuantile(0.99).Seconds(), d.GetQuantile(1).Seconds())
}

// Report is the result of Check.
type Report struct {
	Violations        []Violation
	Acknowledgements  Durations // From the first attempt of a batch to its acknowledgement.
	Reads             Durations // From the first attempt of a pinned read to its success.
	Staleness         Durations // For each snapshot and stream.
	NormalStaleness   Durations // The part of Staleness outside faults.
	FaultCount        int
	SnapshotCount     int
	RepeatCount       int // Acknowledged batches that were sent again.
	RepeatedReadCount int
}

func (r Report) String() string {
	lines := []string{
		fmt.Sprintf("violations=%d faults=%d snapshots=%d repeated_batches=%d repeated_reads=%d",
			len(r.Violations), r.FaultCount, r.SnapshotCount, r.RepeatCount, r.RepeatedReadCount),
		"acknowledgements: " + r.Acknowledgements.String(),
		"pinned reads: " + r.Reads.String(),
		"staleness: " + r.Staleness.String(),
		"staleness outside faults: " + r.NormalStaleness.String(),
	}
	counts := map[Kind]int{}
	for _, violation := range r.Violations {
		counts[violation.Kind]++
		if counts[violation.Kind] <= maxPrintedViolationsPerKind {
			lines = append(lines, violation.String())
		}
	}
	return strings.Join(lines, "\n")
}
