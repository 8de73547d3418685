package ruler

import (
	"bytes"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/redact"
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
	data, isChanged, err := MaskState(masker, wire.Marshal(groupState{StaleMarkers: samples, Rules: []ruleState{{Samples: samples, Alerts: alerts}}}))
	if err != nil || !isChanged || bytes.Contains(data, []byte("secret")) {
		t.Fatalf("MaskState returned %q, %v, %v, expected no value", data, isChanged, err)
	}
	state, _ := decodeState(recordlog.Record{Body: data})
	rule := state.Rules[0]
	if expected, _ := encodeSamples(buildAlertSamples(rule.Alerts, 1)); !bytes.Equal(rule.Samples, expected) ||
		rule.Alerts[0].Labels["user"] == rule.Alerts[1].Labels["user"] {
		t.Errorf("alerts=%+v are equal, or have other labels than samples=%q", rule.Alerts, rule.Samples)
	}
	if _, isChanged, _ := MaskState(masker, data); isChanged {
		t.Error("a second pass changed the state")
	}
}
