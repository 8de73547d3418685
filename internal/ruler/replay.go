package ruler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Alertmanager notifies at once of a firing whose start is older than group_wait, unless an alert that it has at that
// moment inhibits it. Its next flush is minutes later. The inhibition rules are unknown here, so a group that has caught
// up replays its transitions in an order with this invariant: when an episode is posted, each alert of the group's
// other rules that fires in Alertmanager has started no later and ends no earlier. Its inhibition has held throughout.

const (
	// defaultGroupWait is that of Alertmanager. firstFlushDelay adds a margin for its notification.
	defaultGroupWait, firstFlushDelay = 30 * time.Second, 35 * time.Second
	// catchUpSpread is the time within which other groups see the same late data, and post their resolutions.
	catchUpSpread = maxPollInterval + 2*time.Second
	// replayInterval separates the transitions of different alerts. After replayTimeout, none waits for another alert.
	replayInterval, replayTimeout = 250 * time.Millisecond, 45 * time.Second
	// unresolvedEndMillis is the end of an episode that still fires.
	unresolvedEndMillis = math.MaxInt64
)

// pendingTransition is the first transition of one alertHistory that Alertmanager lacks.
type pendingTransition struct {
	historyIndex           int
	ruleKey                string
	isResolution           bool
	startMillis, endMillis int64 // Of its episode, in evaluation times.
	// postedStart is the start that Alertmanager gets.
	postedStart time.Time
	// A resolution is not posted before dueTime, and precedes later transitions until firstFlushTime.
	// A firing has a firstFlushTime if an earlier episode of its labels has begun a group_wait.
	dueTime, firstFlushTime time.Time
}

func (p *pendingTransition) isDeferred(now time.Time) bool { return now.Before(p.dueTime) }

// startsGroupWait reports whether p is the firing of an unresolved alert, and too recent for a notification at once.
func (p *pendingTransition) startsGroupWait(now time.Time) bool {
	return p.endMillis == unresolvedEndMillis && now.Sub(p.postedStart) < defaultGroupWait
}

// listPendingTransitions takes the progress of each of histories.
func listPendingTransitions(histories []alertHistory, posted []postedTransition) (pending []pendingTransition) {
	for index, history := range histories {
		remaining := history.listTransitionsAfter(posted[index].timeMillis)
		next := &remaining[0]
		if next.getTransitionTime() <= posted[index].timeMillis {
			continue
		}
		current := pendingTransition{
			historyIndex: index, ruleKey: next.ruleKey, isResolution: !next.EndsAt.IsZero(),
			startMillis: next.StartsAt.UnixMilli(), endMillis: unresolvedEndMillis, postedStart: next.getPostedStart(),
			firstFlushTime: posted[index].groupWaitEnd,
		}
		if current.isResolution {
			current.endMillis = next.EndsAt.UnixMilli()
			current.dueTime = computeDueTime(next, posted[index])
			current.firstFlushTime = cmp.Or(current.firstFlushTime, current.postedStart.Add(firstFlushDelay))
		} else if len(remaining) > 1 {
			current.endMillis = remaining[1].getTransitionTime()
		}
		pending = append(pending, current)
	}
	return pending
}

// computeDueTime returns the time from which resolution can be posted. Until the end of its group_wait, an alert fires
// as long in Alertmanager as it has in the evaluations.
func computeDueTime(resolution *Notification, posted postedTransition) time.Time {
	dueTime := resolution.EndsAt.Add(posted.shift)
	if posted.groupWaitEnd.Before(dueTime) {
		dueTime = posted.groupWaitEnd
	}
	if storedTime := convertMillis(resolution.resolutionDueAt); storedTime.After(dueTime) {
		return storedTime
	}
	return dueTime
}

// awaitsFirstFlush reports whether p is a resolution that is deferred within the group_wait of its alert.
func (p *pendingTransition) awaitsFirstFlush(now time.Time) bool {
	return p.isDeferred(now) && now.Before(p.firstFlushTime)
}

// needsReplay reports whether p is a later firing, or an earlier resolution, than the polls of its group explain.
func (p *pendingTransition) needsReplay(now time.Time) bool {
	if p.isResolution {
		return p.awaitsFirstFlush(now) && p.dueTime.Sub(now) > maxPollInterval
	}
	return now.Sub(p.postedStart) > maxPollInterval
}

func (d *Delivery) isReplaying(now time.Time) bool { return now.Sub(d.replayStartTime) < replayTimeout }

// chooseTransitions returns those of pending that the next post has, unless they are deferred.
func (d *Delivery) chooseTransitions(pending []pendingTransition, now time.Time) []pendingTransition {
	if d.canReplay && d.replayStartTime.IsZero() &&
		slices.ContainsFunc(pending, func(current pendingTransition) bool { return current.needsReplay(now) }) {
		d.replayStartTime = now
	}
	if !d.isReplaying(now) {
		return pending
	}
	return chooseReplayStep(pending, now, now.Sub(d.replayStartTime))
}

// chooseReplayStep returns the first episodes that end no later than the next resolution, or else that resolution.
func chooseReplayStep(pending []pendingTransition, now time.Time, replayDuration time.Duration) []pendingTransition {
	// A later episode must be in time for the flush that its labels wait for. Alertmanager would not flush it at once.
	if repeated := slices.DeleteFunc(slices.Clone(pending), func(current pendingTransition) bool {
		return current.isResolution || !now.Before(current.firstFlushTime)
	}); len(repeated) > 0 {
		return repeated
	}
	var firings, resolutions []pendingTransition
	firstEndMillis := int64(unresolvedEndMillis)
	for _, current := range pending {
		if !current.isResolution {
			firings = append(firings, current)
		} else if !current.isDeferred(now) || current.awaitsFirstFlush(now) {
			resolutions, firstEndMillis = append(resolutions, current), min(firstEndMillis, current.endMillis)
		}
	}
	firings = slices.DeleteFunc(firings, func(current pendingTransition) bool { return current.endMillis > firstEndMillis })
	if len(firings) > 0 {
		slices.SortStableFunc(firings, compareEpisodes)
		first := firings[0]
		if len(resolutions) == 0 && now.Sub(first.postedStart) >= defaultGroupWait && replayDuration < catchUpSpread {
			return nil
		}
		// The alerts of one rule usually share a notification, after which Alertmanager waits for group_interval.
		count := 1
		for isOneRule := true; count < len(firings); count++ {
			if isOneRule = isOneRule && firings[count].ruleKey == first.ruleKey; !isOneRule && compareEpisodes(firings[count], first) != 0 {
				break
			}
		}
		return firings[:count]
	}
	return slices.DeleteFunc(resolutions, func(current pendingTransition) bool { return current.endMillis > firstEndMillis })
}

// compareEpisodes orders an episode before those that it encloses.
func compareEpisodes(a, b pendingTransition) int {
	return cmp.Or(cmp.Compare(a.startMillis, b.startMillis), cmp.Compare(b.endMillis, a.endMillis))
}
