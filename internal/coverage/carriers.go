package coverage

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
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

// declaringSender is a source and signal that declares watermarks for a service.
type declaringSender struct {
	source   string
	delivery progress.Tick // The last, in any session.
}

// endSpreadOrigins ends each quiet origin whose senders have all since delivered its service with watermarks. Their
// streams have not closed the origins of their spread batches.
func (v *partitionView) endSpreadOrigins(c *epochClock, service *serviceView, members []judgedInstance) {
	var senders map[progress.Sender]declaringSender
	for index := range members {
		member := &members[index]
		for signal, j := range member.judgements {
			if j == nil || !j.isQuiet || j.state == stateRetired {
				continue
			}
			if senders == nil {
				senders = listDeclaringSenders(members)
			}
			if len(senders) == 0 {
				return
			}
			if v.haveSendersDeclared(service, member.instance, model.Signal(signal), senders) {
				j.end(c.Silence[signal].getQuietTime(&member.origins[signal]))
			}
		}
	}
}

// haveSendersDeclared reports whether each sender that can have carried the last LatenessBound of an origin has since
// delivered its service with watermarks.
func (v *partitionView) haveSendersDeclared(
	service *serviceView, member *instance, signal model.Signal, senders map[progress.Sender]declaringSender,
) bool {
	origin := &member.origins[signal]
	hasDeclared := func(key progress.Sender) bool {
		// The anonymous batches of a host have its name as their source too, but are not those of its agent.
		sender, exists := senders[key]
		return exists && sender.delivery > origin.LastDelivery && sender.source != member.name[:member.hostLength]
	}
	if origin.Sender != 0 {
		return hasDeclared(origin.Sender)
	}
	hasCarriers, hasUnknownSender := false, false
	for _, current := range member.carriers {
		if current.signal != signal {
			continue
		}
		if current.sender != 0 && !current.isTakenOver && !hasDeclared(current.sender) {
			return false
		}
		hasCarriers, hasUnknownSender = true, hasUnknownSender || current.sender == 0
	}
	if hasCarriers && !hasUnknownSender {
		return true
	}
	// A shard has joined spread batches of several senders, which can be any that spread batches at that time.
	candidateCount := 0
	for key, delivery := range v.spreadSenders[signal].values {
		if origin.LastDelivery.Sub(delivery) <= LatenessBound {
			if candidateCount++; !hasDeclared(key) {
				return false
			}
		}
	}
	return candidateCount > 0 && origin.LastDelivery != 0 && !service.anonymousSignals.contains(signal)
}

// markFormerCarriers sets isFormerCarrier on the members without origins of their own.
func (v *partitionView) markFormerCarriers(members []judgedInstance) {
	var senders map[progress.Sender]bool
	for index := range members {
		member := &members[index]
		if member.origins != nil {
			continue
		}
		if senders == nil {
			senders = listOriginSenders(members)
		}
		member.isFormerCarrier = slices.ContainsFunc(member.declarations, func(current declaration) bool {
			key := shard.GetSender(model.StreamKey{Source: member.name, Signal: current.signal})
			_, hasSpread := v.spreadSenders[current.signal].values[key]
			return hasSpread || senders[key]
		})
	}
}

func listOriginSenders(members []judgedInstance) map[progress.Sender]bool {
	senders := map[progress.Sender]bool{}
	for index := range members {
		for signal := range members[index].origins {
			senders[members[index].origins[signal].Sender] = true
		}
		for _, current := range members[index].carriers {
			senders[current.sender] = true
		}
	}
	return senders
}

func listDeclaringSenders(members []judgedInstance) map[progress.Sender]declaringSender {
	senders := map[progress.Sender]declaringSender{}
	for index := range members {
		source := members[index].name
		for _, current := range members[index].declarations {
			if current.carriesService {
				key := shard.GetSender(model.StreamKey{Source: source, Signal: current.signal})
				senders[key] = declaringSender{source, max(senders[key].delivery, current.delivery)}
			}
		}
	}
	return senders
}
