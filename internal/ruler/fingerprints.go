package ruler

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// An incident knows an alert by the fingerprint of its labels, and a mask changes those, also in the stored state. So an
// alert keeps the fingerprint of each label set that it has had, and its resolution ends all of them.

// RemoveAddedLabels returns alertLabels without the names that a notification adds. The result is equal for an alert of a
// rule, and for that alert in a webhook of Alertmanager.
func (s *Service) RemoveAddedLabels(alertLabels map[string]string) labels.Labels {
	addedNames := slices.AppendSeq([]string{TenantLabel}, maps.Keys(s.options.Config.ExternalLabels))
	return labels.NewBuilder(labels.FromMap(alertLabels)).Del(addedNames...).Labels()
}

// ComputeFingerprint returns the value by which incidents tell the alerts with alertLabels from others.
func (s *Service) ComputeFingerprint(alertLabels map[string]string) uint32 {
	return uint32(s.RemoveAddedLabels(alertLabels).Hash())
}

// joinFingerprints returns current, followed by those of earlier that it lacks. It changes neither.
func joinFingerprints(current, earlier []uint32) []uint32 {
	for _, fingerprint := range earlier {
		if !slices.Contains(current, fingerprint) {
			current = append(slices.Clip(current), fingerprint)
		}
	}
	return current
}

// listEndedFingerprints returns those of the resolved alert a that are not in isCurrent, the result of
// indexCurrentFingerprints.
func (a *alert) listEndedFingerprints(isCurrent map[uint32]bool) []uint32 {
	if a.ResolvedAt == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.Fingerprints), func(fingerprint uint32) bool { return isCurrent[fingerprint] })
}

// indexCurrentFingerprints returns those with which the firing alerts of s were last evaluated.
func (s *groupState) indexCurrentFingerprints() map[uint32]bool {
	isCurrent := map[uint32]bool{}
	for _, rule := range s.listAllRules() {
		for _, current := range rule.Alerts {
			if current.FiredAt != 0 && current.ResolvedAt == 0 && len(current.Fingerprints) > 0 {
				isCurrent[current.Fingerprints[0]] = true
			}
		}
	}
	return isCurrent
}
