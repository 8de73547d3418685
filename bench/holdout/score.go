package main

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

type cause struct {
	Service, Kind string
	Attributes    map[string]any
	Score         float64
	Evidence      []struct {
		Query json.RawMessage
		Rows  []any
	}
}

type coverageEntry struct {
	Signal         string
	Complete       bool
	LaggingSources []string `json:"lagging_sources"`
}

type investigation struct {
	Verdict  string
	Coverage []coverageEntry
	Causes   []cause
	body     []byte
}

// outcome is the score of one case. For a control, isTop1 means the verdict no_anomaly and
// isTop3 means that no cause is reported.
type outcome struct {
	isTop1, isTop3 bool
	// violations lists breaches of the API contract: evidence, coverage and harmless releases.
	violations []string
}

func runInvestigation(client tenantClient, c *incident, commitTokens []string) (*investigation, error) {
	var snapshot struct{ ID string }
	if _, err := client.postJSON("/api/v1/snapshots", map[string]any{"commit_tokens": commitTokens},
		&snapshot); err != nil {
		return nil, err
	}
	request := map[string]any{"current": c.current, "baseline": c.baseline, "snapshot": snapshot.ID}
	if c.symptomService != "" {
		request["service"] = c.symptomService
	}
	result := &investigation{}
	var err error
	result.body, err = client.postJSON("/api/v1/investigations", request, result)
	return result, err
}

func (e expectedCause) matchesCause(actual cause) bool {
	for key, value := range e.Attributes {
		if actual.Attributes[key] != value {
			return false
		}
	}
	return slices.Contains(e.Services, actual.Service) && slices.Contains(e.Kinds, actual.Kind)
}

// hasExpectedCauses reports whether the first rankCount causes include every expected one.
func hasExpectedCauses(c *incident, result *investigation, rankCount int) bool {
	for _, expected := range c.expected {
		if !slices.ContainsFunc(result.Causes[:min(rankCount, len(result.Causes))], expected.matchesCause) {
			return false
		}
	}
	return result.Verdict == "cause_found"
}

// scoreInvestigation scores a result over all data. Two faults must take the first two ranks.
func scoreInvestigation(client tenantClient, c *incident, result *investigation) outcome {
	o := outcome{isTop1: hasExpectedCauses(c, result, len(c.expected)), isTop3: hasExpectedCauses(c, result, 3)}
	if len(c.expected) == 0 {
		o.isTop1, o.isTop3 = result.Verdict == "no_anomaly", len(result.Causes) == 0
	}
	o.violations = checkCauses(client, c, result)
	return o
}

// checkCauses replays all evidence and rejects the harmless release at any rank.
func checkCauses(client tenantClient, c *incident, result *investigation) (violations []string) {
	for _, actual := range result.Causes {
		if c.harmlessRelease != nil && actual.Kind == "release" && actual.Service == c.harmlessRelease.name {
			violations = append(violations, "harmless release reported: service="+actual.Service)
		}
		if len(actual.Evidence) == 0 {
			violations = append(violations, "cause without evidence: service="+actual.Service)
		}
		for _, evidence := range actual.Evidence {
			var replay struct{ Rows []any }
			_, err := client.postJSON("/api/v1/query", evidence.Query, &replay)
			if err != nil || len(replay.Rows) == 0 || !reflect.DeepEqual(replay.Rows, evidence.Rows) {
				violations = append(violations,
					fmt.Sprintf("evidence is empty or differs on replay: query=%s error=%v", evidence.Query, err))
			}
		}
	}
	return violations
}

// checkDelayedResult checks a result obtained while the late streams were behind.
func checkDelayedResult(client tenantClient, c *incident, streams []*stream, result *investigation) []string {
	violations := checkCauses(client, c, result)
	if result.Verdict == "no_anomaly" {
		violations = append(violations, "verdict=no_anomaly with late signal="+c.lateSignal)
	}
	for _, s := range streams {
		// Without headers the store derives the source ID, so any source matches.
		isListed := slices.ContainsFunc(result.Coverage, func(entry coverageEntry) bool {
			// Without watermarks it names a collector's instances instead.
			isNamed := slices.ContainsFunc(entry.LaggingSources, func(name string) bool {
				return name == s.source || c.headerMode == "closed" && s.lateHosts[name]
			})
			return entry.Signal == s.signal && !entry.Complete && (c.headerMode == "none" || isNamed)
		})
		if s.isLate && !isListed {
			return append(violations, fmt.Sprintf("lagging source not listed: source=%s signal=%s", s.source, s.signal))
		}
	}
	return violations
}
