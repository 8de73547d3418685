// Package progress describes what an origin has delivered. An origin is one signal of one instance of a service.
//
// Invariants:
//   - Progress.Join is commutative, associative and idempotent. The progress of an origin is therefore the same however
//     its batches are divided among shards, and however often a part of it is copied.
//   - Delivery times are on the catalog's lease clock, so a wrong wall clock does not affect them.
package progress

import (
	"math/bits"
	"time"
)

const (
	// slotDuration is the resolution of the record times that a Progress keeps, of which it has slotCount.
	slotDuration = 15 * time.Second
	slotCount    = 64
	// periodTicks is the resolution of the delivery times that a Progress keeps, of which it has periodCount.
	periodTicks = 15
	periodCount = 5
)

// Tick is a time on the catalog's lease clock, in seconds.
type Tick int32

// ToTick converts a time or a duration of the lease clock.
func ToTick(leaseTime time.Duration) Tick { return Tick(leaseTime / time.Second) }

// Sub returns the duration from earlier to t.
func (t Tick) Sub(earlier Tick) time.Duration {
	return (time.Duration(t) - time.Duration(earlier)) * time.Second
}

// Progress summarizes some batches of one origin. The zero value has none.
type Progress struct {
	NewestTime int64 // Of any record, in Unix nanoseconds.
	// slots has bit i set if a record lies i slots before that of NewestTime.
	slots                       uint64
	FirstDelivery, LastDelivery Tick
	firstSecond                 uint32 // Unix time of the oldest record.
	firstReceiveSecond          uint32 // The lowest wall time of a delivery.
	// earlierSeconds has at index i the Unix time of the newest record that was delivered more than i periods before
	// that of LastDelivery, or zero.
	earlierSeconds [periodCount]uint32
	IsStale        bool // Every record at NewestTime is a staleness marker.
	IsClosed       bool // The sender or an operator has stated that no record follows NewestTime.
}

// New returns the progress of one record.
func New(recordTime, receiveTime int64, delivery Tick) Progress {
	recordTime = max(recordTime, 0)
	return Progress{
		NewestTime:         recordTime,
		slots:              1,
		FirstDelivery:      delivery,
		LastDelivery:       delivery,
		firstSecond:        toSecond(recordTime),
		firstReceiveSecond: toSecond(max(receiveTime, 0)),
	}
}

func toSecond(timeNanos int64) uint32 { return uint32(timeNanos / int64(time.Second)) }

func toNanos(second uint32) int64 { return int64(second) * int64(time.Second) }

func countSlots(earlierTime, laterTime int64) uint64 {
	return uint64(laterTime/int64(slotDuration) - earlierTime/int64(slotDuration))
}

// IsZero reports whether p has no batch.
func (p *Progress) IsZero() bool { return p.slots == 0 }

// GetFirstTime returns the time of the oldest record, rounded down to a second.
func (p *Progress) GetFirstTime() int64 { return toNanos(p.firstSecond) }

// GetFirstReceiveTime returns the lowest wall time of a delivery, rounded down to a second.
func (p *Progress) GetFirstReceiveTime() int64 { return toNanos(p.firstReceiveSecond) }

// AddRecord adds a record of the last delivery. recordTime must not be negative.
func (p *Progress) AddRecord(recordTime int64, isStale bool) {
	if recordTime > p.NewestTime {
		p.slots <<= countSlots(p.NewestTime, recordTime)
		p.NewestTime, p.IsStale = recordTime, isStale
	} else if recordTime == p.NewestTime {
		p.IsStale = p.IsStale && isStale
	}
	p.slots |= 1 << countSlots(recordTime, p.NewestTime)
	p.firstSecond = min(p.firstSecond, toSecond(recordTime))
}

// Join adds the batches of other to p.
func (p *Progress) Join(other *Progress) {
	if p.IsZero() {
		*p = *other
		return
	}
	newestTime := max(p.NewestTime, other.NewestTime)
	isNewest, isOtherNewest := p.NewestTime == newestTime, other.NewestTime == newestTime
	joined := Progress{
		NewestTime: newestTime,
		slots: p.slots<<countSlots(
			p.NewestTime,
			newestTime,
		) | other.slots<<countSlots(
			other.NewestTime,
			newestTime,
		),
		FirstDelivery:      min(p.FirstDelivery, other.FirstDelivery),
		LastDelivery:       max(p.LastDelivery, other.LastDelivery),
		firstSecond:        min(p.firstSecond, other.firstSecond),
		firstReceiveSecond: min(p.firstReceiveSecond, other.firstReceiveSecond),
		IsStale:            (p.IsStale || !isNewest) && (other.IsStale || !isOtherNewest),
		IsClosed:           (p.IsClosed && isNewest) || (other.IsClosed && isOtherNewest),
	}
	for index := range joined.earlierSeconds {
		period := int(joined.LastDelivery/periodTicks) - index
		joined.earlierSeconds[index] = max(p.getSecondBefore(period), other.getSecondBefore(period))
	}
	*p = joined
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

// GetNewestTimeBefore returns a lower bound of the newest record time that was delivered before tick. It omits up to
// periodTicks of deliveries, and is zero if tick is more than periodCount periods before LastDelivery.
func (p *Progress) GetNewestTimeBefore(tick Tick) int64 {
	if p.LastDelivery < tick {
		return p.NewestTime
	}
	return toNanos(p.getSecondBefore(int(tick / periodTicks)))
}

// GetContinuousDuration returns the time before NewestTime in which every slot has a record. It is at most
// MaxContinuousDuration.
func (p *Progress) GetContinuousDuration() time.Duration {
	return time.Duration(bits.TrailingZeros64(^p.slots)) * slotDuration
}

// MaxContinuousDuration is the time before NewestTime for which a Progress knows which slots have records.
const MaxContinuousDuration = slotCount * slotDuration

// GetLongestInterval returns the longest time between two records within MaxContinuousDuration, in whole slots and at
// least one.
func (p *Progress) GetLongestInterval() time.Duration {
	longest := 1
	for slots := p.slots >> bits.TrailingZeros64(^p.slots); slots != 0; slots >>= bits.TrailingZeros64(^slots) {
		emptyCount := bits.TrailingZeros64(slots)
		longest, slots = max(longest, emptyCount+1), slots>>emptyCount
	}
	return time.Duration(longest) * slotDuration
}
