package score

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/epochstore/epochstore/client"
)

// maxAmbiguousProbability is the highest probability that is right for a cause that the data cannot establish.
const maxAmbiguousProbability = 0.8

// Result is a case and its report. A result file has one on each line.
type Result struct {
	ID      string          `json:"id"`
	Suite   string          `json:"suite"`
	Family  string          `json:"family"`
	Label   Label           `json:"label,omitzero"`
	Seconds float64         `json:"seconds"` // The wall time of the investigation.
	Grade   Grade           `json:"grade"`
	Report  json.RawMessage `json:"report,omitempty"`
	// EvidenceError is set if a cause lacks evidence, or if a query does not replay exactly.
	EvidenceError string `json:"evidence_error,omitempty"`
}

// Grade is the comparison of a report with its label.
type Grade struct {
	// Checks has the measures that apply to the case.
	Checks map[Measure]bool `json:"checks"`
	// SpuriousCount is the number of causes after the first that match no true cause.
	SpuriousCount int      `json:"spurious_count"`
	HasCause      bool     `json:"has_cause"`
	Probability   float64  `json:"probability"` // Of the first cause, like the next two.
	HasLocation   bool     `json:"has_location"`
	HasMechanism  bool     `json:"has_mechanism"`
	FigureErrors  []string `json:"figure_errors,omitempty"`
}

// Measure is a condition on a report. docs/accuracy.md defines each.
type Measure string

// The measures.
const (
	Top1       Measure = "top-1"
	Top3       Measure = "top-3"
	Mechanism  Measure = "mechanism"
	FalseCause Measure = "false cause"
	Doubt      Measure = "doubt stated"
	Changed    Measure = "changed"
	Abstention Measure = "inconclusive"
	Onset      Measure = "onset"
	Counts     Measure = "counts"
	AllCauses  Measure = "all causes"
	Projected  Measure = "projected"
)

var measures = []Measure{
	Top1, Top3, Mechanism, FalseCause, Doubt, Changed, Abstention, Onset, Counts, AllCauses, Projected,
}

func (m Measure) isDesirable() bool { return m != FalseCause && m != Changed && m != Abstention }

// Answer is what the scorer reads of a report.
type Answer struct {
	Verdict         string
	Causes          []Cause
	SearchedThrough string `json:"searched_through"`
}

// GradeAnswer compares answer with l.
func (l Label) GradeAnswer(answer Answer) Grade {
	causes := answer.Causes
	grade := Grade{
		Checks: map[Measure]bool{Abstention: answer.Verdict == client.VerdictInconclusive}, HasCause: len(causes) > 0,
	}
	for index, cause := range causes {
		hasLocation := l.matchesAny(Expected.MatchesLocation, cause)
		if index == 0 {
			grade.Probability, grade.HasLocation = cause.Probability, hasLocation
			grade.HasMechanism = l.matchesAny(Expected.MatchesMechanism, cause)
		} else if !hasLocation {
			grade.SpuriousCount++
		}
	}
	if l.Truth != nil && len(causes) > 0 {
		l.gradeFigures(causes[0], &grade)
	}
	candidates := slices.Clone(causes)
	for _, cause := range causes {
		candidates = append(candidates, cause.Alternatives...)
	}
	switch {
	case l.IsExhaustive:
		permitted := Label{Causes: slices.Concat(l.Causes, l.Optional)}
		isFalse := func(cause Cause) bool { return !permitted.matchesAny(Expected.MatchesLocation, cause) }
		grade.Checks[AllCauses] = l.matchesAll(Expected.MatchesMechanism, causes, len(causes)) &&
			!slices.ContainsFunc(causes, isFalse)
		grade.Checks[Projected] = answer.SearchedThrough != ""
		grade.HasLocation = grade.HasCause && !isFalse(causes[0])
	case l.IsAmbiguous:
		grade.Checks[Doubt] = grade.Probability <= maxAmbiguousProbability &&
			l.matchesAll(Expected.MatchesMechanism, candidates, len(candidates))
	case l.IsLate:
		grade.Checks[Doubt] = answer.Verdict != client.VerdictNoAnomaly && (!grade.HasCause || grade.HasLocation)
	case len(l.Causes) == 0:
		grade.Checks[FalseCause] = grade.HasCause
	default:
		grade.Checks[Top1] = l.matchesAll(Expected.MatchesLocation, causes, len(l.Causes))
		grade.Checks[Top3] = l.matchesAll(Expected.MatchesLocation, candidates, len(l.Causes)+2)
		grade.Checks[Mechanism] = l.matchesAll(Expected.MatchesTrigger, causes, len(l.Causes))
	}
	return grade
}

func (l Label) matchesAny(matches func(Expected, Cause) bool, cause Cause) bool {
	return slices.ContainsFunc(l.Causes, func(expected Expected) bool { return matches(expected, cause) })
}

// matchesAll reports whether every true cause is among the first rankCount of causes.
func (l Label) matchesAll(matches func(Expected, Cause) bool, causes []Cause, rankCount int) bool {
	for _, expected := range l.Causes {
		if !slices.ContainsFunc(causes[:min(rankCount, len(causes))], func(c Cause) bool { return matches(expected, c) }) {
			return false
		}
	}
	return true
}

// ListFailures returns the measures in which the report is wrong.
func (g Grade) ListFailures() []Measure {
	return slices.DeleteFunc(slices.Clone(measures), func(measure Measure) bool {
		value, isApplicable := g.Checks[measure]
		return !isApplicable || value == measure.isDesirable() || measure == Abstention || measure == Projected
	})
}

// ReadResults reads a result file.
func ReadResults(path string) (results []Result, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var result Result
		if err := decoder.Decode(&result); err != nil {
			return nil, fmt.Errorf("parse line=%d of path=%s: %w", len(results)+1, path, err)
		}
		results = append(results, result)
	}
	return results, nil
}

// WriteResults writes a result file.
func WriteResults(path string, results []Result) error {
	var content []byte
	for _, result := range results {
		line, err := json.Marshal(result)
		if err != nil {
			return err
		}
		content = append(append(content, line...), '\n')
	}
	return os.WriteFile(path, content, 0o644)
}
