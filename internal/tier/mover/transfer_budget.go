package mover

import "time"

// transferBudget limits the mean rate of moves. A rate.Limiter has a fixed burst, but the pause between two passes grows
// with the manifest, and each pass must be able to spend the bytes of its whole pause.
type transferBudget struct {
	availableBytes float64
	updateTime     time.Time
}

// replenish adds the bytes since the previous call. Unused bytes carry over only up to one second's worth.
func (b *transferBudget) replenish(now time.Time, bytesPerSecond int64) {
	elapsedSeconds := min(now.Sub(b.updateTime), time.Minute).Seconds()
	if b.updateTime.IsZero() {
		elapsedSeconds = 1
	}
	rate := float64(bytesPerSecond)
	b.availableBytes, b.updateTime = min(b.availableBytes+rate*elapsedSeconds, rate*max(elapsedSeconds, 1)), now
}

// isExhausted is true only in debt, so that a part may exceed the bytes of one pass.
func (b *transferBudget) isExhausted() bool { return b.availableBytes <= 0 }

func (b *transferBudget) consume(sizeBytes int64) { b.availableBytes -= float64(sizeBytes) }
