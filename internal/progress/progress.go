// Package progress describes what an origin has delivered. An origin is one signal of one instance of a service.
//
// Invariants:
//   - Progress.Join is commutative, associative and idempotent. The progress of an origin is therefore the same however
//     its batches are divided among shards, and however often a part of it is copied.
//   - Delivery times are on the catalog's lease clock, so a wrong wall clock does not affect them.
package progress

import (
	"math"
	"time"
)

const (
	// slotDuration is the resolution of the record times that a Progress keeps, of which it has slotCount.
	slotDuration = 15 * time.Second
	slotCount    = 64
	// periodTicks is the resolution of the delivery times that a Progress keeps, of which it has periodCount.
	periodTicks = 15
	periodCount = 5
	// PeriodDuration is the time of deliveries that GetNewestTimeBefore can omit.
	PeriodDuration = periodTicks * time.Second
	// MaxRecordDelay is the age of an arriving record up to which it keeps every lateness bound.
	MaxRecordDelay = 50 * time.Second
	// MaxTickSkew bounds the difference between the delivery times that two nodes assign at one moment.
	MaxTickSkew = 2 * time.Second
)

// Tick is a time on the catalog's lease clock, in seconds.
type Tick int32

// ToTick converts a time or a duration of the lease clock.
func ToTick(leaseTime time.Duration) Tick { return Tick(leaseTime / time.Second) }

// Sub returns the duration from earlier to t.
func (t Tick) Sub(earlier Tick) time.Duration {
	return (time.Duration(t) - time.Duration(earlier)) * time.Second
}

// Sender is a hash of the source and the signal of a batch, or zero if the source is unknown.
type Sender uint64

// Progress summarizes some batches of one origin. The zero value has none.
type Progress struct {
	NewestTime int64  // Of any record, in Unix nanoseconds.
	Sender     Sender // Zero unless one sender has carried all batches.
	// slots has bit i set if a record lies i slots before that of NewestTime. seconds is the same for seconds.
	slots, seconds              uint64
	FirstDelivery, LastDelivery Tick
	firstSecond                 uint32 // Unix time of the oldest record.
	firstReceiveSecond          uint32 // The lowest wall time of a delivery.
	// earlierSeconds has at index i the Unix time of the newest record that was delivered more than i periods before
	// that of LastDelivery, or zero.
	earlierSeconds [periodCount]uint32
	// LateDelivery is the last delivery with a record that was older than MaxRecordDelay, or zero.
	LateDelivery Tick
	up           upRecord  // The newest. Zero without Delivery.IsRemoteWrite.
	Namespace    Namespace // The highest of its resources.
	IsStale      bool      // Every record at NewestTime is a staleness marker. See HasTargetEnded.
	IsClosed     bool      // The sender or an operator has stated that no record follows NewestTime.
	// IsTakenOver means that a sender of the record at NewestTime has since begun to declare watermarks. A Run does not
	// store it.
	IsTakenOver bool
	// hasOnlySeriesMarkers implies IsStale, and means that none of those markers ends the target by itself.
	hasOnlySeriesMarkers bool
}

// New returns the progress of one record.
func New(recordTime, receiveTime int64, delivery Tick) Progress {
	recordTime = max(recordTime, 0)
	return Progress{
		NewestTime:         recordTime,
		slots:              1,
		seconds:            1,
		FirstDelivery:      delivery,
		LastDelivery:       delivery,
		firstSecond:        toSecond(recordTime),
		firstReceiveSecond: toSecond(max(receiveTime, 0)),
	}
}

func toSecond(timeNanos int64) uint32 { return uint32(timeNanos / int64(time.Second)) }

func toNanos(second uint32) int64 { return int64(second) * int64(time.Second) }

// shiftBitmaps converts the bitmaps of a Progress from one newest time to a later one.
func shiftBitmaps(slots, seconds uint64, earlierTime, laterTime int64) (shiftedSlots, shiftedSeconds uint64) {
	const slotSeconds = uint32(slotDuration / time.Second)
	earlier, later := toSecond(earlierTime), toSecond(laterTime)
	return slots << (later/slotSeconds - earlier/slotSeconds), seconds << (later - earlier)
}

// ClearDeliveries removes the times of the lease clock, which mean nothing in another cluster. The age of NewestTime then
// counts as the time since the last delivery.
func (p *Progress) ClearDeliveries() {
	p.FirstDelivery, p.LastDelivery, p.LateDelivery, p.earlierSeconds = 0, 0, 0, [periodCount]uint32{}
}

// IsZero reports whether p has no batch.
func (p *Progress) IsZero() bool { return p.slots == 0 }

// HasClosure reports whether the origin is closed, or its only sender has taken it over.
func (p *Progress) HasClosure() bool { return p.IsClosed || p.IsTakenOver && p.Sender != 0 }

// GetFirstTime returns the time of the oldest record, rounded down to a second.
func (p *Progress) GetFirstTime() int64 { return toNanos(p.firstSecond) }

// GetFirstReceiveTime returns the lowest wall time of a delivery, rounded down to a second.
func (p *Progress) GetFirstReceiveTime() int64 { return toNanos(p.firstReceiveSecond) }

// AddRecord adds a record of the last delivery. recordTime must not be negative. isStale means that it ends its target.
func (p *Progress) AddRecord(recordTime int64, isStale bool) { p.addRecord(recordTime, isStale, false) }

func (p *Progress) addRecord(recordTime int64, isStale, isSeriesMarker bool) {
	if recordTime > p.NewestTime {
		p.slots, p.seconds = shiftBitmaps(p.slots, p.seconds, p.NewestTime, recordTime)
		p.NewestTime, p.IsStale, p.hasOnlySeriesMarkers = recordTime, isStale, isSeriesMarker
	} else if recordTime == p.NewestTime {
		p.IsStale, p.hasOnlySeriesMarkers = p.IsStale && isStale, p.hasOnlySeriesMarkers && isSeriesMarker
	}
	slot, second := shiftBitmaps(1, 1, recordTime, p.NewestTime)
	p.slots, p.seconds = p.slots|slot, p.seconds|second
	p.firstSecond = min(p.firstSecond, toSecond(recordTime))
}

// AssumeNoPause adds a record to every slot and second, for an origin whose cadence is unknown. The join of such values
// does not depend on how their records are divided.
func (p *Progress) AssumeNoPause() { p.slots, p.seconds = math.MaxUint64, math.MaxUint64 }

// Join adds the batches of other to p.
func (p *Progress) Join(other *Progress) {
	if p.IsZero() {
		*p = *other
		return
	}
	newestTime := max(p.NewestTime, other.NewestTime)
	isNewest, isOtherNewest := p.NewestTime == newestTime, other.NewestTime == newestTime
	slots, seconds := shiftBitmaps(p.slots, p.seconds, p.NewestTime, newestTime)
	otherSlots, otherSeconds := shiftBitmaps(other.slots, other.seconds, other.NewestTime, newestTime)
	joinedProgress := Progress{
		NewestTime:         newestTime,
		slots:              slots | otherSlots,
		seconds:            seconds | otherSeconds,
		FirstDelivery:      min(p.FirstDelivery, other.FirstDelivery),
		LastDelivery:       max(p.LastDelivery, other.LastDelivery),
		LateDelivery:       max(p.LateDelivery, other.LateDelivery),
		Namespace:          max(p.Namespace, other.Namespace),
		up:                 max(p.up, other.up),
		firstSecond:        min(p.firstSecond, other.firstSecond),
		firstReceiveSecond: min(p.firstReceiveSecond, other.firstReceiveSecond),
		IsStale:            (p.IsStale || !isNewest) && (other.IsStale || !isOtherNewest),
		IsTakenOver:        (p.IsTakenOver && isNewest) || (other.IsTakenOver && isOtherNewest),
		IsClosed:           (p.IsClosed && isNewest) || (other.IsClosed && isOtherNewest),
	}
	joinedProgress.hasOnlySeriesMarkers = (p.hasOnlySeriesMarkers || !isNewest) && (other.hasOnlySeriesMarkers || !isOtherNewest)
	if p.Sender == other.Sender {
		joinedProgress.Sender = other.Sender
	}
	for index := range joinedProgress.earlierSeconds {
		period := int(joinedProgress.LastDelivery/periodTicks) - index
		joinedProgress.earlierSeconds[index] = max(p.getSecondBefore(period), other.getSecondBefore(period))
	}
	*p = joinedProgress
}

// getSecondBefore returns the Unix time of the newest record that is known to have been delivered before period.
func (p *Progress) getSecondBefore(period int) uint32 {
	switch index := int(p.LastDelivery/periodTicks) - period; {
	case index < 0:
		return toSecond(p.NewestTime)
	case index < periodCount:
		return p.earlierSeconds[index]
	default:
		return 0
	}
}

// GetOldestKnownTick returns the lowest tick for which GetNewestTimeBefore knows the deliveries.
func (p *Progress) GetOldestKnownTick() Tick {
	return (p.LastDelivery/periodTicks - periodCount + 1) * periodTicks
}

// GetNewestTimeBefore returns a lower bound of the newest record time that was delivered before tick. It omits up to
// periodTicks of deliveries, and is zero if tick precedes GetOldestKnownTick.
func (p *Progress) GetNewestTimeBefore(tick Tick) int64 {
	if p.LastDelivery < tick {
		return p.NewestTime
	}
	return toNanos(p.getSecondBefore(int(tick / periodTicks)))
}
