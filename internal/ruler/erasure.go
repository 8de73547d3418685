package ruler

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

// MaskState masks the body of a record of a group. Labels get the masks of the series from which they come, so an alert
// continues. With masksDefinitions, it also masks what is from the rule file. It returns encodedState itself if nothing
// changes.
func MaskState(masker *redact.Masker, encodedState []byte, masksDefinitions bool) (_ []byte, isChanged bool, _ error) {
	var state groupState
	if err := wire.Unmarshal(encodedState, &state); err != nil {
		return nil, false, err
	}
	unmaskedState := wire.Marshal(state) // Its encoding can differ from that of another release.
	getMasker := func(timeMillis int64) *redact.Masker { return masker.ForResult(timeMillis * int64(time.Millisecond)) }
	const unknownTime = 0 // Of an earlier evaluation.
	state.StaleMarkers, _ = getMasker(unknownTime).MaskPayload(otlp.FormatRemoteWrite1, model.Metrics,
		state.StaleMarkers)
	maskRule := func(rule *ruleState) {
		samplesTime := state.Time
		for index := range rule.Alerts {
			current := &rule.Alerts[index]
			if current.maskValues(getMasker(current.LastTrueAt)); current.ResolvedAt == 0 {
				samplesTime = min(samplesTime, current.LastTrueAt)
			}
		}
		if rule.Error != "" {
			rule.Error, samplesTime = getMasker(state.Time).MaskProse(rule.Error), unknownTime
		}
		rule.Samples, _ = getMasker(samplesTime).MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, rule.Samples)
		if masksDefinitions {
			rule.Key, rule.Query = getMasker(state.Time).MaskIdentifier(rule.Key),
				getMasker(state.Time).MaskProse(rule.Query)
		}
	}
	for _, rules := range [][]ruleState{state.Rules, state.EarlyRules} {
		for index := range rules {
			maskRule(&rules[index])
		}
	}
	if maskedState := wire.Marshal(state); !bytes.Equal(maskedState, unmaskedState) {
		return maskedState, true, nil
	}
	return encodedState, false, nil
}

// maskValues accepts a nil masker.
func (a *alert) maskValues(masker *redact.Masker) {
	maskedLabels, _ := masker.MaskLabels(a.Labels)
	for name, text := range a.Annotations {
		for labelName, value := range a.Labels {
			if maskedValue, exists := maskedLabels[labelName]; exists && maskedValue != value {
				text = strings.ReplaceAll(text, value, maskedValue)
			}
		}
		a.Annotations[name] = masker.MaskProse(text)
	}
	for index, origin := range a.WaitingFor {
		a.WaitingFor[index] = masker.MaskString(origin)
	}
	a.Labels = maskedLabels
}

// continueMaskedAlerts returns previous with a copy of each alert that is in active with more or fewer masks in its
// labels. The copy has those labels, so the alert keeps its start. The original then ends like any other.
func continueMaskedAlerts(maskers []*redact.Masker, previous []alert, active map[string]*alert) []alert {
	formatMaskedKey := func(current *alert) string {
		maskedLabels := current.Labels
		for _, masker := range maskers {
			maskedLabels, _ = masker.WithScope(redact.Scope{}).MaskLabels(maskedLabels)
		}
		return labels.FromMap(maskedLabels).String()
	}
	isKnown := indexUnresolvedAlerts(previous)
	newKeys := slices.DeleteFunc(slices.Collect(maps.Keys(active)), func(key string) bool { return isKnown[key] })
	if len(newKeys) == 0 {
		return previous
	}
	// The series with the former labels stays within the rule's range for a while, so the original can still be active.
	byMaskedKey, byFingerprint := map[string]*alert{}, map[uint32]*alert{}
	for index := range previous {
		if earlier := &previous[index]; earlier.ResolvedAt == 0 {
			if len(maskers) > 0 {
				byMaskedKey[formatMaskedKey(earlier)] = earlier
			}
			// Only this tells the original labels once the masker has gone. Without a mask, a match is a collision.
			if redact.ContainsMask([]byte(formatAlertKey(earlier))) {
				for _, fingerprint := range earlier.Fingerprints {
					byFingerprint[fingerprint] = earlier
				}
			}
		}
	}
	previous = slices.Clip(previous) // It is immutable.
	for _, key := range newKeys {
		current := active[key]
		earlier := byMaskedKey[formatMaskedKey(current)]
		for _, fingerprint := range current.Fingerprints {
			earlier = cmp.Or(earlier, byFingerprint[fingerprint])
		}
		if earlier != nil {
			previous = append(previous, *earlier)
			previous[len(previous)-1].Labels = current.Labels
		}
	}
	return previous
}

// joinMaskedAlerts returns one alert for two unresolved ones whose labels MaskState has made equal. first can be nil.
func joinMaskedAlerts(first, second *alert) *alert {
	if first == nil {
		return second
	}
	if second.ActiveAt < first.ActiveAt || second.ActiveAt == first.ActiveAt && second.LastTrueAt > first.LastTrueAt {
		first, second = second, first
	}
	first.TrueUntil = max(first.TrueUntil, second.TrueUntil)
	first.Fingerprints = joinFingerprints(first.Fingerprints, second.Fingerprints)
	return first
}

// listMaskers returns those of the rules and of the running erasures of the tenant.
func (e *evaluation) listMaskers(ctx context.Context) (maskers []*redact.Masker, err error) {
	if masker := e.options.Control.State().GetMasker(e.group.tenant); masker != nil {
		maskers = append(maskers, masker)
	}
	erasureMaskers, release, err := e.options.AcquireErasureMaskers(ctx, e.group.tenant)
	if err != nil {
		return nil, err
	}
	release()
	return append(maskers, erasureMaskers...), nil
}

// ReloadMaskedGroups restarts the groups of tenant whose last result in memory has a value of masker, so that they load
// its masked record. It returns nil once there is none.
func (s *Service) ReloadMaskedGroups(tenant string, masker *redact.Masker) error {
	s.mutex.Lock()
	var runners []*runner
	if s.tenants[tenant] != nil {
		for _, running := range s.tenants[tenant].byKey {
			runners = append(runners, running)
		}
	}
	s.mutex.Unlock()
	groupCount := 0
	for _, running := range runners {
		if state := running.progress.Load().state; state != nil {
			if _, isChanged, _ := MaskState(masker, wire.Marshal(state), true); isChanged {
				running.cancel()
				groupCount++
			}
		}
	}
	if groupCount > 0 {
		return fmt.Errorf("group_count=%d of its rules have a value in their last result", groupCount)
	}
	return nil
}
