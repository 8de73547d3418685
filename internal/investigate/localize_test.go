package investigate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

var localizedWindows = windows{model.TimeRange{Start: minute, End: 16 * minute}, model.TimeRange{Start: 16 * minute, End: 31 * minute}}

func newLatencyChange(strength, excessMillis float64) spanChanges {
	return spanChanges{Latency: anomaly{
		Type: spanLatency, Strength: strength, Times: localizedWindows.Current, Baseline: 10e6, Current: (10 + excessMillis) * 1e6, Excess: excessMillis * 1e6,
	}}
}

// localizeProfiles returns the suspects and the verdict without causes of serviceCount services, of which the first have profiles.
func localizeProfiles(serviceCount int, profiles ...spanProfile) (names []string, _ Verdict) {
	s := &scope{windows: localizedWindows, byName: map[string]*service{}, graph: newCallGraph()}
	for index := range serviceCount {
		member := &service{screening: screening{Service: fmt.Sprintf("s%04d", index)}}
		member.Records[baseline][model.Traces], member.Records[current][model.Traces] = 1000, 1000
		if index < len(profiles) {
			member.Spans = profiles[index]
		}
		s.services, s.names, s.byName[member.Service] = append(s.services, member), append(s.names, member.Service), member
	}
	s.connectServices()
	suspects, _ := s.localize()
	for _, found := range suspects {
		names = append(names, found.name)
	}
	verdict, _ := s.conclude(&Result{})
	return names, verdict
}

func TestLocalizeNeedsMoreStrengthAmongThousandsOfServices(t *testing.T) {
	for _, testCase := range []struct {
		serviceCount int
		strength     float64
		expected     []string
	}{{40, 1.2, []string{"s0001"}}, {4000, 1.2, nil}, {4000, 1.4, []string{"s0001"}}} {
		change := newLatencyChange(testCase.strength, 5)
		caller := spanProfile{Entry: change, Calls: []call{{Peer: "s0001", Changes: change}}}
		names, verdict := localizeProfiles(testCase.serviceCount, caller, spanProfile{Entry: newLatencyChange(0.8, 5)})
		if !slices.Equal(names, testCase.expected) || (names == nil && verdict != VerdictNoAnomaly) {
			t.Errorf("%+v: suspects=%q verdict=%s", testCase, names, verdict)
		}
	}
}

func TestLocalizeDoesNotBlameACallerForTimeSpentInCallsWithoutAnAnomaly(t *testing.T) {
	for ownExcessMillis, expected := range map[float64]string{1: "s0001", 5: "s0000"} {
		caller := spanProfile{Entry: newLatencyChange(1.2, 5), OwnLatencyExcess: ownExcessMillis * 1e6, Calls: []call{{Peer: "s0001", Rates: [2]float64{1, 1}}}}
		if names, _ := localizeProfiles(2, caller, spanProfile{Entry: newLatencyChange(0.8, 4)}); !slices.Equal(names, []string{expected}) {
			t.Errorf("own_excess_ms=%g: suspects=%q, expected %s", ownExcessMillis, names, expected)
		}
	}
}

func TestLocalizeDismissesOnlyAWeakDelayInCallsThatDidNotChange(t *testing.T) {
	for strength, expected := range map[float64]Verdict{1.2: VerdictNoAnomaly, 1.8: VerdictInconclusive} {
		names, verdict := localizeProfiles(2, spanProfile{Entry: newLatencyChange(strength, 5), Calls: []call{{Peer: "s0001"}}})
		if names != nil || verdict != expected {
			t.Errorf("strength=%g: suspects=%q verdict=%s, expected none and verdict=%s", strength, names, verdict, expected)
		}
	}
}

func TestOnlyMissingPeerNamesJustifyAJoinInALargeFleet(t *testing.T) {
	for peer, expected := range map[string]int64{"ledger": 0, "": maxJoinedSpansPerLong} {
		member := &service{screening: screening{Spans: spanProfile{Calls: []call{{Peer: peer}}}}}
		s := &scope{windows: localizedWindows, size: getFleetSize(4000), services: []*service{member}}
		if actual := s.getJoinLimit(); actual != expected {
			t.Errorf("peer=%q: limit=%d, expected %d", peer, actual, expected)
		}
	}
}

func TestLocalizeDoesNotBlameACallerForAWeakRestOfAnInheritedDelay(t *testing.T) {
	for strength, expected := range map[float64][]string{1.3: {"s0001"}, 2.5: {"s0001", "s0000"}} {
		callee := newLatencyChange(4, 2.5)
		caller := spanProfile{Entry: newLatencyChange(strength, 5), OwnLatencyExcess: 2.5e6, Calls: []call{{Peer: "s0001", Changes: callee}}}
		if names, _ := localizeProfiles(2, caller, spanProfile{Entry: callee}); !slices.Equal(names, expected) {
			t.Errorf("strength=%g: suspects=%q, expected %q", strength, names, expected)
		}
	}
}

func TestTheSliceOfATailAnomalyFollowsItsFirstMinute(t *testing.T) {
	const spansPerSecond = 400
	member := &service{}
	member.BaselineExtents[model.Traces], member.Records[current][model.Traces] = localizedWindows.Baseline, spansPerSecond*15*60
	times := model.TimeRange{Start: 26 * minute, End: 31 * minute}
	seen := observation{anomaly{Type: spanLatency, Times: times, IsTail: true}, member}
	if actual := (&scope{windows: localizedWindows}).selectSlices(seen).Current; actual.Start != times.Start+minute {
		t.Errorf("slice=%v, expected start=%d", actual, times.Start+minute)
	}
}

func TestASevereFaultDoesNotHideAClearOne(t *testing.T) {
	var diagnoses []*diagnosis
	for _, score := range []float64{9, 1.5, 1} {
		diagnoses = append(diagnoses, &diagnosis{suspect: &suspect{}, score: score})
	}
	if ranked := new(scope).rankDiagnoses(diagnoses); len(ranked) != 2 {
		t.Errorf("cause_count=%d, expected 2", len(ranked))
	}
}
