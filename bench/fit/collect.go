package main

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
)

// collectTables investigates cases, and replaces their tables in directory.
func collectTables(ctx context.Context, cases []suite.Case, directory string) error {
	choices := make([][]choice, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, c := range cases {
		group.Go(func() (err error) {
			if choices[index], err = collectChoices(ctx, c, index); err != nil {
				return fmt.Errorf("case=%s: %w", c.ID, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	tables := map[string][]choice{}
	for index, c := range cases {
		name := c.Suite
		if name == "recorded" || name == "scoped" || name == "shortened" { // Several requests about the same recordings.
			name = c.Family
		}
		tables[name] = append(tables[name], choices[index]...)
	}
	for name, table := range tables {
		if err := writeTable(filepath.Join(directory, name+tableSuffix), table); err != nil {
			return err
		}
	}
	return nil
}

func collectChoices(ctx context.Context, c suite.Case, caseIndex int) ([]choice, error) {
	input, label, err := c.Load()
	if err != nil {
		return nil, err
	}
	memory, err := store.LoadMemory(input)
	if err != nil {
		return nil, err
	}
	incidents, err := memory.Engine.ListHypotheses(ctx, memory.Snapshot, input.Request)
	causes := label.Causes
	if label.IsAmbiguous { // Each of the two explanations is true in every other case.
		causes = causes[min(caseIndex%2, len(causes)):min(caseIndex%2+1, len(causes))]
	}
	choices := slices.DeleteFunc(labelIncidents(incidents, causes), func(c choice) bool {
		return len(c.Right) == 0 || len(c.Wrong) == 0
	})
	for index := range choices {
		choices[index].Case = c.ID
	}
	return choices, err
}

// labelIncidents returns the choices of incidents, given the true causes.
func labelIncidents(incidents []*explain.Incident, causes []score.Expected) (choices []choice) {
	remaining := slices.Clone(causes)
	for index, incident := range incidents {
		if incident.FaultFeatures == nil {
			continue
		}
		location := labelLocations(incident, remaining)
		causeIndex := slices.IndexFunc(
			remaining,
			func(cause score.Expected) bool { return hasLocation(incident, cause) },
		)
		if index == 0 && len(causes) > 0 {
			choices = append(choices, location)
			if causeIndex < 0 {
				continue // The location is wrong, which does not tell whether its symptoms are those of the fault.
			}
		}
		fault := choice{Decision: decisionFault}
		fault.addHypothesis(incident.FaultFeatures, causeIndex >= 0)
		for _, features := range incident.HarmlessFeatures {
			fault.addHypothesis(features, causeIndex < 0)
		}
		choices = append(choices, fault)
		if causeIndex >= 0 {
			mechanism := choice{Decision: decisionMechanism}
			for _, hypothesis := range incident.Mechanisms {
				mechanism.addHypothesis(
					hypothesis.Features,
					remaining[causeIndex].MatchesMechanism(convertMechanism(hypothesis)),
				)
			}
			choices = append(choices, mechanism, labelTriggers(incident, remaining[causeIndex]))
			remaining = slices.Delete(remaining, causeIndex, causeIndex+1)
		}
	}
	return choices
}

func labelLocations(incident *explain.Incident, causes []score.Expected) choice {
	const maxRivalCount = 16
	location := choice{Decision: decisionLocation}
	for index, rival := range incident.Rivals[:min(len(incident.Rivals), maxRivalCount)] {
		isRight := slices.ContainsFunc(causes, func(cause score.Expected) bool {
			return cause.MatchesLocation(score.Cause{Service: rival.Service})
		})
		if index == 0 && !isRight &&
			slices.ContainsFunc(causes, func(cause score.Expected) bool { return hasLocation(incident, cause) }) {
			return choice{} // Only its mechanism leads to the cause, and those of the rivals are unknown.
		}
		location.addHypothesis(rival.Features, isRight)
	}
	location.addHypothesis(explain.Features{parameters.Unlisted: 1}, len(location.Right) == 0)
	return location
}

// labelTriggers omits restarts, releases and messages unless cause states its trigger, or that it has none. Those can
// be a part of the fault.
func labelTriggers(incident *explain.Incident, cause score.Expected) choice {
	trigger, texts := choice{Decision: decisionTrigger}, cause.Triggers
	isLabelled := cause.HasNoTrigger || len(texts) > 0
	if !isLabelled {
		texts = cause.Values
	}
	for _, hypothesis := range incident.Triggers {
		if isLabelled || hypothesis.Kind.IsDeliberate() && !hypothesis.Kind.IsLifecycle() {
			trigger.addHypothesis(hypothesis.Features, slices.ContainsFunc(texts, func(text string) bool {
				return strings.Contains(hypothesis.GetText()+" "+hypothesis.ID, text)
			}))
		}
	}
	trigger.addHypothesis(nil, len(trigger.Right) == 0)
	return trigger
}

func hasLocation(incident *explain.Incident, cause score.Expected) bool {
	return cause.MatchesLocation(score.Cause{Service: incident.Service}) ||
		slices.ContainsFunc(incident.Mechanisms, func(m *explain.Mechanism) bool {
			return cause.MatchesLocation(convertMechanism(m))
		})
}

func convertMechanism(m *explain.Mechanism) score.Cause {
	return score.Cause{Service: m.Service, Kind: string(m.Kind), Attributes: m.ListAttributes()}
}
