// Package outlier measures a node's latencies, and finds the nodes that are far slower than their peers or that some
// of those cannot reach. The catalog marks such a node as degraded. See journal/slow-nodes.md.
//
// Invariants:
//   - No signal includes the wait for another node's work, so one slow node makes no other an outlier.
//   - One stall, of any duration, makes no outlier.
//   - Fewer than half of the nodes that are up are degraded.
package outlier

import "time"

// Signal is a kind of latency. The values are sent between nodes.
type Signal uint8

// The signals.
const (
	Scheduling Signal = iota // The wait for a processor of work that arrives at a random time.
	Processor                // The duration of a fixed computation.
	DiskSync                 // The write and fsync of one batch of the log.
	DiskRead                 // The read of up to 1 MiB of a part.
	Network                  // The part of a poll's round trip that no wait for a CPU explains.
	signalCount
)

type signalPolicy struct {
	subject    string        // Of a sentence that states the latency.
	minLatency time.Duration // A lower one is harmless, whatever the peers' is.
	// baseLoad is added to the loads that are compared, so that those of nearly idle nodes count as equal.
	baseLoad float64
	isDisk   bool
}

var policies = [signalCount]signalPolicy{
	Scheduling: {subject: "waits for a CPU take", minLatency: 15 * time.Millisecond, baseLoad: 0.2},
	Processor:  {subject: "a fixed computation takes", minLatency: 40 * time.Millisecond, baseLoad: 0.2},
	DiskSync:   {subject: "disk syncs take", minLatency: 200 * time.Millisecond, baseLoad: 4 << 20, isDisk: true},
	DiskRead:   {subject: "disk reads take", minLatency: 100 * time.Millisecond, baseLoad: 4 << 20, isDisk: true},
	Network:    {subject: "network round trips take", minLatency: 10 * time.Millisecond, baseLoad: 0.2},
}

// Measurement describes one signal of one node during the last window.
type Measurement struct {
	// Latency is the mean that sustainedCount intervals have reached, or zero if fewer have a sample.
	Latency time.Duration `cbor:"1,keyasint,omitempty"`
	// Load is in bytes per second for a disk, and otherwise in processors.
	Load float64 `cbor:"2,keyasint,omitempty"`
}

// Report is a node's measurements, indexed by Signal. It is immutable, and empty soon after the node's start.
type Report []Measurement

func (r Report) getMeasurement(signal Signal) Measurement {
	if int(signal) < len(r) {
		return r[signal]
	}
	return Measurement{}
}
