package coverage

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// LatenessBound is progress.LatenessBound.
	LatenessBound = progress.LatenessBound
	// StopHorizon is the time before a window beyond which an unaccounted origin is only counted, if its service still
	// delivers.
	StopHorizon = time.Hour
	// MaxListedOrigins bounds each list of a Coverage.
	MaxListedOrigins = 8
	// MaxDetailedServices bounds the services for which Coverage.NotYetDue has their own origins.
	MaxDetailedServices = 64
)

// Status tells why a window is not covered. A higher value takes precedence.
type Status uint8

// The statuses.
const (
	StatusCovered Status = iota
	// StatusNotYetDue means that every origin is on time, but records of the window can still arrive.
	StatusNotYetDue
	// StatusUnaccounted means that all signals of an instance have stopped, and no fact tells whether it has ended.
	StatusUnaccounted
	// StatusLagging means that an instance is known to run and is late, or that a shard has not reported.
	StatusLagging
	// StatusLost means that the recovery of a lost quorum can have removed acknowledged records of the window.
	StatusLost
)

func (s Status) String() string {
	return [...]string{"covered", "not_yet_due", "unaccounted", "lagging", "lost"}[s]
}

// SourceProgress is the time up to which one origin has delivered.
type SourceProgress struct {
	Source    string // The instance, or the source if that declares watermarks.
	Host      string // The block.Origin.Host of the instance, or the declaring source.
	Watermark int64  // Unix nanoseconds.
}

// Coverage is the completeness of a window for one service and signal. Its times are Unix nanoseconds.
type Coverage struct {
	Service  string
	Signal   model.Signal
	Complete bool // Status is StatusCovered. Only without IsEstimated do watermarks prove it.
	Status   Status
	// CoveredThrough is the time before which no origin can add a record, within the bounds of docs/coverage.md. It is at
	// most the window's end, and can precede its start.
	CoveredThrough int64
	// DeliveredThrough is the time before which the absence of records is evidence, whatever the Status. It is the
	// lowest of: the window's end; each open watermark; the newest record time of each origin that sends regularly, lags or
	// is unaccounted; and the present less the arrival delay of each other origin. It is at least CoveredThrough. Between
	// the two, only a retried request or a delayed burst of an idle origin can be missing.
	DeliveredThrough int64
	// CoveredWithoutStops and DeliveredWithoutStops omit the origins that have been unaccounted for LatenessBound.
	CoveredWithoutStops, DeliveredWithoutStops int64
	// CoveredByOwnOrigins is CoveredWithoutStops without the wait for streams that have carried only other services.
	CoveredByOwnOrigins int64
	// PendingFrom, if not zero, precedes the window's end, and is the time from which such a stream can still deliver the
	// records of a new instance. It limits CoveredThrough, except in a result of Service.GetOwnCoverage.
	PendingFrom int64

	// Each list has up to MaxListedOrigins origins that have not delivered up to the window's end, by ascending watermark.
	Lagging, Unaccounted           []SourceProgress
	LaggingCount, UnaccountedCount int
	// OldUnaccountedCount is the number of further unaccounted origins, which stopped before the StopHorizon.
	OldUnaccountedCount int
	LastStopTime        int64 // The newest record time of the instances in UnaccountedCount.
	TimelyCount         int   // Of the current origins.
	// NotYetDue has other origins that have not delivered up to the window's end, if the request names at most
	// MaxDetailedServices services. If PendingFrom sets CoveredWithoutStops, the first is its stream, unless a list has that.
	NotYetDue []SourceProgress
	// LateSource is the source of the stream that sets PendingFrom, if its watermark is over shard.MaxTimelyDelay old and no
	// list has it as an origin of the service.
	LateSource string
	// LateStream is the delivering stream with the lowest watermark, if no list has it as an origin of the service, and that
	// watermark precedes the window's end and is over shard.MaxTimelyDelay old. It is also set after the wait for it has ended.
	LateStream SourceProgress
	// SilentSource is the source of an open stream of any service that is no longer awaited, because it has delivered nothing for
	// LatenessBound. Its watermark precedes the window's end.
	SilentSource string
	// Stops has, in time order, the unaccounted instances whose traffic this signal measures: those for whose host it is the
	// first of traces, logs and metrics that has stopped.
	Stops []Stop
	// MeasurableThrough is the time up to which the current origins have delivered, whatever the window. It is set with Stops.
	MeasurableThrough int64
	// OmittedCount is the number of further incomplete signals, of any services, that the result omits. They have the
	// same Status, no lagging or unaccounted origin, and cover at least as much.
	OmittedCount int
	Assumptions
}

// Stop is some unaccounted instances that stopped at about the same time.
type Stop struct {
	Times model.TimeRange `cbor:"1,keyasint"`           // Of their last records.
	Hosts []string        `cbor:"2,keyasint,omitempty"` // Empty if there are more than MaxListedOrigins.
	// IsRecent means that the covered time ends at the stop: it is within LatenessBound, or too few records follow it to
	// bound their traffic.
	IsRecent bool `cbor:"3,keyasint,omitempty"`
	// Bound is set by a caller that has measured the traffic.
	Bound TrafficBound `cbor:"-"`
	// IsUndecided is set with Bound, and means that this exceeds MaxMissingShare by less than its noise.
	IsUndecided bool `cbor:"-"`
}

// TrafficBound has two shares of the traffic of a service, from 0 to 1.
type TrafficBound struct {
	// EarlierShare is the most that some instances had before they stopped.
	EarlierShare float64 `cbor:"1,keyasint,omitempty"`
	// MissingShare is the lower of EarlierShare and the fall of the service's rate. Unless the demand or their share has
	// risen, it is the most that they can still have.
	MissingShare float64 `cbor:"2,keyasint,omitempty"`
}

// MaxMissingShare is the highest TrafficBound.MissingShare of a service with which a window can count as covered.
const MaxMissingShare = 0.1

// Add returns the bound for the instances of both b and other.
func (b TrafficBound) Add(other TrafficBound) TrafficBound {
	return TrafficBound{min(b.EarlierShare+other.EarlierShare, 1), min(b.MissingShare+other.MissingShare, 1)}
}

// SumBounds returns the sum of the bounds of c.Stops, with or without the recent ones.
func (c *Coverage) SumBounds(includesRecent bool) (total TrafficBound) {
	for _, stop := range c.Stops {
		if includesRecent || !stop.IsRecent {
			total = total.Add(stop.Bound)
		}
	}
	return total
}

// AcceptStops lets c cover window without the stops that are not recent, whose origins stay listed. The
// caller has bounded their traffic by MaxMissingShare.
func (c *Coverage) AcceptStops(window model.TimeRange) {
	c.CoveredThrough, c.DeliveredThrough = c.CoveredWithoutStops, max(c.DeliveredWithoutStops, c.CoveredWithoutStops)
	for _, stop := range c.Stops {
		if stop.IsRecent {
			c.CoveredThrough, c.DeliveredThrough = min(c.CoveredThrough, stop.Times.Start), min(c.DeliveredThrough, stop.Times.Start)
		}
	}
	c.Complete = c.CoveredThrough >= window.End
	if c.Complete {
		c.Status = StatusCovered
	} else if c.Status == StatusUnaccounted {
		c.Status = StatusNotYetDue
	}
}

// Assumptions are the reasons for which covered time can lack records. If any signal has one, so does at least one
// result of a request for all services.
type Assumptions struct {
	IsEstimated         bool // An origin covers the window by the lateness bounds, and not by a watermark.
	HasForgottenOrigins bool // A shard has removed an origin that had not ended.
	HasRecentRecording  bool // A backfill within progress.ReorderBound counts as sent in order.
	// HasLateRecords means that within LateRecordMemory, an origin has delivered a record behind its watermark, or without
	// one later than progress.MaxRecordDelay.
	HasLateRecords bool
	// HasNodeOutage means that an origin without watermarks can be retrying batches that it sent to a node that is down.
	HasNodeOutage bool
	// HasStoppedSignal means that a running instance, which had sent the signal without a pause, stopped doing so within the
	// StopHorizon, and has exceeded the longest lateness bound.
	HasStoppedSignal bool
	// HasPossibleLoss means that the window precedes or closely follows the period in which a recovery has lost batches. Those
	// can have had a backfill, the records of a wrong clock, or later ones that the lost nodes have acknowledged.
	HasPossibleLoss bool
}

func (a *Assumptions) listFlags() [7]*bool {
	return [...]*bool{
		&a.IsEstimated, &a.HasForgottenOrigins, &a.HasRecentRecording, &a.HasLateRecords, &a.HasNodeOutage, &a.HasStoppedSignal,
		&a.HasPossibleLoss,
	}
}
