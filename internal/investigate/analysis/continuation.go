package analysis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A continuation is the Content of a tick that has found the faults of the last search to go on, and nothing new. It
// keeps all of that search's diagnoses or none, because each depends on the others: a change can be the side effect of
// another cause, or share a machine with it. A review is a search beside the ticks, which the next one continues.

const (
	// The causes are settled once the searches of minSettledNanos agree, and each is minSettledAgeNanos old. The
	// samples at an onset are then complete.
	minSettledNanos, minSettledAgeNanos = int64(20 * time.Second), int64(time.Minute)
	// A review is due after half of the time for which the searches have agreed, within these bounds.
	minReviewNanos, maxReviewNanos = int64(20 * time.Second), int64(time.Minute)
	// maxContinuationNanos limits the age of a search that is continued, in case its reviews fail.
	maxContinuationNanos = int64(3 * time.Minute)
	// recentOnsetNanos is the time before the end of a search in which an onset can have been too recent for it.
	recentOnsetNanos = int64(time.Minute)
)

// ListOngoingEpisodes returns them by rank.
func (c *Content) ListOngoingEpisodes() []*Episode {
	return slices.DeleteFunc(slices.Clone(c.Episodes), func(episode *Episode) bool { return episode.HasEnded })
}

// DateSearch sets the SearchedNanos and the AgreedNanos of c, the result of a search that follows previous or nil.
func (c *Content) DateSearch(previous *Record) {
	earlierByCause := map[string]*Episode{}
	if previous != nil {
		for _, earlier := range previous.ListOngoingEpisodes() {
			earlierByCause[earlier.describeCause()] = earlier
		}
	}
	episodes, agreedCount := c.ListOngoingEpisodes(), 0
	for _, episode := range episodes {
		episode.AgreedNanos = c.Current.End
		if earlier := earlierByCause[episode.describeCause()]; earlier != nil {
			episode.AgreedNanos, agreedCount = min(earlier.AgreedNanos, c.Current.End), agreedCount+1
		}
	}
	c.SearchedNanos, c.AgreedNanos = c.Current.End, c.Current.End
	if previous != nil && agreedCount == max(len(episodes), len(earlierByCause)) {
		c.AgreedNanos = min(previous.AgreedNanos, c.AgreedNanos)
	}
}

func (e *Episode) describeCause() string {
	return fmt.Sprintf("%s %q %s %v", e.ID, e.Diagnosis.Service, e.Diagnosis.Kind, e.Diagnosis.ListAttributes())
}

// isWeak reports whether the evidence of e varies around the threshold of detection, so that searches disagree on it.
func (e *Episode) isWeak() bool { return e.Diagnosis.GetSymptom().Evidence < detect.ClearEvidence }

// CanContinue reports whether a tick whose window ends at endNanos may continue c: all of its causes are old, and the
// searches have agreed on at least half. The others only hasten the review, because small faults reach the threshold
// one by one for minutes. If a search is so slow that the record would expire, any causes are continued.
func (c *Content) CanContinue(endNanos int64) bool {
	episodes, settledCount := c.ListOngoingEpisodes(), 0
	for _, episode := range episodes {
		isOld := c.SearchedNanos-episode.Times.Start >= minSettledAgeNanos
		if !isOld && !c.IsSearchSlow || episode.MissedCount >= maxMissedCount {
			return false
		} else if c.IsSearchSlow || episode.MissedCount == 0 && c.SearchedNanos-episode.AgreedNanos >= minSettledNanos {
			settledCount++
		}
	}
	return 2*settledCount >= max(len(episodes), 1) && endNanos-c.SearchedNanos <= maxContinuationNanos
}

// IsReviewDue reports whether c is a continuation whose search should be repeated.
func (c *Content) IsReviewDue() bool {
	return c.Current.End-c.SearchedNanos >= min(max((c.SearchedNanos-c.AgreedNanos)/2, minReviewNanos), maxReviewNanos)
}

// IsRecent reports whether an onset in times can have been too late for the last search.
func (c *Content) IsRecent(times model.TimeRange) bool {
	return times.End > c.SearchedNanos-recentOnsetNanos
}

// CanBeNew reports whether symptom, whose cells are those of timeline, can be of a fault that began too late for the
// last search. A weak fault with an earlier onset is left to the next review.
func (r *Record) CanBeNew(timeline *changepoint.Timeline, symptom *detect.Symptom) bool {
	if !symptom.IsOngoing || symptom.IsWarning || symptom.CanBeLate ||
		!r.IsRecent(timeline.Cells[symptom.Cells.First]) {
		return false
	}
	searched := r.GetService(symptom.Service)
	switch {
	case searched == nil:
		return true
	case !r.isDegraded(symptom.Service):
	case symptom.Evidence < detect.ClearEvidence && !symptom.IsEscalation:
		return false // The weaker signs of a fault appear one by one.
	case !searched.HasDetails && !symptom.IsOwn && !localize.IsLocal(symptom) &&
		timeline.Cells[symptom.Cells.First].Start < r.SearchedNanos-summary.BucketNanos:
		return false // The search has left this victim to others with the same origin, and would again.
	}
	knownSymptoms := searched.Symptoms
	if symptom.IsEscalation {
		knownSymptoms = searched.Escalations
	}
	isKnown := slices.ContainsFunc(knownSymptoms, func(known detect.Symptom) bool {
		return known.IsSelected && known.IsOngoing && known.HasSameSeries(symptom) &&
			r.Fleet.Timeline.GetTimes(known.OnsetCells).End+recentOnsetNanos >= timeline.Cells[symptom.Cells.First].Start
	})
	return !isKnown && !r.isInherited(symptom)
}

// HasEstablishedFault reports whether service has an ongoing sign, or is part of an ongoing episode, that is no longer
// young.
func (r *Record) HasEstablishedFault(service string) bool {
	isEstablished := func(sign Sign) bool {
		return sign.IsOngoing && sign.Times.End-sign.Times.Start >= int64(minEstablishedAge)
	}
	return slices.ContainsFunc(r.Signs[service], isEstablished) ||
		slices.ContainsFunc(r.Episodes, func(episode *Episode) bool {
			return episode.affects(service) && !episode.isYoung()
		})
}

// CountEstablishedVictims sums the victims of the ongoing episodes that are no longer young.
func (c *Content) CountEstablishedVictims() (count int) {
	for _, episode := range c.ListOngoingEpisodes() {
		if !episode.isYoung() {
			count += len(episode.Diagnosis.Victims)
		}
	}
	return count
}

func (e *Episode) isYoung() bool { return e.Times.End-e.Times.Start < int64(minEstablishedAge) }

func (e *Episode) affects(service string) bool {
	return !e.HasEnded && (e.Diagnosis.Service == service || e.HasMember(service))
}

// isDegraded reports whether service is the cause or a member of an ongoing episode.
func (r *Record) isDegraded(service string) bool {
	return slices.ContainsFunc(r.Episodes, func(episode *Episode) bool { return episode.affects(service) })
}

// isInherited reports whether the calls to degraded services account for symptom.
func (r *Record) isInherited(symptom *detect.Symptom) bool {
	const minShare = 0.7
	isDegraded := func(peer string) bool {
		return r.isDegraded(r.scopes[r.Fleet].ResolvePeerName(symptom.Service, peer))
	}
	if symptom.IsOwn || localize.IsLocal(symptom) {
		return false
	} else if symptom.Degradation == nil {
		return symptom.IsOutbound && isDegraded(symptom.Peer)
	}
	var inheritedExcess float64
	for peer, excess := range symptom.Degradation.Calls {
		if isDegraded(peer) {
			inheritedExcess += excess
		}
	}
	return inheritedExcess >= minShare*symptom.Degradation.Requests
}

// CheckFault reports what findings, which are newer ones of the service that shows e, say of its fault. Their records
// have been delivered through deliveredNanos. Both results are false if they are too few to tell.
func (e *Episode) CheckFault(findings *detect.Findings, deliveredNanos int64) (isGoingOn, hasEnded bool) {
	const maxQuietNanos = int64(30 * time.Second)
	fault := e.Diagnosis.GetSymptom()
	symptoms := selectMeasurements(findings, fault)
	isOngoing := func(symptom detect.Symptom) bool { return symptom.IsOngoing }
	switch {
	case findings.RetiredFailures.End > e.Times.Start, len(symptoms) > 0 && !slices.ContainsFunc(symptoms, isOngoing):
		return false, true
	case len(symptoms) == 0:
		return e.isWeak(), false
	}
	return slices.ContainsFunc(symptoms, func(symptom detect.Symptom) bool {
		return symptom.IsOngoing &&
			(symptom.LikelyEnd == 0 || symptom.LikelyEnd+symptom.IntervalNanos >= deliveredNanos-maxQuietNanos)
	}), false
}

// selectMeasurements returns the symptoms of findings with the series of fault or, without any, with its degradation.
func selectMeasurements(findings *detect.Findings, fault *detect.Symptom) []detect.Symptom {
	symptoms := slices.DeleteFunc(slices.Clone(findings.Symptoms), func(symptom detect.Symptom) bool {
		return !symptom.HasSameSeries(fault)
	})
	if len(symptoms) > 0 {
		return symptoms
	}
	return slices.DeleteFunc(slices.Clone(findings.Symptoms), func(symptom detect.Symptom) bool {
		isOfCalls := symptom.Kind == fault.Kind && symptom.Degradation != nil &&
			symptom.Degradation.Calls[fault.Peer] > 0
		return !symptom.CanDate(fault) && (!fault.IsOutbound || !isOfCalls)
	})
}

// Continue returns the continuation of c for the window current. It shares the findings and the diagnoses, whose
// ongoing symptoms last as long as the last cell of their timeline. signs replace those of their services.
func (c *Content) Continue(current model.TimeRange, signs map[string][]Sign) *Content {
	extended := map[*Findings]*Findings{}
	timelines := map[*changepoint.Timeline]*changepoint.Timeline{}
	extendFindings := func(findings *Findings) *Findings {
		if timelines[findings.Timeline] == nil {
			timeline := *findings.Timeline
			timeline.Cells = slices.Clone(timeline.Cells)
			last := &timeline.Cells[len(timeline.Cells)-1]
			last.End, timelines[findings.Timeline] = max(last.End, current.End), &timeline
		}
		if extended[findings] == nil {
			extended[findings] = new(*findings)
			extended[findings].Timeline = timelines[findings.Timeline]
		}
		return extended[findings]
	}
	next := *c
	next.IsContinuation = true
	next.Current, next.Fleet, next.Episodes = current, extendFindings(c.Fleet), slices.Clone(c.Episodes)
	for index, episode := range next.Episodes {
		if !episode.HasEnded {
			continued := *episode
			continued.Times.End, continued.Findings = current.End, extendFindings(episode.Findings)
			if episode.MissedCount > 0 {
				continued.MissedCount++
			}
			next.Episodes[index] = &continued
		}
	}
	next.Signs = make(map[string][]Sign, len(c.Signs)+len(signs))
	for service, earlier := range c.Signs {
		next.Signs[service] = slices.Clone(earlier)
		for index, sign := range earlier {
			if sign.IsOngoing {
				next.Signs[service][index].Times.End = max(sign.Times.End, current.End)
			}
		}
	}
	maps.Copy(next.Signs, signs)
	return &next
}

// SetDeliveryGaps replaces c.DeliveryGaps. sharedOmissions hold for the causes of any scope.
func (c *Content) SetDeliveryGaps(notes, omissions, sharedOmissions []string) {
	added := slices.Concat(notes, omissions, sharedOmissions)
	replaceGaps := func(gaps, replacements []string) []string {
		gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap string) bool {
			return slices.Contains(c.DeliveryGaps, gap) && !slices.Contains(added, gap)
		})
		for _, gap := range replacements {
			if !slices.Contains(gaps, gap) {
				gaps = append(gaps, gap)
			}
		}
		return gaps
	}
	c.Notes, c.SharedNotes = replaceGaps(c.Notes, notes), replaceGaps(c.SharedNotes, sharedOmissions)
	c.Omissions, c.DeliveryGaps = replaceGaps(c.Omissions, slices.Concat(omissions, sharedOmissions)), added
}

// divideLastCell replaces the last cell of the timeline of e, which a continuation can have extended, by cells of 10 s.
// e must share neither its timeline nor its links.
func (e *Episode) divideLastCell() {
	timeline := e.Findings.Timeline
	cellCount := len(timeline.Cells)
	for last := timeline.Cells[cellCount-1]; last.End-last.Start > summary.BucketNanos; {
		last.Start += summary.BucketNanos
		timeline.Cells[len(timeline.Cells)-1].End = last.Start
		timeline.Cells = append(timeline.Cells, last)
	}
	for _, link := range e.Diagnosis.Links {
		if link.Cells.End == cellCount {
			link.Cells.End = len(timeline.Cells)
		}
	}
}
