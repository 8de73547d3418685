package shard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// minRecordInterval separates the records of one collection cycle from those of the previous cycle.
const minRecordInterval = time.Second

// Stream is the state of a stream after one of its batches. It is immutable. Times are Unix nanoseconds.
type Stream struct {
	Key        model.StreamKey
	FirstIndex uint64 // Log index of its first batch, which orders the sessions of a source.
	Sequence   uint64
	LateCount  uint64
	IsDeclared bool // The sender declared Watermark. Such a stream is never estimated again.
	IsClosed   bool
	IsShared   bool

	Watermark        int64             // Zero if unknown.
	NewestRecordTime int64             // Zero if the stream has no records.
	FirstReceiveTime int64             // Of its first batch.
	ReceiveTime      int64             // Of the last batch.
	Services         []ServiceProgress // Sorted by name.

	maxIndexTime     int64
	recordIntervals  intervals // Event time between the newest records of a batch and the preceding ones.
	receiveIntervals intervals // Wall time between batches.
}

// ServiceProgress describes the records of one service in a stream.
type ServiceProgress struct {
	Name      string
	FirstTime int64 // The oldest record time of the batches that carried the service.
	Watermark int64 // Shared streams only: the highest watermark of those batches.
}

// FindService returns the progress of a service, or nil if the stream never carried it.
func (s *Stream) FindService(name string) *ServiceProgress {
	if index, found := searchService(s.Services, name); found {
		return &s.Services[index]
	}
	return nil
}

// Cadence describes the recent intervals between the records or the batches of a stream.
type Cadence struct {
	Usual    time.Duration // The second longest, so that one outage does not count, or the only one.
	Shortest time.Duration
}

// ListCadences returns the cadence of the records and that of the batches.
func (s *Stream) ListCadences() [2]Cadence {
	return [...]Cadence{s.recordIntervals.getCadence(), s.receiveIntervals.getCadence()}
}

func searchService(services []ServiceProgress, name string) (int, bool) {
	return slices.BinarySearchFunc(services, name, func(service ServiceProgress, name string) int {
		return strings.Compare(service.Name, name)
	})
}

// intervals holds the most recent samples of an interval in milliseconds, newest first. Unused elements are zero.
type intervals [8]uint32

func (i *intervals) add(nanos int64) {
	copy(i[1:], i[:])
	i[0] = uint32(min(max(nanos/int64(time.Millisecond), 1), math.MaxUint32))
}

func (i *intervals) getCadence() Cadence {
	var longest, second, shortest uint32
	for _, sample := range i {
		if sample != 0 {
			longest, second, shortest = max(longest, sample), max(second, min(longest, sample)), min(cmp.Or(shortest, sample), sample)
		}
	}
	return Cadence{Usual: time.Duration(cmp.Or(second, longest)) * time.Millisecond, Shortest: time.Duration(shortest) * time.Millisecond}
}

// Table is the state of the streams of a shard at one log index.
type Table struct {
	Index            uint64
	Streams          map[model.StreamKey]*Stream
	spillIndex       uint64 // Of the last spill, or zero.
	spilledIndexTime int64  // The highest index time of any spilled stream.
}

// NewTable returns the table of an empty log.
func NewTable() *Table { return &Table{Streams: map[model.StreamKey]*Stream{}} }

// Advance returns the table at index. It applies those of headers that lie in (t.Index, index], and leaves t unchanged.
func (t *Table) Advance(headers []*Header, index uint64) *Table {
	next := &Table{Index: index, Streams: maps.Clone(t.Streams), spillIndex: t.spillIndex, spilledIndexTime: t.spilledIndexTime}
	headers = selectHeaders(headers, t.Index, index)
	// With more headers than streams, one copy of each stream costs less than one for each header.
	ownsStreams := len(headers) > len(t.Streams)
	if ownsStreams {
		for key, stream := range t.Streams {
			next.Streams[key] = new(*stream)
		}
	}
	for _, header := range headers {
		if header.SpillBefore != 0 {
			next.spill(header)
		} else if stream := next.Streams[header.Stream]; ownsStreams && stream != nil {
			stream.addBatch(header)
		} else {
			next.apply(header)
		}
	}
	return next
}

// spill removes and returns the streams whose last batch was received before header.SpillBefore.
func (t *Table) spill(header *Header) []*Stream {
	t.spillIndex = header.Index
	var spilled []*Stream
	for key, stream := range t.Streams {
		if stream.ReceiveTime < header.SpillBefore {
			spilled = append(spilled, stream)
			t.spilledIndexTime = max(t.spilledIndexTime, stream.maxIndexTime)
			delete(t.Streams, key)
		}
	}
	return spilled
}

// apply adds the next batch of a stream and returns the new state of the stream.
func (t *Table) apply(header *Header) *Stream {
	stream := Stream{Key: header.Stream, FirstIndex: header.Index, FirstReceiveTime: header.ReceiveTime, Sequence: header.BaseSequence}
	if previous := t.Streams[header.Stream]; previous != nil {
		stream = *previous
	}
	stream.addBatch(header)
	t.Streams[stream.Key] = &stream
	return &stream
}

// addBatch modifies s, which no reader may have yet.
func (s *Stream) addBatch(header *Header) {
	if header.Index != s.FirstIndex {
		s.receiveIntervals.add(header.ReceiveTime - s.ReceiveTime)
	}
	s.Sequence++
	s.LateCount += header.LateCount
	s.IsClosed, s.IsShared = header.IsClosed, header.IsShared
	s.ReceiveTime = header.ReceiveTime
	s.maxIndexTime = max(s.maxIndexTime, header.IndexTime)
	s.advanceWatermark(header)
	if !header.Times.IsEmpty() {
		s.addRecords(header)
	}
}

// getWatermark returns the declared watermark of the batch, or else the estimate. The estimate is the newest record
// time, and at most the receive time, so that a sender's fast clock cannot complete a window that has not ended.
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

func (h *Header) getOldestRecordTime() int64 {
	if h.Times.IsEmpty() {
		return math.MaxInt64
	}
	return h.Times.Start
}

func (s *Stream) advanceWatermark(header *Header) {
	if watermark := header.getWatermark(); watermark >= s.Watermark && (header.IsDeclared || !s.IsDeclared) {
		// No sender can speak for the other senders of a shared source.
		s.Watermark, s.IsDeclared = watermark, header.IsDeclared && !header.IsShared
	}
}

func (s *Stream) addRecords(header *Header) {
	if newest := header.Times.End - 1; newest > s.NewestRecordTime {
		if preceding := max(header.PrecedingTime, s.NewestRecordTime); preceding != 0 {
			s.recordIntervals.add(newest - preceding)
		}
		s.NewestRecordTime = newest
	}
	isCopied := false
	for _, name := range header.Services {
		progress := ServiceProgress{Name: name, FirstTime: header.Times.Start}
		if header.IsShared {
			progress.Watermark = header.getWatermark()
		}
		index, found := searchService(s.Services, name)
		if found {
			previous := s.Services[index]
			progress.FirstTime, progress.Watermark = min(progress.FirstTime, previous.FirstTime), max(progress.Watermark, previous.Watermark)
			if progress == previous {
				continue
			}
		}
		if !isCopied {
			s.Services, isCopied = slices.Clone(s.Services), true
		}
		if found {
			s.Services[index] = progress
		} else {
			s.Services = slices.Insert(s.Services, index, progress)
		}
	}
}
