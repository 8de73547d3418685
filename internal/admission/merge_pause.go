package admission

import "time"

const (
	// mergePauseLength is the time for which merges stay paused after investigations have last queued for slots.
	mergePauseLength = 200 * time.Millisecond
	// maxMergePause limits the pauses that follow each other, and mergePauseDivisor their share of all time.
	maxMergePause     = 1500 * time.Millisecond
	mergePauseDivisor = 4
)

// mergePause stops merges and moves during a burst of investigations. Priority alone leaves them the slots that
// investigations release while they wait for other nodes, and their disk and network traffic takes CPU time outside
// any slot. Its times are those of scheduler.getTime.
type mergePause struct {
	end time.Duration
	// repaidAt is when the pauses so far will be within their share.
	repaidAt time.Duration
}

func (p *mergePause) extend(now time.Duration) {
	end := now + mergePauseLength
	repaidAt := max(p.repaidAt, now) + mergePauseDivisor*(end-max(p.end, now))
	if end > p.end && repaidAt-now <= (mergePauseDivisor-1)*maxMergePause {
		p.end, p.repaidAt = end, repaidAt
	}
}

func (p *mergePause) appliesTo(class Class, now time.Duration) bool {
	return (class == Merge || class == ColdMove) && now < p.end
}
