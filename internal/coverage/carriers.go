package coverage

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// carrier is what one sender has delivered of an origin that has several.
type carrier struct {
	sender      progress.Sender
	newestTime  int64
	signal      model.Signal
	isTakenOver bool
}

// joinOrigin adds added to the origin of signal. That is taken over once each sender of its last LatenessBound has
// taken over its own part, since one that has not can have stalled. The result does not depend on the order of calls.
func (i *instance) joinOrigin(signal model.Signal, added *progress.Progress) {
	if i.origins == nil {
		i.origins = make([]progress.Progress, model.SignalCount)
	}
	origin := &i.origins[signal]
	if !slices.ContainsFunc(i.carriers, func(c carrier) bool { return c.signal == signal }) {
		if origin.IsZero() || origin.Sender == added.Sender {
			origin.Join(added)
			return
		}
		i.addCarrier(signal, origin)
	}
	i.addCarrier(signal, added)
	origin.Join(added)
	i.carriers = slices.DeleteFunc(i.carriers, func(c carrier) bool {
		return c.signal == signal && c.newestTime < origin.NewestTime-int64(LatenessBound)
	})
	origin.IsTakenOver = !slices.ContainsFunc(i.carriers, func(c carrier) bool {
		return c.signal == signal && !c.isTakenOver
	})
}

func (i *instance) addCarrier(signal model.Signal, part *progress.Progress) {
	added := carrier{part.Sender, part.NewestTime, signal, part.IsTakenOver}
	switch index := slices.IndexFunc(i.carriers, func(c carrier) bool {
		return c.signal == signal && c.sender == added.sender
	}); {
	case index < 0:
		i.carriers = append(i.carriers, added)
	case added.newestTime > i.carriers[index].newestTime,
		added.newestTime == i.carriers[index].newestTime && added.isTakenOver:
		i.carriers[index] = added
	}
}
