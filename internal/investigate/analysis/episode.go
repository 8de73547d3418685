package analysis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A record keeps up to maxEndedCount episodes that have ended within maxEndedAge.
	maxEndedCount = 64
	maxEndedAge   = 26 * time.Hour
	// An episode of minEstablishedAge that minEstablishedCount ticks have found outlasts maxMissedCount ticks that
	// neither find nor end it.
	minEstablishedAge, minEstablishedCount, maxMissedCount = 30 * time.Second, 3, 6
)

// Episode is one fault, from its onset to its end.
type Episode struct {
	// ID stays the same between ticks, also if the diagnosis is refined.
	ID string
	// Times ends at the tick while the episode is ongoing.
	Times    model.TimeRange
	HasEnded bool
	// Diagnosis is that of the last tick at which the episode was ongoing. Its Links are the members.
	Diagnosis *attribution.Diagnosis
	// Findings is Content.Fleet, or else the part that Diagnosis refers to of those of an earlier tick or of a retest.
	Findings *Findings
	// Levels measures the fault before and after its onset. It is nil if either level is unknown.
	Levels *Levels
	// FoundCount is the number of ticks that have found the episode, and MissedCount that of the ticks since the last.
	FoundCount, MissedCount int
	// AgreedNanos is the end of the window of the first of the consecutive searches that have found the same cause.
	AgreedNanos int64
}

// Levels is the two values of a figure.
type Levels struct{ Baseline, Current float64 }

// HasMember reports whether a symptom of service belongs to e.
func (e *Episode) HasMember(service string) bool {
	_, isVictim := e.Diagnosis.Victims[service]
	return isVictim ||
		slices.ContainsFunc(e.Diagnosis.Links, func(link localize.Link) bool { return link.Service == service })
}

// continues reports whether e is the same fault as earlier, an episode of the previous tick.
func (e *Episode) continues(earlier *Episode) bool {
	return e.Times.Overlaps(earlier.Times) && (e.Diagnosis.Service == earlier.Diagnosis.Service ||
		e.HasMember(earlier.Diagnosis.GetSymptom().Service) && !e.succeeds(earlier))
}

// succeeds reports whether e has taken over a symptom of earlier after the recovery of its origin.
func (e *Episode) succeeds(earlier *Episode) bool {
	return slices.ContainsFunc(e.Diagnosis.Links, func(link localize.Link) bool {
		return link.HasNewOrigin && link.Service == earlier.Diagnosis.GetSymptom().Service &&
			e.Findings.Timeline.Cells[link.Cells.First].Start-earlier.Times.Start >= int64(localize.MinPhaseDuration)
	})
}

func (c *Content) hasContinuation(earlier *Episode) bool {
	return slices.ContainsFunc(c.Episodes, func(episode *Episode) bool { return episode.continues(earlier) })
}

// ListMissingEpisodes returns the ongoing episodes of previous, which can be nil, that c has not found.
func (c *Content) ListMissingEpisodes(previous *Record) []*Episode {
	if previous == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(previous.Episodes), func(earlier *Episode) bool {
		return earlier.HasEnded || c.hasContinuation(earlier)
	})
}

// TrackEpisodes gives IDs to c.Episodes, which the search has found, and appends the episodes of previous that go on,
// or that have ended after retainedFromNanos. previous can be nil. retests are searches of the services of the missing
// episodes, which need less evidence than the fleet.
func (c *Content) TrackEpisodes(previous *Record, retests []*Content, retainedFromNanos int64) {
	var earlier []*Episode
	if c.ObservedFromNanos = c.Current.Start; previous != nil {
		earlier = previous.Episodes
		if previous.Current.End >= c.Current.Start {
			c.ObservedFromNanos = min(previous.ObservedFromNanos, c.Current.Start)
		}
	}
	searches := append([]*Content{c}, retests...)
	for _, retest := range retests {
		for _, episode := range retest.Episodes {
			if slices.ContainsFunc(c.ListMissingEpisodes(previous), episode.continues) && !c.hasContinuation(episode) {
				c.Episodes = append(c.Episodes, trimFindings(episode))
			}
		}
	}
	for _, episode := range earlier {
		if !episode.HasEnded && c.canKeep(episode) && findEnd(episode, searches) == 0 {
			c.removeDilutedContinuation(episode)
		}
	}
	c.assignIDs(earlier)
	var ended []*Episode
	for _, episode := range slices.DeleteFunc(slices.Clone(earlier), c.hasContinuation) {
		switch endNanos := findEnd(episode, searches); {
		case episode.HasEnded:
			ended = append(ended, episode)
		case endNanos != 0:
			ended = append(ended, endEpisode(episode, endNanos))
		case c.canKeep(episode):
			missed := trimFindings(episode)
			missed.Times.End, missed.MissedCount = c.Current.End, episode.MissedCount+1
			c.Episodes = append(c.Episodes, missed)
		}
	}
	slices.SortStableFunc(ended, func(left, right *Episode) int { return cmp.Compare(right.Times.End, left.Times.End) })
	for index, episode := range ended {
		if index < maxEndedCount && episode.Times.End > c.Current.End-int64(maxEndedAge) &&
			episode.Times.Start >= retainedFromNanos {
			c.Episodes = append(c.Episodes, episode)
		} else { // The time of a dropped episode must not pass for a healthy one.
			c.ObservedFromNanos = max(c.ObservedFromNanos, min(episode.Times.End, c.Current.Start))
		}
	}
}

// canKeep reports whether episode, an ongoing one of the previous tick, goes on although the search of c lacks it.
func (c *Content) canKeep(episode *Episode) bool {
	return episode.FoundCount >= minEstablishedCount && episode.MissedCount < maxMissedCount &&
		episode.Times.End >= c.Current.Start && !episode.isYoung() && !episode.CanBeBurst()
}

// removeDilutedContinuation removes the only episode of c that continues earlier, if that hasLostSegmentOf it.
func (c *Content) removeDilutedContinuation(earlier *Episode) {
	continues := func(episode *Episode) bool { return episode.continues(earlier) }
	index := slices.IndexFunc(c.Episodes, continues)
	if index >= 0 && c.Episodes[index].hasLostSegmentOf(earlier) && !slices.ContainsFunc(c.Episodes[index+1:], continues) {
		c.Episodes = slices.Delete(c.Episodes, index, index+1)
	}
}

// hasLostSegmentOf reports whether e blames the whole service of which earlier blames one attribute value, and its spans
// are no worse. The sample of e has then had too few bad requests. A fault that spreads beyond the value grows.
func (e *Episode) hasLostSegmentOf(earlier *Episode) bool {
	const maxGrowth = 2
	diagnosis, known := e.Diagnosis, earlier.Diagnosis
	if known.Separator == nil || known.Shared != nil || diagnosis.Kind != attribution.KindService ||
		diagnosis.Service != known.Service {
		return false
	}
	return !slices.ContainsFunc(diagnosis.Links, func(link localize.Link) bool {
		return link.IsTraceable() && link.Evidence >= detect.ClearEvidence &&
			!slices.ContainsFunc(known.Links, func(other localize.Link) bool {
				return other.Service == link.Service && other.Kind == link.Kind && link.Effect <= maxGrowth*other.Effect
			})
	})
}

// assignIDs gives each of c.Episodes the ID of the one of earlier that it continues, or else a new one. If an episode
// has split, the part with the same service keeps the ID.
func (c *Content) assignIDs(earlier []*Episode) {
	unassigned := slices.Clone(earlier)
	for _, needsSameService := range [...]bool{true, false} {
		for _, episode := range c.Episodes {
			index := slices.IndexFunc(unassigned, func(other *Episode) bool {
				hasSameService := other.Diagnosis.Service == episode.Diagnosis.Service
				return episode.continues(other) && (hasSameService || !needsSameService)
			})
			if episode.ID == "" && index >= 0 {
				episode.ID, episode.FoundCount = unassigned[index].ID, unassigned[index].FoundCount
				unassigned = slices.Delete(unassigned, index, index+1)
			}
		}
	}
	for rank, episode := range c.Episodes {
		hash := xxh3.HashString(fmt.Sprint(episode.Diagnosis.Service, c.Current.End, rank))
		episode.ID, episode.FoundCount = cmp.Or(episode.ID, fmt.Sprintf("%016x", hash)), episode.FoundCount+1
	}
}

// findEnd returns the time at which the first of searches has seen the symptom of episode end, or 0.
func findEnd(episode *Episode, searches []*Content) int64 {
	fault := episode.Diagnosis.GetSymptom()
	for _, search := range searches {
		for _, symptom := range search.Ended {
			times := search.Fleet.Timeline.GetTimes(symptom.Cells)
			if symptom.Service == fault.Service && symptom.Kind == fault.Kind && times.Overlaps(episode.Times) {
				return min(times.End, episode.Times.End)
			}
		}
	}
	return 0
}

// endEpisode returns a deep copy of episode, which is part of a decoded record, with symptoms that end at endNanos.
func endEpisode(episode *Episode, endNanos int64) *Episode {
	data, _ := (&Content{Episodes: []*Episode{trimFindings(episode)}}).Encode() // It has been encoded before.
	content, _ := codec.Decode(data)
	ended := content.Episodes[0]
	ended.divideLastCell()
	ended.HasEnded, ended.Times.End = true, endNanos
	for _, link := range ended.Diagnosis.Links {
		endCell := ended.Findings.Timeline.FindCell(link.Cells, endNanos)
		link.IsOngoing, link.Cells.End = false, max(endCell, link.Cells.First+1)
	}
	return ended
}

// trimFindings returns a copy of episode with only the findings of the services that its report can name.
func trimFindings(episode *Episode) *Episode {
	isNamed := listNamedServices(episode.Diagnosis)
	trimmed, findings := *episode, *episode.Findings
	findings.Services = slices.DeleteFunc(slices.Clone(findings.Services), func(service *detect.Findings) bool {
		return !isNamed[service.Service]
	})
	trimmed.Findings, trimmed.Diagnosis = &findings, new(*episode.Diagnosis)
	trimmed.Diagnosis.Victims = maps.Clone(episode.Diagnosis.Victims)
	for service := range trimmed.Diagnosis.Victims {
		trimmed.Diagnosis.Victims[service] = nil // The symptoms would need the findings of most of the fleet.
	}
	return &trimmed
}

func listNamedServices(diagnosis *attribution.Diagnosis) map[string]bool {
	isNamed := map[string]bool{diagnosis.Service: true, diagnosis.Candidate.Service: true}
	for _, link := range diagnosis.Links {
		isNamed[link.Service] = true
	}
	for _, callPath := range diagnosis.CallPaths {
		isNamed[callPath.Service], isNamed[callPath.Symptom.Service] = true, true
	}
	for _, trigger := range diagnosis.Triggers {
		isNamed[trigger.Service] = true
	}
	symptoms := []*detect.Symptom{diagnosis.Mechanism, diagnosis.Outcome}
	if load := diagnosis.Load; load != nil {
		for _, flow := range load.Flows {
			symptoms = append(symptoms, &flow.Symptom)
		}
		if load.Cache != nil {
			symptoms = append(symptoms, load.Cache.Failures, load.Cache.Metric)
		}
	}
	for _, symptom := range symptoms {
		if symptom != nil {
			isNamed[symptom.Service] = true
		}
	}
	return isNamed
}
