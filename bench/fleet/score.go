package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
)

// grade classifies the result of one investigation.
type grade string

const (
	gradeCorrect      grade = "correct"
	gradeServiceOnly  grade = "service_only" // The expected service, with another kind or attribute.
	gradeWrongCause   grade = "wrong_cause"
	gradeMissed       grade = "missed"
	gradeInconclusive grade = "inconclusive"
	gradeError        grade = "error"
)

// expectedCause is the first cause of a correct result. An empty field accepts any value.
type expectedCause struct {
	services []string // Alternative names: spans and Prometheus name a database differently.
	kinds    []string // Alternatives, where the definitions of two kinds apply.
	trigger  string   // A part of the summary.

	attributeKey, attributeValue string
}

// gradeResult compares result with expected, which is nil for a healthy fleet.
func gradeResult(result client.Investigation, expected *expectedCause) grade {
	switch {
	case result.Verdict == client.VerdictNoAnomaly && expected == nil:
		return gradeCorrect
	case result.Verdict == client.VerdictNoAnomaly:
		return gradeMissed
	case len(result.Causes) == 0:
		return gradeInconclusive
	}
	switch cause := result.Causes[0]; {
	case expected == nil || len(expected.services) > 0 && !slices.Contains(expected.services, cause.Service):
		return gradeWrongCause
	case len(expected.kinds) > 0 && !slices.Contains(expected.kinds, cause.Kind), !strings.Contains(cause.Summary, expected.trigger),
		expected.attributeKey != "" && fmt.Sprint(cause.Attributes[expected.attributeKey]) != expected.attributeValue:
		return gradeServiceOnly
	case result.Verdict != client.VerdictCauseFound:
		return gradeInconclusive
	}
	return gradeCorrect
}

// check is one graded investigation.
type check struct {
	scenario scenario
	delay    time.Duration // From the onset.
	scope    string
	grade    grade
}

// scorer runs and collects the checks on the cluster at url.
type scorer struct {
	options
	url string

	mutex  sync.Mutex
	checks []check
}

// runChecks runs the default command for the entry service and for the whole tenant, and saves both results.
func (s *scorer) runChecks(ctx context.Context, current scenario, tenant string, delay time.Duration) error {
	directory := filepath.Join(s.outputDirectory, current.name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, arguments := range [][]string{{entryService}, nil} {
		scope := cmp.Or(append(arguments, "fleet")...)
		completedCheck := check{scenario: current, delay: delay, scope: scope, grade: gradeError}
		result, err := s.runInvestigation(ctx, tenant, arguments)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		description := fmt.Sprint(err)
		if err == nil {
			completedCheck.grade, description = gradeResult(result, current.expected), describeResult(result)
		}
		log.Printf("%s +%s %s: %s: %s", current.name, delay, completedCheck.scope, completedCheck.grade, description)
		s.mutex.Lock()
		s.checks = append(s.checks, completedCheck)
		s.mutex.Unlock()
		fileName := fmt.Sprintf("result-%04.0f-%s.json", delay.Seconds(), completedCheck.scope)
		if err := os.WriteFile(filepath.Join(directory, fileName), result.Body, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (s *scorer) runInvestigation(
	ctx context.Context, tenant string, arguments []string,
) (result client.Investigation, err error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, s.executable,
		append([]string{"investigate", "--url", s.url, "--tenant", tenant, "--json"}, arguments...)...)
	command.Stderr = &errorOutput
	result.Body, err = command.Output()
	if err != nil {
		return result, fmt.Errorf("%w: %s", err, errorOutput.String())
	}
	err = json.Unmarshal(result.Body, &result)
	return result, err
}

func describeResult(result client.Investigation) string {
	if len(result.Causes) == 0 {
		return result.Summary
	}
	cause := result.Causes[0]
	return fmt.Sprintf("%s in %s %v: %s", cause.Kind, cause.Service, cause.Attributes, result.Summary)
}
