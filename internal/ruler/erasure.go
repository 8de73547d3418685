package ruler

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

// MaskState masks the body of a record of a group. Labels get the masks of the series from which they come, so an alert
// continues. It returns encodedState itself if nothing changes.
func MaskState(masker *redact.Masker, encodedState []byte) (_ []byte, isChanged bool, _ error) {
	var state groupState
	if err := wire.Unmarshal(encodedState, &state); err != nil {
		return nil, false, err
	}
	unmaskedState := wire.Marshal(state) // Its encoding can differ from that of another release.
	masker = masker.WithScope(redact.Scope{})
	state.StaleMarkers, _ = masker.MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, state.StaleMarkers)
	for index := range state.Rules {
		rule := &state.Rules[index]
		rule.Samples, _ = masker.MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, rule.Samples)
		rule.Key, rule.Query, rule.Error = masker.MaskIdentifier(rule.Key), masker.MaskString(rule.Query), masker.MaskProse(rule.Error)
		for index := range rule.Alerts {
			rule.Alerts[index].maskValues(masker)
		}
	}
	if maskedState := wire.Marshal(state); !bytes.Equal(maskedState, unmaskedState) {
		return maskedState, true, nil
	}
	return encodedState, false, nil
}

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
			if _, isChanged, _ := MaskState(masker, wire.Marshal(state)); isChanged {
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
