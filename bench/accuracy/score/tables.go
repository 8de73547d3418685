package score

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

const confidentProbability = 0.9

type group struct {
	name    string
	results []Result
}

// groupResults groups by suite or by family, in the order of appearance. The last group has all results.
func groupResults(results []Result, isByFamily bool) (groups []group) {
	for _, result := range results {
		name := result.Suite
		if isByFamily && result.Family != "" {
			name += "/" + result.Family
		}
		index := slices.IndexFunc(groups, func(g group) bool { return g.name == name })
		if index < 0 {
			index, groups = len(groups), append(groups, group{name: name})
		}
		groups[index].results = append(groups[index].results, result)
	}
	if len(groups) == 1 {
		return groups
	}
	return append(groups, group{"all", results})
}

func newTable(writer io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
}

// WriteRates writes each measure with its 95% interval.
func WriteRates(writer io.Writer, results []Result, isByFamily bool) error {
	table := newTable(writer)
	columns := slices.DeleteFunc(slices.Clone(measures), func(m Measure) bool { return ComputeRate(results, m).Total == 0 })
	fmt.Fprintln(table)
	for _, measure := range columns {
		fmt.Fprint(table, "\t", measure)
	}
	fmt.Fprintln(table, "\tspurious\tms/case")
	for _, g := range groupResults(results, isByFamily) {
		fmt.Fprint(table, g.name)
		for _, measure := range columns {
			fmt.Fprint(table, "\t", ComputeRate(g.results, measure))
		}
		spuriousCount, seconds := 0, 0.0
		for _, result := range g.results {
			spuriousCount, seconds = spuriousCount+result.Grade.SpuriousCount, seconds+result.Seconds
		}
		fmt.Fprintf(table, "\t%d\t%.0f\n", spuriousCount, 1000*seconds/float64(len(g.results)))
	}
	return table.Flush()
}

// WriteReliability writes how often first causes of each probability are right. It omits cases that only need a doubt.
func WriteReliability(writer io.Writer, results []Result) error {
	lowerBounds := []float64{confidentProbability, 0.8, 0.65, 0.5, 0}
	bins := make([]struct {
		probabilitySum      float64
		location, mechanism Rate
	}, len(lowerBounds))
	var confidentShare Rate
	var lossSum, causeCount float64
	for _, result := range results {
		grade := result.Grade
		if _, needsDoubt := grade.Checks[Doubt]; needsDoubt || !grade.HasCause {
			continue
		}
		bin := &bins[slices.IndexFunc(lowerBounds, func(bound float64) bool { return grade.Probability >= bound })]
		bin.probabilitySum += grade.Probability
		bin.location.addTrial(grade.HasLocation)
		bin.mechanism.addTrial(grade.HasMechanism)
		likelihood := 1 - grade.Probability
		if grade.HasLocation {
			likelihood = grade.Probability
			confidentShare.addTrial(grade.Probability >= confidentProbability)
		}
		const roundingError = 0.005 // Reports have two digits.
		lossSum, causeCount = lossSum-math.Log(max(likelihood, roundingError)), causeCount+1
	}
	if causeCount == 0 {
		return nil
	}
	table := newTable(writer)
	fmt.Fprintln(table, "\nfirst cause\tmean probability\tlocation right\tkind and attribute right")
	for index, bin := range bins {
		if bin.location.Total > 0 {
			fmt.Fprintf(table, "from %.2f\t%.2f\t%s\t%s\n", lowerBounds[index],
				bin.probabilitySum/float64(bin.location.Total), bin.location, bin.mechanism)
		}
	}
	fmt.Fprintf(table, "Right causes from %g: %s. Log loss: %.3f.\n", confidentProbability, confidentShare, lossSum/causeCount)
	return table.Flush()
}

// WriteComparison compares the cases that both results and baseline have. A gain is a case that became right.
func WriteComparison(writer io.Writer, results, baseline []Result, isByFamily bool) error {
	baselineGrades := map[string]Grade{}
	for _, result := range baseline {
		baselineGrades[result.ID] = result.Grade
	}
	table := newTable(writer)
	fmt.Fprintln(table, "\n\tmeasure\tpairs\tbaseline\tnow\tgains\tlosses\tnet gain, points\tMcNemar p")
	for _, g := range groupResults(results, isByFamily) {
		for _, measure := range []Measure{Top1, Mechanism, FalseCause, Doubt, Changed, AllCauses, Projected} {
			var before, after, gains, losses Rate
			for _, result := range g.results {
				if oldValue, isPaired := baselineGrades[result.ID].Checks[measure]; isPaired {
					newValue := result.Grade.Checks[measure]
					before.addTrial(oldValue)
					after.addTrial(newValue)
					gains.addTrial(oldValue != newValue && newValue == measure.isDesirable())
					losses.addTrial(oldValue != newValue && oldValue == measure.isDesirable())
				}
			}
			if before.Total == 0 || isByFamily && gains.Count+losses.Count == 0 {
				continue
			}
			low, high := computePairedInterval(gains.Count, losses.Count, before.Total)
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t[%+.1f,%+.1f]\t%.2g\n", g.name, measure, before.Total,
				before.Count, after.Count, gains.Count, losses.Count, 100*low, 100*high, computeMcNemar(gains.Count, losses.Count))
		}
	}
	return table.Flush()
}

// WriteFailures lists the label and the causes of each wrong report.
func WriteFailures(writer io.Writer, results []Result) error {
	for _, result := range results {
		failures := result.Grade.ListFailures()
		if len(failures) == 0 || result.Report == nil {
			continue
		}
		var answer Answer
		if err := json.Unmarshal(result.Report, &answer); err != nil {
			return fmt.Errorf("parse report of case=%s: %w", result.ID, err)
		}
		fmt.Fprintf(writer, "%s %q verdict=%s expected=%v\n    %s\n", result.ID, failures, answer.Verdict,
			result.Label.Causes, result.Label.Description)
		for _, text := range result.Grade.FigureErrors {
			fmt.Fprintf(writer, "    %s\n", text)
		}
		for _, cause := range answer.Causes[:min(3, len(answer.Causes))] {
			fmt.Fprintf(writer, "    %.2f %s %s %v: %.200s\n", cause.Probability, cause.Service, cause.Kind, cause.Attributes, cause.Summary)
		}
	}
	return nil
}
