package ruler

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

const (
	maxRuleAlertCount = 10_000
	minRuleAlertBytes = 2 << 10 // About one alert, which costs as much as the overflow alert that would replace it.
	overflowLabel     = "epochstore_overflow"
)

// alertQuota limits the new alerts of one evaluation of a rule. It admits every known alert, so that none resolves
// for lack of space.
type alertQuota struct {
	isKnown   map[string]bool // By formatAlertKey.
	freeCount int
	freeBytes int64
}

// getAlertLimitBytes returns the size that the alerts of the current rule can reach. The later rules keep their
// previous sizes. An eighth of the limit stays free for rules that grow, also in other groups; an alerting rule can
// take only a sixteenth of what remains of that.
func (e *evaluation) getAlertLimitBytes() int64 {
	availableBytes, reservedBytes := e.freeBytes-e.laterBytes, min(maxGroupBytes, e.options.MemoryBytes)/8
	return max(availableBytes-reservedBytes, availableBytes/16, minRuleAlertBytes)
}

func (e *evaluation) newAlertQuota(previous []alert) *alertQuota {
	quota := &alertQuota{isKnown: indexUnresolvedAlerts(previous), freeBytes: e.getAlertLimitBytes()}
	quota.freeCount = maxRuleAlertCount - len(quota.isKnown)
	for index := range previous {
		if e.isRequired(&previous[index]) {
			quota.freeBytes -= previous[index].estimateResultBytes()
		}
	}
	return quota
}

// estimateResultBytes includes the samples of a.
func (a *alert) estimateResultBytes() int64 {
	const sampleCount, sampleOverheadBytes, labelOverheadBytes = 2, 80, 10
	sampleBytes := sampleOverheadBytes
	for name, value := range a.Labels {
		sampleBytes += labelOverheadBytes + len(name) + len(value)
	}
	return a.getSizeBytes() + int64(sampleCount*sampleBytes)
}

// canAdmit is false if admitAlert would refuse an alert of any size.
func (q *alertQuota) canAdmit(key string) bool {
	return q.isKnown[key] || q.freeCount > 0 && q.freeBytes > 0
}

func (q *alertQuota) admitAlert(key string, current *alert) bool {
	if q.isKnown[key] {
		return true
	}
	q.freeCount, q.freeBytes = q.freeCount-1, q.freeBytes-current.estimateResultBytes()
	return q.freeCount >= 0 && q.freeBytes >= 0
}

// newOverflowAlert has the name and the constant labels of rule, so that it is routed like the alerts that it replaces.
func newOverflowAlert(rule *rulefile.Rule, omittedCount int) *alert {
	overflow := &alert{Labels: map[string]string{}, Value: float64(omittedCount), Annotations: map[string]string{
		"summary": fmt.Sprintf("%d further alerts of this rule exceed its limit of alerts or of memory.", omittedCount),
	}}
	for name, text := range rule.Labels {
		if text != "" && !isTemplate(text) {
			overflow.Labels[name] = text
		}
	}
	overflow.Labels[labels.AlertName], overflow.Labels[overflowLabel] = rule.Alert, "true"
	return overflow
}

func isTemplate(text string) bool { return strings.Contains(text, "{{") }
