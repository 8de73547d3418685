package shard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// MaxTimelyDelay is the longest time from the newest record or the watermark of a timely batch to its arrival.
const MaxTimelyDelay = 20 * time.Second

// Stream is the state of a stream after one of its batches. It is immutable. Times are Unix nanoseconds.
type Stream struct {
	Key        model.StreamKey
	FirstIndex uint64 // Log index of its first batch plus Routing.IndexOffset. It orders the sessions of a source.
	LastIndex  uint64 // Log index of its last batch, or of its retirement.
	Sequence   uint64
	LateCount  uint64
	IsDeclared bool // The sender declared Watermark. Such a stream is never estimated again.
	IsClosed   bool
	IsShared   bool
	IsDelayed  bool // Its last records arrived after MaxTimelyDelay, and no heartbeat has passed them.
	// IsWatermarkDelayed means that its last records arrived late with a watermark that was not held back, and that its
	// later watermarks have been late too. It is false without a StartTime.
	IsWatermarkDelayed bool
	// IsAnonymous is that of its first header. Other sessions of its source can be those of other processes.
	IsAnonymous bool
	// IsNumbered means that a sender numbers its batches, and IsHeaderless that one with neither a number nor a stated
	// source came first. Both ignore the batches before model.Version060.
	IsNumbered, IsHeaderless bool
	// UnmarkedSequence is the Sequence before the batch that has set IsHeaderless. A sender can have numbered those.
	UnmarkedSequence uint64

	Delivery         progress.Tick     // Of the last batch.
	ClosedDelivery   progress.Tick     // Of the last batch that closed it while it had no declarations.
	LateDelivery     progress.Tick     // Of the last batch with a record before the declared watermark, or zero.
	ReceiveTime      int64             // Of the last batch.
	Watermark        int64             // Zero if unknown.
	NewestRecordTime int64             // Zero if the stream has no records.
	Services         []ServiceProgress // Sorted by name. Empty in a shared stream of a named source.
	// Origins has the progress from the batches without a declared watermark. A shared stream has only the part that it
	// has not transferred.
	Origins *RunList
	// StartTime is the receive time of its first batch, or zero if that preceded model.Version060.
	StartTime int64
	// EndTime is when a stream with declared watermarks has ended without a closing batch, or zero. An operator has
	// retired it if IsClosed is set, and otherwise a lifecycle fact has stated the time.
	EndTime int64
	// ResumeTime is the receive time of its last batch that was late or followed a pause, unless timely records have
	// followed. Until its watermark passes that time, it can have a backlog. It is zero without a StartTime.
	ResumeTime int64

	maxIndexTime     int64
	skippedSequences []sequenceRange // See Header.SkipsSequences.
}

// sequenceRange is the sequence numbers in [first, last].
type sequenceRange struct{ first, last uint64 }

func (s *Stream) hasSkipped(sequence uint64) bool {
	return s != nil && slices.ContainsFunc(s.skippedSequences, func(skipped sequenceRange) bool {
		return skipped.first <= sequence && sequence <= skipped.last
	})
}

// ServiceProgress describes the records of one service in a stream.
type ServiceProgress struct {
	Name      string
	FirstTime int64 // The oldest record time of the batches that carried the service.
}

// CompareServices orders by name, and then by first time.
func CompareServices(a, b ServiceProgress) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.FirstTime, b.FirstTime))
}

// FindService returns the progress of a service, or nil if the stream never carried it.
func (s *Stream) FindService(name string) *ServiceProgress {
	if index, exists := SearchService(s.Services, name); exists {
		return &s.Services[index]
	}
	return nil
}

func SearchService(services []ServiceProgress, name string) (int, bool) {
	return slices.BinarySearchFunc(services, name, func(service ServiceProgress, name string) int {
		return strings.Compare(service.Name, name)
	})
}

// Table is the state of the streams of a shard at one log index.
type Table struct {
	Index   uint64
	Streams map[model.StreamKey]*Stream
	// Transferred has the origins that shared streams have moved to this shard. Its keys have only a tenant and a
	// signal.
	Transferred map[model.StreamKey]*RunList
	SpillIndex  uint64 // Of the last spill, or zero.
	Routing

	spilledIndexTime int64  // The highest index time of any spilled stream.
	transferredIndex uint64 // The shared streams have transferred the origins of the batches up to this index.
}

// NewTable returns the table of an empty log.
func NewTable() *Table {
	return &Table{Streams: map[model.StreamKey]*Stream{}, Transferred: map[model.StreamKey]*RunList{}}
}

// Advance returns the table at index. It applies those of headers that lie in (t.Index, index], and leaves t unchanged.
func (t *Table) Advance(headers []*Header, index uint64) *Table {
	next := *t
	next.Index, next.Streams, next.Transferred = index, maps.Clone(t.Streams), maps.Clone(t.Transferred)
	for _, header := range selectHeaders(headers, t.Index, index) {
		if header.Command != nil {
			next.updateStreams(header)
			next.updateOrigins(header)
			continue
		}
		stream := next.Streams[header.Stream]
		if stream == nil || stream.LastIndex <= t.Index { // Otherwise it is already a copy.
			stream = next.copyStream(stream, header)
		}
		wasDeclared := stream.IsDeclared
		stream.addBatch(header)
		stream.addServices(header)
		if !wasDeclared {
			stream.addOrigins(header)
		}
	}
	return &next
}

// copyStream replaces previous, which is nil before the first batch of a stream, with a copy that no reader has.
func (t *Table) copyStream(previous *Stream, header *Header) *Stream {
	stream := Stream{
		Key: header.Stream, FirstIndex: t.IndexOffset + header.Index, Sequence: header.BaseSequence,
		IsAnonymous: header.IsAnonymous,
	}
	if previous != nil {
		stream = *previous
	} else if header.SetsStartTime {
		stream.StartTime = header.ReceiveTime
	}
	t.Streams[stream.Key] = &stream
	return &stream
}

// Advance returns the stream after a batch that adds neither services nor origins.
func (s *Stream) Advance(header *Header) *Stream {
	next := *s
	next.addBatch(header)
	return &next
}

// addBatch updates all fields but Services and Origins.
func (s *Stream) addBatch(header *Header) {
	if header.SkipsSequences {
		s.skippedSequences = append(slices.Clip(s.skippedSequences), sequenceRange{s.Sequence + 1, header.Sequence - 1})
	}
	if header.SetsNumbering && header.Sequence != 0 {
		s.IsNumbered = true
	} else if header.SetsNumbering && !s.IsNumbered && !s.IsHeaderless {
		s.IsHeaderless, s.UnmarkedSequence = true, cmp.Or(header.SpilledMark, s.Sequence+1)-1
	}
	s.Sequence = max(s.Sequence+1, header.Sequence)
	s.LateCount += header.LateCount
	wasClosed, hasPaused := s.IsClosed, s.ReceiveTime != 0 && header.ReceiveTime-s.ReceiveTime > int64(MaxTimelyDelay)
	s.IsClosed, s.IsShared = header.IsClosed, header.IsShared
	s.LastIndex, s.ReceiveTime, s.Delivery = header.Index, header.ReceiveTime, max(s.Delivery, header.Delivery)
	s.maxIndexTime = max(s.maxIndexTime, header.IndexTime)
	if header.IsClosed && !header.IsShared && !s.IsDeclared {
		s.ClosedDelivery = max(s.Delivery, 1)
	}
	if header.IsLate && s.IsDeclared {
		s.LateDelivery = s.Delivery
	}
	s.advanceWatermark(header)
	if !header.Times.IsEmpty() {
		s.NewestRecordTime = max(s.NewestRecordTime, header.Times.End-1)
		s.IsDelayed = s.ReceiveTime-s.NewestRecordTime > int64(MaxTimelyDelay)
	} else if s.Watermark > s.NewestRecordTime {
		s.IsDelayed = false
	}
	if hasRecords := !header.Times.IsEmpty(); hasRecords && !s.IsDelayed {
		s.ResumeTime = 0
	} else if s.StartTime != 0 && (hasRecords || hasPaused) {
		s.ResumeTime = s.ReceiveTime
	}
	s.IsWatermarkDelayed = s.isWatermarkDelayedAfter(header)
	if wasClosed || s.IsClosed || !s.CanEndAt(s.EndTime) {
		s.EndTime = 0
	}
}

// isWatermarkDelayedAfter tells a late sender from a timely one that holds its watermark back, whose empty batches are
// equal. The latter holds it behind its own records, or by progress.LatenessBound while it is idle.
func (s *Stream) isWatermarkDelayedAfter(header *Header) bool {
	if !header.Times.IsEmpty() {
		isHeld := header.IsLate || s.NewestRecordTime-s.Watermark > int64(MaxTimelyDelay)
		return s.IsDelayed && s.IsDeclared && s.StartTime != 0 && !isHeld
	}
	age := time.Duration(s.ReceiveTime - s.Watermark)
	canBeIdle := age > progress.LatenessBound-MaxTimelyDelay && s.Watermark >= s.ResumeTime
	return s.IsWatermarkDelayed && age > MaxTimelyDelay && !canBeIdle
}

// CanEndAt reports whether s is an open stream with declared watermarks that has not progressed beyond endTime. Its
// backlog can arrive later.
func (s *Stream) CanEndAt(endTime int64) bool {
	return s.IsDeclared && !s.IsClosed && max(s.Watermark, s.NewestRecordTime) <= endTime+int64(MaxTimelyDelay)
}

// getWatermark returns the declared watermark of the batch, or else the estimate. The estimate is the newest record
// time, and at most the receive time.
func (h *Header) getWatermark() int64 {
	switch {
	case h.IsDeclared:
		return h.Watermark
	case h.Times.IsEmpty():
		return 0
	default:
		return min(h.Times.End-1, h.ReceiveTime)
	}
}

// DeclaresStream reports whether the watermark holds for the whole stream. No sender can speak for the other senders
// of a shared one.
func (h *Header) DeclaresStream() bool { return h.IsDeclared && !h.IsShared }

func (h *Header) getOldestRecordTime() int64 {
	if h.Times.IsEmpty() {
		return math.MaxInt64
	}
	return h.Times.Start
}

func (s *Stream) advanceWatermark(header *Header) {
	if header.DeclaresStream() == s.IsDeclared {
		s.Watermark = max(s.Watermark, header.getWatermark())
	} else if !s.IsDeclared {
		s.Watermark, s.IsDeclared = max(header.Watermark, 0), true
	}
}

// ListChangedServices returns the elements of Services that header adds or changes, in any order.
func (s *Stream) ListChangedServices(header *Header) (changedServices []ServiceProgress) {
	addService := func(name string) {
		if service := s.FindService(name); service == nil {
			changedServices = append(changedServices, ServiceProgress{strings.Clone(name), header.Times.Start})
		} else if header.Times.Start < service.FirstTime {
			changedServices = append(changedServices, ServiceProgress{service.Name, header.Times.Start})
		}
	}
	for _, name := range header.Services {
		addService(name)
	}
	for name := range header.Origins.Groups() {
		if len(name) > 0 { // Otherwise the group has facts.
			addService(string(name))
		}
	}
	return changedServices
}

func (s *Stream) addServices(header *Header) {
	// Each gateway would otherwise add a list of all services to every shard.
	if header.Times.IsEmpty() || (s.IsShared && !IsSharedSource(s.Key.Source)) {
		return
	}
	changedServices := s.ListChangedServices(header)
	if len(changedServices) == 0 {
		return
	}
	slices.SortFunc(changedServices, CompareServices)
	remaining, merged := s.Services, make([]ServiceProgress, 0, len(s.Services)+len(changedServices))
	for _, service := range slices.Compact(changedServices) {
		index, exists := SearchService(remaining, service.Name)
		merged = append(append(merged, remaining[:index]...), service)
		if remaining = remaining[index:]; exists {
			remaining = remaining[1:]
		}
	}
	merged = append(merged, remaining...)
	s.Services = merged
}
