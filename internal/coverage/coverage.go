package coverage

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// LatenessBound is the time after which an idle origin of a live host counts as having had no records.
	LatenessBound = 2 * time.Minute
	// MaxListedOrigins bounds each list of a Coverage.
	MaxListedOrigins = 8
	// MaxDetailedServices bounds the services for which Coverage.NotYetDue is set.
	MaxDetailedServices = 64
)

// Status tells why a window is not covered. A higher value takes precedence.
type Status uint8

// The statuses.
const (
	StatusCovered Status = iota
	// StatusNotYetDue means that every origin is on time, but records of the window can still arrive.
	StatusNotYetDue
	// StatusSilent means that the host of an origin has stopped delivering, without evidence that it has ended.
	StatusSilent
	// StatusLagging means that an origin is overdue or delivers old records, or that a shard has not reported.
	StatusLagging
)

func (s Status) String() string { return [...]string{"covered", "not_yet_due", "silent", "lagging"}[s] }

// SourceProgress is the time up to which one origin has delivered.
type SourceProgress struct {
	Source    string // The instance, or the source if that declares watermarks.
	Host      string // The block.Origin.Host of the instance, or the declaring source.
	Watermark int64  // Unix nanoseconds.
}

// Coverage is the completeness of a window for one service and signal. Its times are Unix nanoseconds. They are at
// most the window's end, and can precede its start.
type Coverage struct {
	Service  string
	Signal   model.Signal
	Complete bool // Status is StatusCovered.
	Status   Status
	// CoveredThrough is the time before which no origin can add a record, within the bounds of docs/ingest.md.
	CoveredThrough int64
	// CoveredWithoutSilent is CoveredThrough without the silent origins.
	CoveredWithoutSilent int64
	// DeliveredThrough is the time before which the absence of records is evidence, whatever the Status. It is the
	// lowest of: each open watermark; the newest record time of each origin that sends regularly, lags or is silent;
	// and the present less the arrival delay of each other origin. It is at least CoveredThrough. Between the two, only
	// a retried request or a delayed burst of an idle origin can be missing.
	DeliveredThrough int64
	// DeliveredWithoutSilent is DeliveredThrough without the silent origins.
	DeliveredWithoutSilent int64

	// Each list has up to MaxListedOrigins origins that keep the window incomplete, by ascending watermark.
	Lagging, Silent           []SourceProgress
	LaggingCount, SilentCount int
	TimelyCount               int   // Of the origins that are current or idle.
	LastSilentTime            int64 // The highest watermark of a silent origin.
	HasSilentDeclaration      bool  // A silent origin declares watermarks.
	// NotYetDue has other origins that have not delivered up to the window's end. It is set only if the request names
	// at most MaxDetailedServices services.
	NotYetDue []SourceProgress
	// OmittedCount is the number of further incomplete signals, of any services, that the result omits. They have the
	// same Status, no lagging or silent origin, and cover at least as much.
	OmittedCount int
	Assumptions
}

// Assumptions are the reasons for which covered time can lack records. If any signal has one, so does at least one
// result of a request for all services.
type Assumptions struct {
	HasForgottenOrigins bool // An origin no longer counts because of its silence alone.
	HasRecentRecording  bool // A backfill within ReorderBound counts as sent in order.
	// HasLateRecords means that within LateRecordMemory, an origin has delivered a record behind its watermark, or without
	// one later than progress.MaxRecordDelay.
	HasLateRecords bool
	// HasNodeOutage means that an origin without watermarks can be retrying batches that it sent to a node that is down.
	HasNodeOutage bool
	// ReplacedTimes has the last record times of the origins that a successor has ended within the longest lateness
	// bound. They can also have stalled as the service grew.
	ReplacedTimes model.TimeRange
}

// RetireSilent removes the silent origins from the coverage of window. The caller has evidence that they have ended,
// such as that the other instances account for all requests of the service's callers.
func (c *Coverage) RetireSilent(window model.TimeRange) {
	c.Silent, c.SilentCount = nil, 0
	c.CoveredThrough, c.DeliveredThrough = c.CoveredWithoutSilent, max(c.DeliveredWithoutSilent, c.CoveredWithoutSilent)
	c.Complete = c.CoveredThrough >= window.End
	if c.Complete {
		c.Status = StatusCovered
	} else if c.Status == StatusSilent {
		c.Status = StatusNotYetDue
	}
}
