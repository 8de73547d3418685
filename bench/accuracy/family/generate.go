// Package family draws labelled cases: a random fleet, one family's fault or harmless change, and random confounders.
package family

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
)

// Need is a set of conditions on the instrumentation, without which a family is not decidable.
type Need int

// The conditions.
const (
	Traces Need = 1 << iota
	NoTraces
	Logs
	Metrics
	SparsePoints // An export interval of at least 30 s.
)

// Range is the bounds of a log-uniform draw.
type Range struct{ Low, High float64 }

// Family is a distribution of cases. Zero fields select the defaults.
type Family struct {
	Name         string
	Plan         func(*Scenario)
	Needs        Need
	History, Age Range // The seconds with data, and those from the onset to the request.
	ServiceCount int   // With spans or metrics, in all call graphs.
}

// Variant is a set of changes that must not change the answer.
type Variant struct {
	IsRenamed, IsShifted bool
	AddedServiceCount    int
}

const (
	maxDrawCount = 2000
	// defaultMinAffectedCount is the number of visible bad requests from which a fault counts as decidable.
	defaultMinAffectedCount = 25
	maxServersPerGraph      = 19
)

// Generate returns the case of seed, whose data ends within 10 s before now. It redraws a case that is not decidable.
func (f Family) Generate(seed uint64, now time.Time, variant Variant) (*store.Input, score.Label, error) {
	random := sim.NewRandom(seed, xxh3.HashString(f.Name))
	nameRandom, exportRandom := random.Fork(), random.Fork()
	if variant.IsRenamed {
		nameRandom = nameRandom.Fork()
	}
	if variant.IsShifted {
		exportRandom = exportRandom.Fork()
	}
	end := now.Add(-time.Duration(exportRandom.Int64N(int64(10 * time.Second))))
	for range maxDrawCount {
		s := f.drawScenario(random.Fork(), nameRandom.Fork())
		if f.Plan(s); s.isRejected {
			continue
		}
		s.addConfounders()
		output, err := s.Run(end, exportRandom)
		if err != nil {
			return nil, score.Label{}, err
		}
		if len(s.Label.Causes) > 0 && output.AffectedCount < s.MinAffectedCount {
			continue
		}
		s.Describe("affected=%d", output.AffectedCount)
		input := &store.Input{Batches: output.Batches, Now: end, Request: s.buildRequest(end)}
		input.BatchInterval = time.Duration(s.Telemetry.BatchInterval * float64(time.Second))
		addedCount := max(0, f.ServiceCount-maxServersPerGraph-1) + variant.AddedServiceCount
		if err := s.addHealthyGraphs(input, addedCount, exportRandom); err != nil {
			return nil, score.Label{}, err
		}
		s.setWatermarks(input)
		output.Truth.Onset, output.Truth.IsGradual = subtractSeconds(end, s.GetAge()), s.isGradual
		s.Label.Truth = &output.Truth
		s.Label.Description = strings.TrimSpace(s.Label.Description)
		return input, s.Label, nil
	}
	return nil, score.Label{}, fmt.Errorf("seed=%d has no decidable case in %d draws", seed, maxDrawCount)
}

func drawHistory(random *sim.Random) Range {
	switch draw := random.Float64(); {
	case draw < 0.015:
		return Range{8 * sim.Day, 8 * sim.Day}
	case draw < 0.06:
		return Range{26 * sim.Hour, 30 * sim.Hour}
	case draw < 0.25:
		return Range{sim.Hour, 3 * sim.Hour}
	default:
		return Range{10 * sim.Minute, sim.Hour}
	}
}

func (f Family) drawScenario(random, nameRandom *sim.Random) *Scenario {
	history := cmp.Or(f.History, drawHistory(random))
	duration := random.DrawLogUniform(history.Low, history.High)
	serverCount := int(random.DrawLogUniform(4, maxServersPerGraph+1))
	if f.ServiceCount > 0 {
		serverCount = min(f.ServiceCount-1, maxServersPerGraph)
	} else if duration > 6*sim.Hour {
		serverCount = 4
	}
	s := &Scenario{
		Fleet: sim.DrawFleet(random, nameRandom, "", serverCount, duration), Random: random,
		MinAffectedCount: defaultMinAffectedCount, HasWindows: random.DrawBool(0.3),
	}
	s.Entry, s.Telemetry = s.Services[0], drawTelemetry(random, f.Needs, duration)
	if random.DrawBool(0.5) {
		s.Scope = s.Entry
	}
	s.setDemand(1)
	age := cmp.Or(f.Age, Range{sim.Minute, min(duration/3, 20*sim.Minute)})
	minAge := 0.0
	if f.Age == (Range{}) {
		minAge = 150 / s.GetVisibleRate(s.Entry)
		if !s.HasTraces() {
			minAge = max(minAge, 3*s.Telemetry.ExportInterval)
		}
	}
	s.Onset = duration - max(random.DrawLogUniform(age.Low, age.High), min(minAge, duration/3))
	return s
}

func drawTelemetry(random *sim.Random, needs Need, duration float64) sim.Telemetry {
	telemetry := sim.Telemetry{
		HasSamplingWeights: random.DrawBool(0.3), HasClientSpans: random.DrawBool(0.85), HasPoolSpans: random.DrawBool(0.4),
		PeerKey: sim.DrawElement(random, "server.address", "peer.service", "net.peer.name"), HasDimensions: random.DrawBool(0.4),
		HasRequestLogs: needs&Logs != 0 || random.DrawBool(0.7), HasLogContext: random.DrawBool(0.7),
		ExportInterval: sim.DrawElement(random, 5.0, 10, 15, 30, 60, 60),
	}
	hasTraces := needs&Traces != 0 || needs&NoTraces == 0 && duration < 2*sim.Day && random.DrawBool(0.6)
	if hasTraces {
		telemetry.SamplingRatio = sim.DrawElement(random, 1, 1, 0.5, 0.2, 0.1)
	}
	if !hasTraces || needs&Metrics != 0 || random.DrawBool(0.7) {
		telemetry.Metrics = sim.DrawElement(random, sim.OpenTelemetryMetrics, sim.OpenTelemetryMetrics,
			sim.PrometheusMetrics, sim.PrometheusMetrics, sim.AggregateMetrics)
		telemetry.HasClientMetrics = !hasTraces || random.DrawBool(0.3)
	}
	// The limits on long histories bound the cost of a case.
	switch {
	case duration > 2*sim.Day:
		telemetry.ExportInterval = 300
	case duration > 6*sim.Hour:
		telemetry.ExportInterval, telemetry.SamplingRatio = 120, min(telemetry.SamplingRatio, 0.25)
	case duration > sim.Hour || needs&SparsePoints != 0:
		telemetry.ExportInterval = sim.DrawElement(random, 30.0, 60, 60)
	case duration > 20*sim.Minute:
		telemetry.ExportInterval = max(telemetry.ExportInterval, 15)
	}
	return telemetry
}

// setDemand sets the rate at which the fleet uses budgetShare of the requests and spans of a case.
func (s *Scenario) setDemand(budgetShare float64) {
	const maxVisitCount, minRate = 120_000, 0.3
	visitsPerRequest := 0.0
	for _, service := range s.Services {
		visitsPerRequest += service.GetRate() / s.Entry.GetRate()
	}
	visitCount := min(maxVisitCount, s.DrawLogUniform(15_000, 45_000)/cmp.Or(s.Telemetry.SamplingRatio, 0.3))
	s.SetRate(max(minRate, budgetShare*visitCount/visitsPerRequest/s.Duration))
}

func (s *Scenario) buildRequest(end time.Time) client.InvestigationRequest {
	request := client.InvestigationRequest{Symptom: s.Symptom}
	if s.Scope != nil {
		request.Service = s.Scope.Name
	}
	age := s.Duration - s.Onset
	if s.HasWindows {
		length := min(age*s.DrawUniform(1, 1.5), age+s.Onset/4)
		request.Current = client.Window{Start: subtractSeconds(end, length), End: end.Truncate(10 * time.Second)}
		request.Baseline = client.Window{
			Start: subtractSeconds(end, min(s.Duration, length*s.DrawUniform(2, 4))), End: request.Current.Start,
		}
	}
	if s.current != (sim.Interval{}) {
		convert := func(times sim.Interval) client.Window {
			return client.Window{
				Start: subtractSeconds(end, s.Duration-times.Start),
				End:   subtractSeconds(end, s.Duration-times.End),
			}
		}
		request.Current, request.Baseline = convert(s.current), convert(s.baseline)
		request.Current.End = request.Current.End.Truncate(10 * time.Second)
	}
	convention := "none"
	if s.Telemetry.Metrics != nil {
		convention = fmt.Sprintf("%s/%gs", s.Telemetry.Metrics.Convention, s.Telemetry.ExportInterval)
	}
	s.Describe("history=%.0fs age=%.0fs rate=%.2g/s sampling=%g metrics=%s logs=%t scope=%s windows=%t", s.Duration, age,
		s.Entry.GetRate(), s.Telemetry.SamplingRatio, convention, s.Telemetry.HasRequestLogs, request.Service, s.HasWindows)
	return request
}

func subtractSeconds(end time.Time, seconds float64) time.Time {
	return end.Add(-time.Duration(seconds * float64(time.Second)))
}

// addHealthyGraphs adds serviceCount services in separate call graphs, which have their own confounders.
func (s *Scenario) addHealthyGraphs(input *store.Input, serviceCount int, exportRandom *sim.Random) error {
	const servicesPerGraph = 10
	for index := range serviceCount / servicesPerGraph {
		random := s.Fork()
		graph := &Scenario{Random: random, Onset: s.Onset}
		graph.Fleet = sim.DrawFleet(random, random, fmt.Sprintf("unit%d-", index+1), servicesPerGraph-1, s.Duration)
		graph.Entry, graph.Telemetry = graph.Services[0], s.Telemetry
		graph.setDemand(min(0.5, 4.0*servicesPerGraph/float64(serviceCount)))
		if s.planAddedGraph != nil {
			s.planAddedGraph(graph)
		}
		graph.addConfounders()
		output, err := graph.Run(input.Now, exportRandom)
		if err != nil {
			return err
		}
		input.Batches = append(input.Batches, output.Batches...)
	}
	return nil
}

func (s *Scenario) setWatermarks(input *store.Input) {
	input.Watermarks = map[store.Stream]time.Time{}
	for _, batch := range input.Batches {
		watermark := input.Now.Add(-input.BatchInterval)
		input.Watermarks[batch.Stream] = watermark
		if index := slices.IndexFunc(s.Services, func(c *sim.Service) bool { return c.Name == batch.Service }); index >= 0 {
			input.Watermarks[batch.Stream] = subtractSeconds(watermark, s.Services[index].TelemetryLag)
		}
	}
}
