// Package model defines the identifiers, time ranges, streams and errors that all other packages share.
// It imports no other package of this module.
package model

import "fmt"

// NodeID identifies one data directory. It is random, nonzero and never reused.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ShardID identifies a shard, in [0, shard count).
type ShardID uint32

// PartID identifies the contents of an immutable file, independent of its locations. It is never reused.
type PartID uint64

// CopyID identifies one stored copy of a part and determines its file or object name. It is never reused.
type CopyID uint64

// EpochNumber identifies a sealed epoch. The first epoch is 1.
type EpochNumber uint64

// Peer is the identity and RPC address of a node.
type Peer struct {
	ID      NodeID
	Address string
}

// LogPosition is the index of an entry in the log of a shard.
type LogPosition struct {
	Shard ShardID
	Index uint64
}

// LogRange is the entries (After, Through] of the log of a shard.
type LogRange struct {
	Shard   ShardID
	After   uint64
	Through uint64
}

// Signal is a kind of telemetry. The values are stored on disk.
type Signal uint8

// The signals. SignalCount is the length of an array indexed by Signal.
const (
	Metrics Signal = iota
	Traces
	Logs
	SignalCount = 3
)

// Signals lists every signal in ascending order.
var Signals = [SignalCount]Signal{Metrics, Traces, Logs}

func (s Signal) String() string { return [SignalCount]string{"metrics", "traces", "logs"}[s] }

// ParseSignal returns the signal whose String is name.
func ParseSignal(name string) (Signal, error) {
	for _, signal := range Signals {
		if signal.String() == name {
			return signal, nil
		}
	}
	return 0, Errorf(CodeInvalidArgument, "signal=%q is not one of metrics, traces, logs", name)
}

// MarshalText implements encoding.TextMarshaler.
func (s Signal) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signal) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSignal(string(text))
	return err
}

// Tier is a class of storage. The values are stored on disk and ascend with data age.
type Tier uint8

// The tiers. TierCount is the length of an array indexed by Tier.
const (
	Hot Tier = iota
	Warm
	Cold
	TierCount = 3
)

func (t Tier) String() string { return [TierCount]string{"hot", "warm", "cold"}[t] }

// StreamKey identifies a sequence of batches.
type StreamKey struct {
	Tenant  string
	Source  string
	Session string
	Signal  Signal
}

// Segment describes the rows of one tenant and signal in a part, for pruning.
type Segment struct {
	Tenant       string
	Signal       Signal
	Times        TimeRange
	FirstService string // Inclusive, in byte order.
	LastService  string // Inclusive, in byte order.
	RowCount     int64
	RawBytes     int64 // Size of the decoded columns.
}

// SharedSourcePrefix precedes the shard number in the name of a fixed source for batches that mix hosts.
const SharedSourcePrefix = "@shared-"

// RuleSourcePrefix starts the sources of the samples that rules record.
const RuleSourcePrefix = "@rules-"
