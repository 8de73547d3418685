package progress

import (
	"math"
	"math/bits"
	"sync"
	"time"
)

const (
	// MinRegularDuration is the time without an empty slot after which the next record of an origin is expected.
	MinRegularDuration = 3 * time.Minute
	// maxPauseProbability is the probability below which a pause is not by chance. A request for 100,000 healthy
	// origins then finds an overdue one less than once in 1,000 times.
	maxPauseProbability = 1e-8
	// Unbounded is the result of GetMaxPause for an origin whose silence is no evidence of a delay.
	Unbounded = time.Duration(math.MaxInt64 / 2)
)

// getPauseLengths has, by the number of intervals and of those with a record, the least number of empty intervals that
// follow with less than maxPauseProbability. It uses Laplace's rule of succession, and saturates at math.MaxUint8.
var getPauseLengths = sync.OnceValue(func() *[slotCount + 1][slotCount + 1]uint8 {
	lengths := new([slotCount + 1][slotCount + 1]uint8)
	for totalCount := range lengths {
		for filledCount := range totalCount + 1 {
			length := 0
			for probability := 1.0; probability >= maxPauseProbability && length < math.MaxUint8; length++ {
				probability *= float64(totalCount-filledCount+length+1) / float64(totalCount+length+2)
			}
			lengths[totalCount][filledCount] = uint8(length)
		}
	}
	return lengths
})

// countContinuousSlots returns the number of slots from the first record through lastTime, as far back as p knows them,
// if each has a record and they last MinRegularDuration. Otherwise it returns zero.
func (p *Progress) countContinuousSlots(lastTime int64) int {
	shift := (p.NewestTime/int64(slotDuration) - lastTime/int64(slotDuration))
	count := bits.TrailingZeros64(^(p.slots >> shift))
	duration := time.Duration(count) * slotDuration
	hasPaused := int64(count)+shift < slotCount && int64(duration) < lastTime-p.GetFirstTime()
	if duration < MinRegularDuration || hasPaused {
		return 0
	}
	return count
}

// IsContinuous reports whether the origin had no pause through lastTime, which is at most NewestTime.
func (p *Progress) IsContinuous(lastTime int64) bool { return p.countContinuousSlots(lastTime) > 0 }

// IsRegular reports whether the next record is expected: the origin has never paused, or not for MinRegularDuration.
func (p *Progress) IsRegular() bool {
	return p.GetContinuousDuration() >= min(MinRegularDuration, time.Duration(p.NewestTime-p.GetFirstTime()))
}

// GetMaxPause returns the longest time after NewestTime that can have no record by chance. It is Unbounded if the
// origin has paused.
func (p *Progress) GetMaxPause() time.Duration {
	count := p.countContinuousSlots(p.NewestTime)
	if count == 0 {
		return Unbounded
	}
	// The interval of NewestTime always has a record, so it is no observation.
	return min(time.Duration(getPauseLengths()[count-1][count-1])*slotDuration, p.GetMaxPauseAtRecentRate())
}

// FindGap returns the start of the last slot with a record before the oldest gap of at most maxDuration that is too
// long for the origin's recent rate. Without one, it returns NewestTime.
func (p *Progress) FindGap(maxDuration time.Duration) int64 {
	maxPause, result := p.GetMaxPauseAtRecentRate(), p.NewestTime
	for slot := bits.TrailingZeros64(^p.slots); p.slots>>slot != 0; slot += bits.TrailingZeros64(^(p.slots >> slot)) {
		emptyCount := bits.TrailingZeros64(p.slots >> slot)
		slot += emptyCount
		if duration := time.Duration(emptyCount) * slotDuration; duration >= maxPause && duration <= maxDuration {
			result = (p.NewestTime/int64(slotDuration) - int64(slot)) * int64(slotDuration)
		}
	}
	return result
}

// GetMaxPauseAtRecentRate is GetMaxPause for only the last slotCount seconds.
func (p *Progress) GetMaxPauseAtRecentRate() time.Duration {
	return time.Duration(getPauseLengths()[slotCount-1][bits.OnesCount64(p.seconds)-1]) * time.Second
}

// GetContinuousDuration returns the time before NewestTime in which every slot has a record. It is at most
// slotCount slots.
func (p *Progress) GetContinuousDuration() time.Duration {
	return time.Duration(bits.TrailingZeros64(^p.slots)) * slotDuration
}

// GetPreviousRecordTime returns a lower bound of the time of the last record before the second of NewestTime, or zero
// if the last slotCount slots have none.
func (p *Progress) GetPreviousRecordTime() int64 {
	for _, history := range []struct {
		bitmap    uint64
		unitNanos int64
	}{{p.seconds, int64(time.Second)}, {p.slots, int64(slotDuration)}} {
		if earlier := history.bitmap &^ 1; earlier != 0 {
			return (p.NewestTime/history.unitNanos - int64(bits.TrailingZeros64(earlier))) * history.unitNanos
		}
	}
	return 0
}

// GetLongestInterval returns the longest time between two records of the last slotCount slots, in whole slots and at
// least one.
func (p *Progress) GetLongestInterval() time.Duration {
	return p.GetLongestIntervalThrough(p.NewestTime)
}

// GetLongestIntervalThrough is GetLongestInterval for the records through lastTime, which is at most NewestTime.
func (p *Progress) GetLongestIntervalThrough(lastTime int64) time.Duration {
	longest, slots := 1, p.slots>>(p.NewestTime/int64(slotDuration)-lastTime/int64(slotDuration))
	for slots >>= bits.TrailingZeros64(^slots); slots != 0; slots >>= bits.TrailingZeros64(^slots) {
		emptyCount := bits.TrailingZeros64(slots)
		longest, slots = max(longest, emptyCount+1), slots>>emptyCount
	}
	return time.Duration(longest) * slotDuration
}

// AdvancesInRealTime reports whether the record times have advanced, and no faster than the deliveries, since the first record or
// for the last 5 to 20 s. An upload is faster. A sender that is slower falls further behind.
func (p *Progress) AdvancesInRealTime() bool {
	// maxExcess allows for the time that one batch spans, and for a latency that falls.
	const minTicks, maxExcess = 5, 30 * time.Second
	advancesSince := func(tick Tick, recordTime int64) bool {
		advance := time.Duration(p.NewestTime - recordTime) // recordTime is rounded down to a second.
		return p.LastDelivery-tick >= minTicks && advance >= time.Second && advance <= p.LastDelivery.Sub(tick)+maxExcess
	}
	periodStart := (p.LastDelivery - minTicks) / periodTicks * periodTicks
	return advancesSince(p.FirstDelivery, p.GetFirstTime()) || advancesSince(periodStart, p.GetNewestTimeBefore(periodStart))
}
