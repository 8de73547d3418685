package ruler

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

// The erasure has masked the rows at 2 s, so the query of the evaluation at 3 s no longer returns the labels.
func TestLimitedErasureMasksAProjectedAlert(t *testing.T) {
	current := parseRuleSet(t, time.Unix(0, 0),
		"groups: [{name: a, rules: [{alert: A, expr: 'count_over_time(m[3d]) > 0', for: 2s}]}]").groups[0]
	e := &evaluation{group: current, time: time.Unix(3, 0)}
	e.snapshot.RetainedFrom[model.Metrics] = 1
	previous := []alert{{Labels: map[string]string{"merchant": "merchant-11"}, ActiveAt: 1000, LastTrueAt: 1000, TrueUntil: 3000}}
	active := expiryProjection{evaluation: e, rule: current.Rules[0], direction: 1}.projectPresence(t.Context(), nil, previous)
	alerts := advanceAlerts(current.Rules[0], previous, active, e.time.UnixMilli(), func([]*alert) {})
	if len(alerts) != 1 || alerts[0].getState() != rules.StateFiring || alerts[0].FirstFalseAt != 0 {
		t.Fatalf("alerts=%+v, expected one that is true and fires", alerts)
	}
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "merchant"}}, []byte("key"))
	masker = masker.WithQuotedValues([]string{"merchant-11"}).WithScope(redact.Scope{
		Services: []string{"checkout"}, UnmaskedUntil: 2e9, HasAllValues: true,
	})
	data, _, err := MaskState(masker, wire.Marshal(groupState{Time: 3000, Rules: []ruleState{{Alerts: alerts}}}), false)
	if err != nil || bytes.Contains(data, []byte("merchant-11")) {
		t.Errorf("MaskState returned %q and error=%v, expected no value", data, err)
	}
}

// The projections have read the records since 10 s. The direction is zero, as after a raise of the retention.
func TestProjectionAppliesOnlyOnceItsRecordsCanHaveExpired(t *testing.T) {
	current := parseRuleSet(t, time.Unix(0, 0), "groups: [{name: a, rules: [{alert: A, expr: 'count_over_time(m[1m]) > 0'}]}]").groups[0]
	for retainedFrom, isDecided := range map[int64]bool{5e9: false, 15e9: true} {
		e := &evaluation{group: current, time: time.Unix(40, 0)}
		e.snapshot.RetainedFrom[model.Metrics] = retainedFrom
		projection, previous := expiryProjection{evaluation: e, rule: current.Rules[0]}, []alert{{FiredAt: 1, TrueUntil: 70_000}}
		alerts := advanceAlerts(projection.rule, previous, projection.projectPresence(t.Context(), nil, previous), 40_000, func([]*alert) {})
		if isKept := alerts[0].ResolvedAt == 0; isKept != isDecided || isKept != (alerts[0].TrueUntil != 0) {
			t.Errorf("retained_from=%d gives alert=%+v", retainedFrom, alerts[0])
		}
		samples, falseUntil := projection.projectAbsence(t.Context(), promql.Vector{{F: 1}}, 70_000)
		if isFalse := len(samples) == 0; isFalse != isDecided || isFalse != (falseUntil != 0) {
			t.Errorf("retained_from=%d gives samples=%v and false_until=%d", retainedFrom, samples, falseUntil)
		}
	}
}

func TestProjectionKeepsNoAlertWithAnErasedValue(t *testing.T) {
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "email"}}, []byte("key"))
	erased := map[string]string{"email": "a@example.com"}
	active := map[string]*alert{
		"projected": {Labels: erased, LastTrueAt: 1}, "queried": {Labels: erased}, "unrelated": {Labels: map[string]string{"job": "a"}, LastTrueAt: 1},
	}
	if removeMaskedProjections([]*redact.Masker{masker}, active); len(active) != 2 || active["projected"] != nil || erased["email"] != "a@example.com" {
		t.Errorf("active=%v and labels=%v, expected only the projected alert to be removed", active, erased)
	}
}

func TestProjectionKeepsAnAlertWhoseAnnotationIsMasked(t *testing.T) {
	masker, _ := redact.Compile([]redact.Rule{{Pattern: `\w+@example\.org`}}, []byte("key"))
	const summary = "Write to oncall@example.org"
	previousAnnotations := map[string]string{"summary": summary, "team": "payments"}
	active := map[string]*alert{"projected": {Labels: map[string]string{"job": "a"}, Annotations: previousAnnotations, LastTrueAt: 1}}
	removeMaskedProjections([]*redact.Masker{masker}, active)
	expected := map[string]string{"summary": masker.MaskProse(summary), "team": "payments"}
	if len(active) != 1 || !maps.Equal(active["projected"].Annotations, expected) || expected["summary"] == summary {
		t.Errorf("active=%v, expected the alert with annotations=%v", active, expected)
	}
	if previousAnnotations["summary"] != summary {
		t.Errorf("annotations=%v of the previous state have changed", previousAnnotations)
	}
}
