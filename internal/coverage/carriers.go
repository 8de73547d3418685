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
				member.isOpen = member.isOpen && (len(member.declarations) > 0 ||
					slices.ContainsFunc(member.judgements[:], func(j *judgement) bool { return j != nil && j.isOpen() }))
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
	// A shard has joined spread batches of several senders, which can be any in its filter that spread batches then.
	candidateCount := 0
	for key, delivery := range v.spreadSenders[signal].values {
		if origin.LastDelivery.Sub(delivery) <= LatenessBound && origin.CanHaveSender(key) {
			if candidateCount++; !hasDeclared(key) {
				return false
			}
		}
	}
	return candidateCount > 0 && origin.LastDelivery != 0 &&
		(!service.anonymousSignals.contains(signal) || !origin.CanHaveSender(0))
}

// setCarriedAges sets carriedAge on the members without origins of their own.
func (v *partitionView) setCarriedAges(members []judgedInstance) {
	var firstTimes map[carrierKey]int64
	for index := range members {
		member := &members[index]
		if member.origins != nil {
			continue
		}
		if firstTimes == nil {
			firstTimes = listCarriedFirstTimes(members)
		}
		addCarrier := func(key carrierKey) {
			if firstTime, exists := firstTimes[key]; exists {
				member.carriedAge = max(member.carriedAge, member.firstTime-firstTime)
			}
		}
		for _, current := range member.declarations {
			sender := shard.GetSender(model.StreamKey{Source: member.name, Signal: current.signal})
			addCarrier(carrierKey{sender, current.signal})
			if _, hasSpread := v.spreadSenders[current.signal].values[sender]; hasSpread {
				addCarrier(carrierKey{0, current.signal}) // It can be among the senders that a shard has joined.
			}
		}
	}
}

type carrierKey struct {
	sender progress.Sender
	signal model.Signal
}

// listCarriedFirstTimes returns the lowest firstTime of the members that each sender has carried without watermarks.
// It is zero for a member that can be a successor by itself, so that one process does not count twice.
func listCarriedFirstTimes(members []judgedInstance) map[carrierKey]int64 {
	firstTimes := map[carrierKey]int64{}
	for index := range members {
		member := &members[index]
		firstTime := member.firstTime
		if member.isRunning() || member.newestTime-member.firstTime >= int64(maxOverlap) {
			firstTime = 0
		}
		addCarrier := func(key carrierKey) {
			if lowestTime, exists := firstTimes[key]; !exists || firstTime < lowestTime {
				firstTimes[key] = firstTime
			}
		}
		for signal := range member.origins {
			if origin := &member.origins[signal]; !origin.IsZero() {
				addCarrier(carrierKey{origin.Sender, model.Signal(signal)})
			}
		}
		for _, current := range member.carriers {
			addCarrier(carrierKey{current.sender, current.signal})
		}
	}
	return firstTimes
}

// isOlderCarrier reports whether the instance is a source that has carried an instance which started too early to succeed
// former. It is then no further process, but it can be the agent of the host of former.
func (i *judgedInstance) isOlderCarrier(former *judgedInstance) bool {
	return former.getHost() != i.name && i.firstTime-i.carriedAge <= former.newestTime-former.getMaxOverlap()
}

// getFirstHost returns the host of the service in the first stream of the instance that has one, or zero.
func (i *instance) getFirstHost() shard.HostHash {
	for index := range i.declarations {
		if host := i.declarations[index].firstHost; host != 0 {
			return host
		}
	}
	return 0
}

// setHostAges sets hostHash and hostAge.
func setHostAges(members []judgedInstance) {
	if !slices.ContainsFunc(members, func(member judgedInstance) bool { return member.getFirstHost() != 0 }) {
		return
	}
	firstTimes := make(map[shard.HostHash]int64, len(members))
	firstTimes[shard.SeveralHosts] = 0
	for index := range members {
		member := &members[index]
		if member.hostHash = member.getFirstHost(); member.hostHash == 0 || member.origins != nil {
			member.hostHash = shard.HashHost(member.getHost())
		}
		if firstTime, exists := firstTimes[member.hostHash]; !exists || member.firstTime < firstTime {
			firstTimes[member.hostHash] = member.firstTime
		}
	}
	for index := range members {
		if member := &members[index]; member.origins == nil && member.getFirstHost() != 0 {
			member.hostAge = member.firstTime - firstTimes[member.hostHash]
		}
	}
}

// isGatewayOfOtherHosts reports whether the instance is a source that declares watermarks for several hosts, or for
// another host than that of former which started too early to succeed it.
func (i *judgedInstance) isGatewayOfOtherHosts(former *judgedInstance) bool {
	return former.hostHash != i.hostHash && former.getHost() != i.name &&
		i.firstTime-i.hostAge <= former.newestTime-former.getMaxOverlap()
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
