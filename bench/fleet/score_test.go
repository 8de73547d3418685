package main

import (
	"io"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/client"
)

func TestGradeResult(t *testing.T) {
	release := expectCause("payments", "release").withAttribute("service.version", "2")
	newResult := func(service, kind, version string) client.Investigation {
		return client.Investigation{Verdict: client.VerdictCauseFound, Causes: []client.Cause{
			{Service: service, Kind: kind, Attributes: map[string]any{"service.version": version}, Summary: "limit=" + version},
			{Service: "payments", Kind: "release", Attributes: map[string]any{"service.version": "2"}},
		}}
	}
	for _, testCase := range []struct {
		name          string
		result        client.Investigation
		cause         *expectedCause
		expectedGrade grade
	}{
		{"all fields match", newResult("payments", "release", "2"), release, gradeCorrect},
		{"other attribute", newResult("payments", "release", "1"), release, gradeServiceOnly},
		{"other kind", newResult("payments", "host", "2"), release, gradeServiceOnly},
		{"trigger", newResult("orders", "change", "2"), expectCause("orders").withTrigger("limit=2"), gradeCorrect},
		{"other trigger", newResult("orders", "change", "1"), expectCause("orders").withTrigger("limit=2"), gradeServiceOnly},
		{"match at rank 2", newResult("orders", "release", "2"), release, gradeWrongCause},
		{"missed fault", client.Investigation{Verdict: client.VerdictNoAnomaly}, release, gradeMissed},
		{"healthy", client.Investigation{Verdict: client.VerdictNoAnomaly}, nil, gradeCorrect},
		{"false cause", newResult("payments", "release", "2"), nil, gradeWrongCause},
		{"inconclusive", client.Investigation{Verdict: client.VerdictInconclusive}, nil, gradeInconclusive},
	} {
		if actual := gradeResult(testCase.result, testCase.cause); actual != testCase.expectedGrade {
			t.Errorf("%s: grade=%s, expected %s", testCase.name, actual, testCase.expectedGrade)
		}
	}
}

func TestReportEnforcesTargets(t *testing.T) {
	for _, testCase := range []struct {
		scenario   scenario
		grade      grade
		maxPercent int
	}{
		{developmentFaults[0], gradeServiceOnly, 20},
		{scenario{}, gradeWrongCause, 2},
		{scenario{}, gradeInconclusive, 10},
		{scenario{}, gradeError, 10},
	} {
		for _, percent := range []int{testCase.maxPercent, testCase.maxPercent + 1} {
			err := writeReport(io.Discard, slices.Concat(
				slices.Repeat([]check{{scenario: testCase.scenario, grade: testCase.grade}}, percent),
				slices.Repeat([]check{{scenario: testCase.scenario, grade: gradeCorrect}}, 100-percent)))
			if (err != nil) != (percent > testCase.maxPercent) {
				t.Errorf("grade=%s in %d%% of checks, limit %d%%: error=%v",
					testCase.grade, percent, testCase.maxPercent, err)
			}
		}
	}
}
