package ruler

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestMaskedStateKeepsAlertsAndSeriesDistinctAndEqual(t *testing.T) {
	var alerts []alert
	for _, user := range []string{"secret-1", "secret-2"} {
		alerts = append(alerts, alert{
			Labels: map[string]string{labels.AlertName: "Declines", "user": user}, Annotations: map[string]string{"summary": user + " fails"},
		})
	}
	samples, _ := encodeSamples(buildAlertSamples(alerts, 1))
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user"}}, []byte("key"))
	data, isChanged, err := MaskState(masker, wire.Marshal(groupState{StaleMarkers: samples,
		Rules: []ruleState{{Samples: samples, Alerts: alerts}}}), true)
	if err != nil || !isChanged || bytes.Contains(data, []byte("secret")) {
		t.Fatalf("MaskState returned %q, %v, %v, expected no value", data, isChanged, err)
	}
	state, _ := decodeState(recordlog.Record{Body: data})
	rule := state.Rules[0]
	if expected, _ := encodeSamples(buildAlertSamples(rule.Alerts, 1)); !bytes.Equal(rule.Samples, expected) ||
		rule.Alerts[0].Labels["user"] == rule.Alerts[1].Labels["user"] {
		t.Errorf("alerts=%+v are equal, or have other labels than samples=%q", rule.Alerts, rule.Samples)
	}
	if _, isChanged, _ := MaskState(masker, data, true); isChanged {
		t.Error("a second pass changed the state")
	}
}

func TestLimitedErasureMasksOnlyTheAlertsOfItsRecords(t *testing.T) {
	const maskedAtMillis = 1000
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "merchant.id"}}, []byte("key"))
	masker = masker.WithQuotedValues([]string{"merchant-11"}).WithScope(redact.Scope{
		Services: []string{"checkout"}, UnmaskedUntil: maskedAtMillis * 1e6, HasAllValues: true,
	})
	for _, testCase := range []struct {
		job, value     string
		timeMillis     int64
		expectedChange bool
	}{
		{"checkout", "merchant-11", maskedAtMillis - 1, true},
		{"shop/checkout", "merchant-11", maskedAtMillis - 1, true},
		{"", "merchant-11", maskedAtMillis - 1, true},
		{"ledger", "merchant-11", maskedAtMillis - 1, false},
		{"", "merchant-77", maskedAtMillis - 1, false},
		{"", "merchant-11", maskedAtMillis, false}, // Its rows are outside the scope, or they would be masked.
	} {
		alerts := []alert{{Labels: map[string]string{"job": testCase.job, "merchant_id": testCase.value},
			LastTrueAt: testCase.timeMillis}}
		samples, _ := encodeSamples(buildAlertSamples(alerts, testCase.timeMillis))
		state := groupState{Time: testCase.timeMillis, Rules: []ruleState{{Samples: samples, Alerts: alerts}}}
		data, isChanged, err := MaskState(masker, wire.Marshal(state), true)
		if err != nil || isChanged != testCase.expectedChange ||
			bytes.Contains(data, []byte(testCase.value)) == isChanged {
			t.Errorf("case=%+v gives state=%q, is_changed=%v and error=%v", testCase, data, isChanged, err)
		}
	}
}

func TestAlertKeepsItsStartWhenItsLabelGetsOrLosesAMask(t *testing.T) {
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user"}}, []byte("key"))
	plainLabels, otherLabels := map[string]string{"user": "a"}, map[string]string{"user": "b"}
	maskedLabels, _ := masker.MaskLabels(plainLabels)
	for _, testCase := range []struct {
		before, after    map[string]string
		expectedActiveAt int64
	}{{plainLabels, maskedLabels, 1}, {maskedLabels, plainLabels, 1}, {plainLabels, plainLabels, 1},
		{otherLabels, maskedLabels, 9}} {
		current := &alert{Labels: testCase.after}
		active := map[string]*alert{formatAlertKey(current): current}
		previous := continueMaskedAlerts([]*redact.Masker{masker},
			[]alert{{Labels: testCase.before, ActiveAt: 1, FiredAt: 1}}, active)
		alerts := slices.DeleteFunc(advanceAlerts(&rulefile.Rule{}, previous, active, 9, func([]*alert) {}),
			func(other alert) bool { return other.ResolvedAt != 0 })
		if len(alerts) != 1 || alerts[0].ActiveAt != testCase.expectedActiveAt ||
			!maps.Equal(alerts[0].Labels, testCase.after) {
			t.Errorf("case=%+v gives the unresolved alerts=%+v", testCase, alerts)
		}
	}
}

// maskedGroup evaluates one rule whose series has the label user.
type maskedGroup struct {
	state   groupState
	maskers []*redact.Masker
}

func (g *maskedGroup) evaluateRule(labelSets ...map[string]string) {
	rule, active := &rulefile.Rule{}, map[string]*alert{}
	rule.For = commonmodel.Duration(time.Millisecond)
	for _, alertLabels := range labelSets {
		current := &alert{Labels: alertLabels, Fingerprints: []uint32{(&Service{}).ComputeFingerprint(alertLabels)}}
		active[formatAlertKey(current)] = current
	}
	g.state.Time++
	previous := continueMaskedAlerts(g.maskers, g.state.indexRules()[""].Alerts, active)
	g.state.Rules = []ruleState{{Alerts: advanceAlerts(rule, previous, active, g.state.Time, func([]*alert) {})}}
}

func TestAlertFiresThroughoutAMaskAndResolvesEachFingerprint(t *testing.T) {
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user"}}, []byte("key"))
	plain := map[string]string{"user": "asha"}
	masked, _ := masker.MaskLabels(plain)
	for _, restartIndex := range []int{-1, 0, 1, 2, 3} {
		var current maskedGroup
		current.evaluateRule(plain)
		current.evaluateRule(plain)
		current.maskers = []*redact.Masker{masker}
		// Both series are in the range for a while. At last an erasure ends, and the value returns.
		for index, labelSets := range [][]map[string]string{{plain, masked}, {plain, masked}, {masked}, {masked, plain}} {
			if index == restartIndex {
				data, _, _ := MaskState(masker, wire.Marshal(current.state), true)
				loaded, _ := decodeState(recordlog.Record{Body: data})
				current.state = *loaded
			}
			if index == 3 {
				current.maskers = nil
			}
			current.evaluateRule(labelSets...)
			firing := slices.DeleteFunc(current.state.listNotifications(), func(other Notification) bool {
				return !other.EndsAt.IsZero() || other.StartsAt.UnixMilli() != 2
			})
			if len(firing) != len(labelSets) {
				t.Fatalf("restart_index=%d: evaluation %d has state=%+v", restartIndex, index, current.state)
			}
		}
		current.evaluateRule(masked)
		data, _, _ := MaskState(masker, wire.Marshal(current.state), true) // The resolution of plain is undelivered.
		loaded, _ := decodeState(recordlog.Record{Body: data})
		current.state = *loaded
		current.evaluateRule()
		transitions := listHistories(current.state.listNotifications())[0].transitions
		if last := transitions[len(transitions)-1]; !slices.Contains(last.EndedFingerprints, (&Service{}).ComputeFingerprint(plain)) {
			t.Errorf("restart_index=%d: resolution=%+v lacks the fingerprint from before the mask", restartIndex, last)
		}
	}
}
