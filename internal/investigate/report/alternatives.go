package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// minStatedProbability is that from which the summary of a cause names an alternative.
const minStatedProbability = 0.2

// roundProbability keeps two digits, and never claims certainty.
func roundProbability(probability float64) float64 {
	return min(max(math.Round(100*probability), 1), 99) / 100
}

func formatProbability(probability float64) string {
	return formatQuantity(roundProbability(probability), detect.UnitRatio)
}

// kindHarmless is the kind of the alternative that there is no fault.
const kindHarmless = "harmless"

// listAlternatives returns the hypotheses that compete with the cause d, by descending probability.
func listAlternatives(d *attribution.Diagnosis) []Alternative {
	alternatives := []Alternative{}
	for _, other := range d.Alternatives {
		alternatives = append(alternatives, Alternative{
			Service: other.Service, Kind: string(other.Kind), Attributes: other.ListAttributes(),
			Probability: roundProbability(other.Probability), Summary: describeRival(d, other) + ".",
			Distinction: describeDistinction(d, other),
		})
	}
	if d.HarmlessProbability >= minStatedProbability/2 {
		alternatives = append(alternatives, Alternative{
			Service: d.Service, Kind: kindHarmless, Attributes: map[string]any{},
			Probability: roundProbability(d.HarmlessProbability),
			Summary:     "The change in " + d.Service + " is chance, contention for a machine or a side effect.",
			Distinction: harmlessDistinction,
		})
	}
	slices.SortStableFunc(alternatives, func(left, right Alternative) int {
		return cmp.Compare(right.Probability, left.Probability)
	})
	return alternatives
}

// describeRival returns the alternative other of cause as a short clause.
func describeRival(cause, other *attribution.Diagnosis) string {
	if other.Kind == attribution.KindService && other.Service == cause.Candidate.Service {
		return describeFault(other) + " for another reason"
	}
	return describeFault(other)
}

const harmlessDistinction = "Run again in a few minutes: a fault persists."

// describeDistinction returns a sentence with the data or the action that would decide between cause and other.
func describeDistinction(cause, other *attribution.Diagnosis) string {
	for _, d := range [...]*attribution.Diagnosis{cause, other} {
		if d.Kind == attribution.KindRelease {
			return fmt.Sprintf("Roll one instance of %s back from version %s, and compare it with the others.",
				d.Service, d.GetVersion())
		}
	}
	switch isSameLocation := cause.Candidate.Service == other.Candidate.Service; {
	case cause.Separator != nil && other.Separator != nil:
		return fmt.Sprintf("Requests that have only one of %s and %s would decide.",
			formatSeparator(cause.Separator), formatSeparator(other.Separator))
	case isSameLocation && cmp.Or(cause.Separator, other.Separator) != nil:
		return "More requests without " + formatSeparator(cmp.Or(cause.Separator, other.Separator)) + " would decide."
	case cause.RejectingService+other.RejectingService != "":
		return "Check whether " + cause.RejectingService + other.RejectingService + " ever had what the requests ask for."
	case isSameLocation:
		return "Metrics of the CPU, the pools and the queues of " + cause.Candidate.Service +
			" would show whether it is at its capacity."
	case len(cause.CallPaths) > 0 && len(other.CallPaths) > 0 && cause.CallPaths[0].Origin == other.CallPaths[0].Origin:
		return fmt.Sprintf(
			"The fault is between a call and its handler. Other calls of %s, or other callers of %s, would decide.",
			cause.CallPaths[0].Service,
			cause.CallPaths[0].Peer,
		)
	default:
		return fmt.Sprintf("Client spans, or client metrics with a peer label, would show whether %s or %s "+
			"waits for the other. If neither does, they can share a machine or a dependency.",
			cause.Service, other.Service)
	}
}

// describeDoubt returns a space and the sentences with the likely alternatives of the cause d, or "".
func describeDoubt(d *attribution.Diagnosis) string {
	var clauses []string
	for index, other := range d.Alternatives {
		if other.Probability >= minStatedProbability || d.Probability < 0.5 && index < 2 {
			clauses = append(clauses, describeRival(d, other)+" ("+formatProbability(other.Probability)+")")
		}
	}
	if len(clauses) == 0 {
		return ""
	}
	return fmt.Sprintf(" That has a probability of %s. Other candidates: %s. %s",
		formatProbability(d.Probability), strings.Join(clauses, "; "), describeDistinction(d, d.Alternatives[0]))
}

// DescribeCandidates returns the gap of a result whose candidates are each more likely harmless than a fault.
func DescribeCandidates(candidates []*attribution.Diagnosis) string {
	var clauses []string
	for _, d := range candidates {
		clauses = append(clauses, describeFault(d)+" ("+formatProbability(d.Probability)+")")
	}
	return "These candidates are more likely harmless than a fault: " + formatList(clauses) + ". " + harmlessDistinction
}
