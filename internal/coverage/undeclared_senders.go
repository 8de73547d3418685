package coverage

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// undeclaredSenderLifetime is how long after its last batch an open stream without watermarks counts as a sender.
const undeclaredSenderLifetime = model.Day

// undeclaredSenders has the times that the open streams without watermarks of one shard and tenant can still deliver.
// An instance of any service can have started behind such a sender, so no window of its signal is complete. Nothing
// waits for it: the lateness bounds apply.
type undeclaredSenders struct {
	steps []undeclaredStep // By ascending index. There is one for each signal and hour.
	ends  [model.SignalCount]int64
}

// undeclaredStep has the end of the pending times of each signal from a log index on.
type undeclaredStep struct {
	index uint64
	ends  [model.SignalCount]int64
}

func (u *undeclaredSenders) addBatch(index uint64, signal model.Signal, receiveTime int64) {
	end := (receiveTime/int64(time.Hour)+1)*int64(time.Hour) + int64(undeclaredSenderLifetime)
	if end > u.ends[signal] {
		u.ends[signal] = end
		u.steps = append(u.steps, undeclaredStep{index, u.ends})
	}
}

func (u *undeclaredSenders) getPendingTimes(index uint64, signal model.Signal) model.TimeRange {
	for _, step := range slices.Backward(u.steps) {
		if step.index <= index {
			return model.TimeRange{End: step.ends[signal]}
		}
	}
	return model.TimeRange{}
}
