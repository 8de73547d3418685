package suite

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// segmentFaultCount is the number of simultaneous faults of a case, as in `bench investigations`.
const segmentFaultCount = 12

// segmentFamily is a size of fleets, and the faults of a scenario in them whose segments isSuitable.
type segmentFamily struct {
	name     string
	scenario loadgen.Scenario
	segmentFleet
	isSuitable func(*loadgen.Segment) bool
}

// segmentFleet has at least minRequestRate in each faulty service. With 3 hostsPerService, each host is also a zone.
type segmentFleet struct {
	minServiceCount, maxServiceCount, spansPerSecond, minRequestRate float64
	hostsPerService                                                  int
}

func listSegmentFamilies() []segmentFamily {
	usual, sparse := segmentFleet{260, 500, 3000, minFaultyRequestRate, 3}, segmentFleet{260, 500, 600, 1, 3}
	manyHosts, dense := segmentFleet{260, 500, 600, 1, 6}, segmentFleet{70, 100, 6000, 15, 12}
	isAny := func(*loadgen.Segment) bool { return true }
	isRare := func(segment *loadgen.Segment) bool { return segment.Share <= 0.15 }
	isSmall := func(segment *loadgen.Segment) bool { return segment.Share <= 0.2 }
	isOnlySlow := func(segment *loadgen.Segment) bool { return segment.Share <= 0.25 && segment.ErrorProbability == 0 }
	return []segmentFamily{
		{"rare_value", loadgen.ScenarioAttributeValue, usual, isRare},
		{"sparse_value", loadgen.ScenarioAttributeValue, sparse, isAny},
		{"sparse_host", loadgen.ScenarioBadHost, manyHosts, isSmall},
		{"sparse_canary", loadgen.ScenarioCanaryRelease, sparse, isAny},
		{"slow_value", loadgen.ScenarioAttributeValue, dense, isOnlySlow},
		{"slow_canary", loadgen.ScenarioCanaryRelease, dense, isOnlySlow},
	}
}

func (f segmentFamily) hasIncident(incident *loadgen.Incident) bool {
	return incident.Segment.RequestRate >= f.minRequestRate && f.isSuitable(incident.Segment)
}

// listSegmentFaults has fleets with many faults of one attribute value, host or canary each.
func (o Options) listSegmentFaults() (cases []Case) {
	for _, f := range listSegmentFamilies() {
		for seed := o.FirstSeed; seed < o.FirstSeed+o.SeedCount; seed++ {
			load := func() (*store.Input, []Question, error) {
				random := simulation.NewRandom(seed, xxh3.HashString(f.name))
				return (&outage{Random: random, now: o.getEndTime(seed)}).generateSegmentCase(f, o.AddedServiceCount)
			}
			cases = append(cases, Case{Family: f.name, ID: fmt.Sprint(seed), LoadQuestions: load})
		}
	}
	return cases
}

// generateSegmentCase returns four questions for each fault, which grade only that fault: a fleet-wide and a scoped one
// with default windows, and then with their own.
func (o *outage) generateSegmentCase(
	family segmentFamily, addedServiceCount int,
) (_ *store.Input, questions []Question, err error) {
	serviceCount := int(o.DrawLogUniform(family.minServiceCount, family.maxServiceCount)) + addedServiceCount
	spansPerSecond := family.spansPerSecond + 2*float64(addedServiceCount)
	if o.fleet, err = loadgen.NewFleet(loadgen.Config{
		Seed: o.Uint64(), ServiceCount: serviceCount, HostCount: family.hostsPerService * serviceCount,
		SeriesPerHost: 1, SpansPerSecond: spansPerSecond, LogsPerSecond: spansPerSecond / 4,
	}); err != nil {
		return nil, nil, err
	}
	o.services = o.fleet.ListServices()
	o.onset = o.now.Add(-time.Duration(o.DrawLogUniform(75, 200)) * time.Second).Truncate(time.Second)
	isSuitable := func(incident *loadgen.Incident) bool {
		return family.hasIncident(incident) && !slices.ContainsFunc(o.incidents, func(other *loadgen.Incident) bool {
			return replacesCanary(incident, other) || replacesCanary(other, incident)
		})
	}
	for range segmentFaultCount {
		options := loadgen.IncidentOptions{Scenario: family.scenario}
		if err := o.planLocalIncident(options, o.onset, isSuitable); err != nil {
			return nil, nil, err
		}
	}
	currentStart := o.onset.Add(-time.Duration(o.IntN(60)) * time.Second)
	ownWindows := client.InvestigationRequest{
		Current:  client.Window{Start: currentStart, End: o.now.Add(-10 * time.Second)},
		Baseline: client.Window{Start: o.onset.Add(-outageHistory), End: o.onset.Add(-time.Minute)},
	}
	for index, incident := range o.incidents {
		label := o.buildSegmentLabel(index)
		for _, request := range []client.InvestigationRequest{{}, ownWindows} {
			questions = append(questions, Question{request, label})
			request.Service = incident.SymptomService
			questions = append(questions, Question{request, label})
		}
	}
	input := &store.Input{Now: o.now, Watermarks: map[store.Stream]time.Time{}}
	times := model.TimeRange{Start: o.onset.Add(-outageHistory).UnixNano(), End: o.now.UnixNano()}
	options := loadgen.GenerateOptions{Times: times, Incidents: o.incidents, ConstantRate: true}
	return input, questions, generateBatches(o.fleet, options, input, func(*loadgen.Batch) bool { return true })
}

// replacesCanary reports whether a harmless release of incident can restart the hosts of the bad one of other.
func replacesCanary(incident, other *loadgen.Incident) bool {
	return other.Scenario == loadgen.ScenarioCanaryRelease && slices.ContainsFunc(incident.HarmlessReleases,
		func(release loadgen.Release) bool { return release.Service == other.Causes[0].Service })
}

// buildSegmentLabel requires the incident at requiredIndex, and permits the others.
func (o *outage) buildSegmentLabel(requiredIndex int) score.Label {
	segment, age := o.incidents[requiredIndex].Segment, o.now.Sub(o.onset)
	label := score.Label{IsExhaustive: true, Description: fmt.Sprintf(
		"services=%d age=%s rate=%.1f share=%.3f errors=%.2f usual_errors=%.4f latency=%.1f bad_count=%.0f",
		len(o.services), age, segment.RequestRate, segment.Share, segment.ErrorProbability, segment.UsualErrorProbability,
		segment.AddedLatencyRatio, segment.GetBadRate()*(age-analysisDelay).Seconds())}
	for index, incident := range o.incidents {
		cause := incident.Causes[0]
		expected := score.Expected{Locations: []string{cause.Service}}
		if index == requiredIndex {
			expected.Kinds, expected.Values = []string{cause.Kind}, slices.Sorted(maps.Values(cause.Attributes))
			label.Causes = append(label.Causes, expected)
		} else {
			label.Optional = append(label.Optional, expected)
		}
	}
	return label
}
