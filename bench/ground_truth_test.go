package main

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

const wideArguments = "--window 3m --start 2027-01-01T00:00:00Z --wide-faults shared_database,zone_network " +
	"--second-incident"

func planWideWorkload(t *testing.T) (load *workload, wideFaults []*injectedFault) {
	t.Helper()
	load, err := planWorkload(t, wideArguments)
	if err != nil {
		t.Fatal(err)
	}
	return load, slices.DeleteFunc(slices.Clone(load.faults),
		func(fault *injectedFault) bool { return !fault.isWide() })
}

func newResult(verdict string, causes ...loadgen.Cause) client.Investigation {
	result := client.Investigation{Verdict: verdict}
	for _, cause := range causes {
		attributes := map[string]any{}
		for key, value := range cause.Attributes {
			attributes[key] = value
		}
		result.Causes = append(result.Causes,
			client.Cause{Service: cause.Service, Kind: cause.Kind, Attributes: attributes})
	}
	return result
}

func TestGroundTruthFollowsTheTimesOfTheFaults(t *testing.T) {
	load, wideFaults := planWideWorkload(t)
	truth, database, zone := newGroundTruth(load), wideFaults[0], wideFaults[1]
	release := load.faults[slices.Index(load.faults, database)+1].Causes[0]
	healthy, undecided := newResult(client.VerdictNoAnomaly), newResult(client.VerdictInconclusive)
	newFinding := func(causes ...loadgen.Cause) client.Investigation {
		return newResult(client.VerdictCauseFound, causes...)
	}
	victim := loadgen.Cause{Service: database.SymptomService, Kind: "service"}
	zoneCause := loadgen.Cause{Service: "any", Kind: "attribute", Attributes: zone.Causes[0].Attributes}
	otherZone := loadgen.Cause{Service: "any", Kind: "attribute",
		Attributes: map[string]string{"cloud.availability_zone": "x"}}
	beforeOnset := client.Window{Start: database.start.Add(-time.Minute), End: database.start.Add(-windowRounding)}
	untilOnset := client.Window{Start: beforeOnset.Start, End: database.start}
	for _, testCase := range []struct {
		name      string
		time      time.Time
		current   client.Window
		result    client.Investigation
		isCorrect bool
	}{
		{"healthy before the onset", database.start, client.Window{}, healthy, true},
		{"cause before the onset", database.start, client.Window{}, newFinding(database.Causes[0]), false},
		{"undecided while too young", database.start.Add(8 * time.Second), client.Window{}, undecided, true},
		{"healthy once plain", database.start.Add(15 * time.Second), client.Window{}, healthy, false},
		{"cause once plain", database.start.Add(15 * time.Second), client.Window{}, newFinding(database.Causes[0]),
			true},
		{"victim as a cause", database.start.Add(time.Minute), client.Window{},
			newFinding(database.Causes[0], victim), false},
		{"undecided about a healthy window", database.end, beforeOnset, undecided, false},
		{"healthy about a healthy window", database.end, beforeOnset, healthy, true},
		{"cause in the last cell", database.end, untilOnset, newFinding(database.Causes[0]), true},
		{"second incident missed", database.end, client.Window{}, newFinding(database.Causes[0]), false},
		{"second incident found", database.end, client.Window{}, newFinding(database.Causes[0], release), true},
		{"ended release", zone.start, client.Window{}, newFinding(release), false},
		{"ended wide cause", zone.start, client.Window{}, newFinding(database.Causes[0]), true},
		{"undecided after the end", zone.start, client.Window{}, undecided, false},
		{"zone in any service", zone.start.Add(time.Minute), client.Window{}, newFinding(zoneCause), true},
		{"healthy zone", zone.start.Add(time.Minute), client.Window{}, newFinding(zoneCause, otherZone), false},
	} {
		request := plannedRequest{drawnAt: testCase.time}
		request.Current = testCase.current
		if err := truth.checkAnswer(request, testCase.result, testCase.time); (err == nil) != testCase.isCorrect {
			t.Errorf("%s: err=%v, expected is_correct=%t", testCase.name, err, testCase.isCorrect)
		}
	}
}

func TestIncidentsAreRequiredExactlyInTheScopesThatContainThem(t *testing.T) {
	load, err := planWorkload(t, "--window 3m")
	if err != nil {
		t.Fatal(err)
	}
	truth, dependencies := newGroundTruth(load), map[string][]string{}
	for _, service := range load.fleet.ListServices() {
		dependencies[service.Name] = service.Dependencies
	}
	for name := range dependencies {
		scope := load.fleet.ListScope(name)
		for _, member := range scope {
			scope = append(scope, dependencies[member]...)
		}
		request := plannedRequest{drawnAt: time.Now()}
		request.Service = name
		expected := truth.getExpectation(request, request.drawnAt)
		for _, fault := range load.faults {
			service := fault.Causes[0].Service
			isRequired := slices.ContainsFunc(expected.required,
				func(cause loadgen.Cause) bool { return cause.Service == service })
			if isRequired != slices.Contains(scope, service) || len(expected.optional)+len(expected.tolerated) > 0 {
				t.Errorf("service=%s has expectation=%v, and a fault in %s", name, expected, service)
			}
		}
	}
}

func TestASparseFaultIsOptionalOnlyInAnAnswerThatStatesItsDetectionLimit(t *testing.T) {
	load, err := planWorkload(t, "--window 3m --incidents 3")
	if err != nil {
		t.Fatal(err)
	}
	host, found := load.faults[2], newResult(client.VerdictCauseFound, load.faults[0].Causes[0], load.faults[1].Causes[0])
	host.Segment = &loadgen.Segment{RequestRate: 1, Share: 0.2, ErrorProbability: 0.25}
	limited := found
	limited.Gaps = []string{"The smallest detectable fault has about 7 bad requests."}
	unknown, inconclusive := found, found
	unknown.Summary, inconclusive.Verdict = "The smallest detectable change is unknown.", client.VerdictInconclusive
	for _, testCase := range []struct {
		age       time.Duration
		result    client.Investigation
		isCorrect bool
	}{
		{3 * time.Minute, limited, true}, {3 * time.Minute, found, false}, {4 * time.Minute, limited, false},
		{3 * time.Minute, unknown, false}, {3 * time.Minute, inconclusive, false},
	} {
		request, truth := plannedRequest{drawnAt: host.start.Add(testCase.age)}, newGroundTruth(load)
		err := truth.checkAnswer(request, testCase.result, request.drawnAt)
		if (err == nil) != testCase.isCorrect || err == nil && !truth.omitsSparseCause(request, testCase.result, request.drawnAt) {
			t.Errorf("age=%s, gaps=%q: err=%v, expected is_correct=%t", testCase.age, testCase.result.Gaps, err, testCase.isCorrect)
		}
	}
}
