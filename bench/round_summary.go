package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	maxLoggedProblems = 3
	listedLastCount   = 5
)

// round is the measurements of requests that started at once, or of one period of sustained requests. A refusal or a
// failure has an infinite latency, and in Correct so has any answer that differs from the ground truth.
type round struct {
	All       quantiles `json:"all"`
	Scoped    quantiles `json:"scoped"`
	FleetWide quantiles `json:"fleet_wide"`
	Correct   quantiles `json:"correct"`
	Responses quantiles `json:"responses"` // Until any response or error.
	SendDelay quantiles `json:"send_delay"`

	CorrectCount int `json:"correct_count"`
	LaggingCount int `json:"lagging_count"`
	WrongCount   int `json:"wrong_count"`
	RefusedCount int `json:"refused_count"`
	FailedCount  int `json:"failed_count"`
	// SparseMissCount is the correct answers that omit a fault with too few bad requests.
	SparseMissCount int `json:"sparse_miss_count"`
	// StrictlyCorrect is Correct with an infinite latency for those answers too.
	StrictlyCorrect quantiles `json:"strictly_correct"`

	Kinds        []kindSummary      `json:"kinds,omitempty"`
	Steps        []stepSummary      `json:"steps,omitempty"`
	MethodCounts map[string]float64 `json:"method_counts,omitempty"`
	Last         lastRequests       `json:"last,omitzero"`

	Usage clusterUsage `json:"usage"` // With the live ingest.
	// AddedCPUSeconds is the CPU time beyond the rate of the pause before the round, and QuietCores is of that pause.
	AddedCPUSeconds float64   `json:"added_cpu_seconds,omitempty"`
	QuietCores      coreUsage `json:"quiet_cores,omitzero"`
	// Cores is until 90% of the requests had a response, or of a whole period.
	Cores    coreUsage `json:"cores,omitzero"`
	Analyzer string    `json:"analyzer,omitempty"`

	isSimultaneous bool
	measurements   []measurement
}

// kindSummary is the requests with one plannedRequest.kind.
type kindSummary struct {
	Name         string             `json:"name"`
	Latency      quantiles          `json:"latency"`
	CorrectCount int                `json:"correct_count"`
	MethodCounts map[string]float64 `json:"method_counts"`
}

type stepSummary struct {
	Name     string    `json:"name"`
	Duration quantiles `json:"duration"`
	// NodeEnd is over the coordinators: when the last request of each had finished the step, from when it was due.
	NodeEnd quantiles `json:"node_end"`
}

// lastRequests describes the slowest tenth of the requests.
type lastRequests struct {
	Count             int                `json:"count"`
	KindCounts        map[string]float64 `json:"kind_counts"`
	MethodCounts      map[string]float64 `json:"method_counts"`
	NodeCounts        map[string]float64 `json:"node_counts"`
	LongestStepCounts map[string]float64 `json:"longest_step_counts"`
	Slowest           []string           `json:"slowest"`
}

// summarizeMeasurements also logs the first errors of each outcome.
func summarizeMeasurements(measurements []measurement, usage clusterUsage) round {
	r := round{Usage: usage, Cores: usage.Cores, measurements: measurements, MethodCounts: countMethods(measurements)}
	counters := []*int{
		outcomeCorrect: &r.CorrectCount, outcomeLagging: &r.LaggingCount, outcomeWrong: &r.WrongCount,
		outcomeRefused: &r.RefusedCount, outcomeFailed: &r.FailedCount,
	}
	var sendDelays, strictLatencies []milliseconds
	byKind, byIsScoped := map[string][]measurement{}, map[bool][]measurement{}
	for _, m := range measurements {
		if *counters[m.outcome]++; m.err != nil && *counters[m.outcome] <= maxLoggedProblems {
			log.Printf("  %.1500v", m.err)
		}
		strictLatency := m.getLatency(outcomeCorrect)
		if m.omitsSparseCause {
			r.SparseMissCount, strictLatency = r.SparseMissCount+1, milliseconds(math.Inf(1))
		}
		strictLatencies = append(strictLatencies, strictLatency)
		sendDelays = append(sendDelays, convertToMilliseconds(m.sendDelay))
		byKind[m.request.kind] = append(byKind[m.request.kind], m)
		byIsScoped[m.request.Service != ""] = append(byIsScoped[m.request.Service != ""], m)
	}
	r.All, r.Correct = computeLatencies(measurements, outcomeWrong), computeLatencies(measurements, outcomeCorrect)
	r.StrictlyCorrect = computeQuantiles(strictLatencies)
	r.Scoped, r.FleetWide = computeLatencies(byIsScoped[true], outcomeWrong),
		computeLatencies(byIsScoped[false], outcomeWrong)
	r.Responses, r.SendDelay = computeLatencies(measurements, outcomeFailed), computeQuantiles(sendDelays)
	for _, name := range slices.Sorted(maps.Keys(byKind)) {
		kind := kindSummary{name, computeLatencies(byKind[name], outcomeWrong), 0, countMethods(byKind[name])}
		for _, m := range byKind[name] {
			if m.outcome == outcomeCorrect {
				kind.CorrectCount++
			}
		}
		r.Kinds = append(r.Kinds, kind)
	}
	r.Steps, r.Last = summarizeSteps(measurements), summarizeLastRequests(measurements)
	return r
}

func computeLatencies(measurements []measurement, worstOutcome outcome) quantiles {
	latencies := make([]milliseconds, len(measurements))
	for index := range measurements {
		latencies[index] = measurements[index].getLatency(worstOutcome)
	}
	return computeQuantiles(latencies)
}

func countMethods(measurements []measurement) map[string]float64 {
	counts := map[string]float64{}
	for index := range measurements {
		if method := measurements[index].timing.method; method != "" {
			counts[method]++
		}
	}
	return counts
}

// summarizeSteps returns the steps in the order of their mean relative position in a request.
func summarizeSteps(measurements []measurement) (steps []stepSummary) {
	durations, nodeEnds := map[string][]milliseconds{}, map[string]map[string]milliseconds{}
	positionSums, occurrenceCounts := map[string]float64{networkStep: 1}, map[string]float64{networkStep: 1}
	for _, m := range measurements {
		for name, span := range m.getStepSpans() {
			if durations[name] = append(durations[name], span.duration); nodeEnds[name] == nil {
				nodeEnds[name] = map[string]milliseconds{}
			}
			nodeEnds[name][m.timing.node] = max(nodeEnds[name][m.timing.node], span.end)
		}
		for index, step := range m.timing.steps {
			positionSums[step.name] += float64(index) / float64(len(m.timing.steps))
			occurrenceCounts[step.name]++
		}
	}
	for name, values := range durations {
		delete(nodeEnds[name], "")
		ends := slices.Collect(maps.Values(nodeEnds[name]))
		steps = append(steps, stepSummary{name, computeQuantiles(values), computeQuantiles(ends)})
	}
	getPosition := func(step stepSummary) float64 { return positionSums[step.Name] / occurrenceCounts[step.Name] }
	slices.SortFunc(steps, func(a, b stepSummary) int { return cmp.Compare(getPosition(a), getPosition(b)) })
	return steps
}

func summarizeLastRequests(measurements []measurement) lastRequests {
	slowest := slices.SortedFunc(slices.Values(measurements), func(a, b measurement) int {
		return cmp.Compare(b.latency, a.latency)
	})[:getRank(len(measurements), 10)]
	last := lastRequests{
		Count: len(slowest), MethodCounts: countMethods(slowest),
		KindCounts: map[string]float64{}, NodeCounts: map[string]float64{}, LongestStepCounts: map[string]float64{},
	}
	for index, m := range slowest {
		last.KindCounts[m.request.kind]++
		text := fmt.Sprintf("%.0f ms: %s, service=%q", convertToMilliseconds(m.latency), m.request.kind,
			m.request.Service)
		if m.timing.node != "" {
			durations := map[string]float64{}
			for name, span := range m.getStepSpans() {
				durations[name] = float64(span.duration)
			}
			last.NodeCounts[m.timing.node]++
			last.LongestStepCounts[slices.MaxFunc(slices.Collect(maps.Keys(durations)), func(a, b string) int {
				return cmp.Compare(durations[a], durations[b])
			})]++
			text += fmt.Sprintf(", %s on %s; %s", m.timing.method, m.timing.node,
				formatLargest(durations, 3, "%.0f", 1))
		}
		if index < listedLastCount {
			last.Slowest = append(last.Slowest, text)
		}
	}
	return last
}

func (r round) String() string {
	return fmt.Sprintf("%s; p99 scoped %.0f ms, fleet-wide %.0f, correct %.0f; "+
		"%d correct (%d of them without a sparse fault), %d lagging, %d wrong, %d refused, %d failed; %s",
		r.All, r.Scoped.P99, r.FleetWide.P99, r.Correct.P99,
		r.CorrectCount, r.SparseMissCount, r.LaggingCount, r.WrongCount, r.RefusedCount, r.FailedCount, r.Usage)
}

func formatCounts(counts map[string]float64) string {
	return cmp.Or(formatLargest(counts, listedLastCount, "%.0f", 1), "-")
}

// formatBreakdown returns where the time of r went, as Markdown. It omits what the nodes do not report.
func (r round) formatBreakdown(title string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n### %s\n\n", title)
	if r.isSimultaneous {
		fmt.Fprintf(&text, "The round took %.0f ms. ", r.Responses.Max)
	}
	fmt.Fprintf(&text, "Answered: half after %.0f ms, 90%% after %.0f, 99%% after %.0f; correctly: 99%% after %.0f. "+
		"The last request was sent %.0f ms late.\n", r.All.P50, r.All.P90, r.All.P99, r.Correct.P99, r.SendDelay.Max)
	fmt.Fprintf(&text, "Investigations held CPU slots for %.2f s. CPU-s: %.2f in all",
		r.Usage.SlotSeconds["investigation"], r.Usage.CPUSeconds)
	if r.AddedCPUSeconds != 0 {
		fmt.Fprintf(&text, ", %.2f beyond the rate before the round", r.AddedCPUSeconds)
	}
	fmt.Fprintf(&text, ". Methods, %%: %s. Analyzer: %s.\n",
		cmp.Or(formatLargest(r.MethodCounts, listedLastCount, "%.0f", float64(r.All.Count)/100), "-"),
		cmp.Or(r.Analyzer, "no tick"))

	text.WriteString("\n| Requests | Count | Correct | Median, ms | p99 | Methods |\n|---|---|---|---|---|---|\n")
	for _, kind := range r.Kinds {
		fmt.Fprintf(&text, "| %s | %d | %d | %.0f | %.0f | %s |\n", kind.Name, kind.Latency.Count, kind.CorrectCount,
			kind.Latency.P50, kind.Latency.P99, formatCounts(kind.MethodCounts))
	}
	text.WriteString("\n| Step | Requests | Median, ms | p99 | Nodes finished: half, 90%, last |\n" +
		"|---|---|---|---|---|\n")
	for _, step := range r.Steps {
		ends := "-"
		if r.isSimultaneous && step.NodeEnd.Count > 0 {
			ends = fmt.Sprintf("%.0f, %.0f, %.0f", step.NodeEnd.P50, step.NodeEnd.P90, step.NodeEnd.Max)
		}
		fmt.Fprintf(&text, "| %s | %d | %.1f | %.1f | %s |\n",
			step.Name, step.Duration.Count, step.Duration.P50, step.Duration.P99, ends)
	}
	if r.Cores.BusiestHost != "" {
		text.WriteString("\n" + coreTableHeader)
		if r.QuietCores.BusiestHost != "" {
			text.WriteString(r.QuietCores.Total.formatRow("Mean, before the round"))
		}
		text.WriteString(r.Cores.Total.formatRow("Mean") + r.Cores.Busiest.formatRow("Busiest: "+r.Cores.BusiestHost))
	}
	fmt.Fprintf(&text, "\nThe last %d. Kinds: %s. Methods: %s. Longest steps: %s. Nodes: %s.\n- %s\n", r.Last.Count,
		formatCounts(r.Last.KindCounts), formatCounts(r.Last.MethodCounts), formatCounts(r.Last.LongestStepCounts),
		formatCounts(r.Last.NodeCounts), strings.Join(r.Last.Slowest, "\n- "))
	return text.String()
}
