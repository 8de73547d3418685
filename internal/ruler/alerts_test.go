package ruler

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/ruler/templates"
)

func TestEpisodeStaysUntilItIsDelivered(t *testing.T) {
	var alerts []alert
	for index, step := range []struct {
		isActive        bool
		forDuration     time.Duration
		deliveredMillis int64
		expected        string // The FiredAt and ResolvedAt of each episode.
	}{
		{true, 0, 0, "[[1 0]]"}, {false, 0, 0, "[[1 2]]"}, {true, 0, 0, "[[1 2] [3 0]]"}, {true, 0, 3, "[[3 0]]"},
		{true, time.Hour, 4, "[[3 5] [0 0]]"}, {false, time.Hour, 4, "[[3 5]]"},
	} {
		e := &evaluation{time: time.UnixMilli(int64(index + 1)), delivered: deliveryTimes{9, step.deliveredMillis}}
		rule, active := &rulefile.Rule{}, map[string]*alert{}
		if rule.For = commonmodel.Duration(step.forDuration); step.isActive {
			active[formatAlertKey(&alert{})] = &alert{}
		}
		alerts = e.pruneAlerts(advanceAlerts(rule, alerts, active, e.time.UnixMilli(), func([]*alert) {}), true)
		var times [][2]int64
		for _, current := range alerts {
			times = append(times, [2]int64{current.FiredAt, current.ResolvedAt})
		}
		if fmt.Sprint(times) != step.expected {
			t.Fatalf("step %d has episodes=%v, expected %s", index, times, step.expected)
		}
	}
}

func TestRuleAboveItsLimitKeepsKnownAlertsAndCountsTheRest(t *testing.T) {
	rule := &rulefile.Rule{Rule: rulefmt.Rule{Alert: "Down", Labels: map[string]string{"severity": "page"}}}
	for _, testCase := range []struct {
		sampleCount, expectedCount int
		freeBytes                  int64
	}{{maxRuleAlertCount, maxRuleAlertCount, maxGroupBytes}, {20_000, maxRuleAlertCount, maxGroupBytes}, {50, 1, 0}} {
		samples := make(promql.Vector, testCase.sampleCount)
		for index := range samples {
			samples[index].Metric = labels.FromStrings("instance", fmt.Sprint(len(samples)-index))
		}
		known := alert{Labels: map[string]string{"alertname": "Down", "severity": "page", "instance": "1"}} // The last.
		expander := alertExpander{rule: rule, compiled: map[string]templates.Template{}}
		e := &evaluation{Service: &Service{options: Options{MemoryBytes: maxGroupBytes}}, freeBytes: testCase.freeBytes}
		quota := e.newAlertQuota([]alert{known})
		active, err := expander.expandSamples(t.Context(), samples, quota)
		omittedCount := 0
		if overflow := active[`{alertname="Down", epochstore_overflow="true", severity="page"}`]; overflow != nil {
			omittedCount = int(overflow.Value)
		}
		if err != nil || active[formatAlertKey(&known)] == nil || omittedCount != len(samples)-testCase.expectedCount ||
			len(active) != testCase.expectedCount+min(omittedCount, 1) {
			t.Errorf("case=%+v: alert_count=%d, omitted_count=%d and error=%v", testCase, len(active), omittedCount, err)
		}
	}
}

func TestLargeAlertingRulesLeaveMemoryToLaterRules(t *testing.T) {
	const memoryBytes = 16 << 20
	newSamples := func(count int) (samples promql.Vector) {
		for index := range count {
			samples = append(samples, promql.Sample{Metric: labels.FromStrings("instance", fmt.Sprint(index))})
		}
		return samples
	}
	for _, laterBytes := range []int64{0, memoryBytes / 2} {
		e := &evaluation{
			Service: &Service{options: Options{MemoryBytes: memoryBytes}}, group: &group{}, series: seriesSet{},
			overlay: promquery.Overlay{}, freeBytes: memoryBytes, laterBytes: laterBytes,
		}
		for index, sampleCount := range append(slices.Repeat([]int{12_000}, 6), 20) {
			rule := &rulefile.Rule{Rule: rulefmt.Rule{Alert: fmt.Sprint("Down", index)}}
			expander := alertExpander{rule: rule, compiled: map[string]templates.Template{}}
			active, err := expander.expandSamples(t.Context(), newSamples(sampleCount), e.newAlertQuota(nil))
			hasOverflow := active[formatAlertKey(newOverflowAlert(rule, 0))] != nil
			result := ruleState{Alerts: advanceAlerts(rule, nil, active, 1, func([]*alert) {})}
			err = cmp.Or(err, e.addSamples(&result, buildAlertSamples(result.Alerts, 1), ruleState{}))
			if err != nil || hasOverflow != (index < 6) {
				t.Errorf("later_bytes=%d: rule %d has overflow=%v and error=%v", laterBytes, index, hasOverflow, err)
			}
		}
		if err := e.addSamples(&ruleState{}, newSamples(20_000), ruleState{}); err != nil || e.freeBytes < laterBytes {
			t.Errorf("later_bytes=%d: the recording rule has free_bytes=%d and error=%v", laterBytes, e.freeBytes, err)
		}
	}
}

func TestMovedAlertKeepsFiringForTheDurationOfItsNewRule(t *testing.T) {
	rule := &rulefile.Rule{Rule: rulefmt.Rule{Alert: "High", KeepFiringFor: commonmodel.Duration(time.Minute)}}
	target := &group{Group: rulefile.Group{Rules: []*rulefile.Rule{rule}}}
	for _, testCase := range []struct {
		name                   string
		sinceMillis, nowMillis int64
		expected               bool
	}{{"High", 1, 60_000, true}, {"High", 1, 60_001, false}, {"High", 0, 2, false}, {"Other", 1, 2, false}} {
		moved := alert{Labels: map[string]string{"alertname": testCase.name}, KeepFiringSince: testCase.sinceMillis}
		if actual := target.keepsFiring(moved, time.UnixMilli(testCase.nowMillis)); actual != testCase.expected {
			t.Errorf("case=%+v has keeps_firing=%v", testCase, actual)
		}
	}
}

func TestGroupOfAnInvalidFileIsNotEnded(t *testing.T) {
	invalid := (&Service{}).parseFile(catalog.RuleFile{Name: "invalid.yaml", Content: []byte("not zstd")})
	set := newRuleSet([]*parsedFile{invalid}, time.Minute)
	isSuspended := map[string]bool{"invalid.yaml": true, "invalid.yaml/a/b": true, "": true, "a.yaml": false}
	for file, expected := range isSuspended {
		if actual := (&group{Group: rulefile.Group{File: file}}).withoutRules(set); actual.isSuspended != expected {
			t.Errorf("file=%q has is_suspended=%v", file, actual.isSuspended)
		}
	}
	if groups := set.describeInvalidFiles(); len(groups) != 1 || groups[0].Rules[0].Health != "err" {
		t.Errorf("groups=%+v, expected one with a failing rule", groups)
	}
}
