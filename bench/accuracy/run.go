package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
	"github.com/epochstore/epochstore/client"
)

// tenant is a store.Memory or a store.Cluster.
type tenant interface {
	Investigate(ctx context.Context, request client.InvestigationRequest) (json.RawMessage, error)
	VerifyEvidence(ctx context.Context, evidence client.Evidence) error
}

// runCases scores cases on the cluster at url or, if that is empty, in this process.
func runCases(ctx context.Context, cases []suite.Case, url string, workerCount int) ([]score.Result, error) {
	results := make([][]score.Result, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(workerCount, 1))
	for index, c := range cases {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() (err error) {
			if results[index], err = runCase(ctx, c, url); err != nil {
				return fmt.Errorf("case=%s: %w", c.ID, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

func runCase(ctx context.Context, c suite.Case, url string) ([]score.Result, error) {
	if c.LoadQuestions != nil {
		return runQuestions(ctx, c, url)
	}
	result, err := runInvestigation(ctx, c.Load, url)
	result.ID, result.Suite, result.Family = c.ID, c.Suite, c.Family
	if c.IsHeldOut {
		result.Label, result.Report = score.Label{}, nil
	}
	if err != nil || c.LoadOriginal == nil {
		return []score.Result{result}, err
	}
	original, err := runInvestigation(ctx, c.LoadOriginal, url)
	before, after := original.Grade, result.Grade
	result.Grade = score.Grade{Checks: map[score.Measure]bool{
		score.Changed: before.HasCause != after.HasCause || before.HasLocation != after.HasLocation ||
			before.HasMechanism != after.HasMechanism,
	}}
	return []score.Result{result}, err
}

// runQuestions returns a result for each question of c, whose ID ends with the index of that.
func runQuestions(ctx context.Context, c suite.Case, url string) (results []score.Result, _ error) {
	input, questions, err := c.LoadQuestions()
	if err != nil {
		return nil, err
	}
	err = useTenant(ctx, input, url, func(target tenant) error {
		for index, question := range questions {
			result, err := gradeQuestion(ctx, target, question)
			if err != nil {
				return err
			}
			result.ID, result.Suite, result.Family = fmt.Sprint(c.ID, "#", index), c.Suite, c.Family
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

func runInvestigation(ctx context.Context, load suite.Loader, url string) (result score.Result, _ error) {
	input, label, err := load()
	if err != nil {
		return result, err
	}
	err = useTenant(ctx, input, url, func(target tenant) (err error) {
		result, err = gradeQuestion(ctx, target, suite.Question{Request: input.Request, Label: label})
		return err
	})
	return result, err
}

// useTenant calls use with a tenant that has input, on the cluster at url or, if that is empty, in this process.
func useTenant(ctx context.Context, input *store.Input, url string, use func(tenant) error) (err error) {
	var target tenant
	if url == "" {
		var memory *store.Memory
		if memory, err = store.LoadMemory(input); err == nil {
			target, err = memory, memory.RunAnalyzer(ctx, input.Request.Current)
		}
	} else {
		var tenantClient *client.Client
		if tenantClient, err = client.New(client.Options{URLs: []string{url}, Tenant: "accuracy-" + client.NewSession()}); err == nil {
			defer tenantClient.Close()
			target, err = store.LoadCluster(ctx, tenantClient, input)
		}
	}
	if err != nil {
		return err
	}
	return use(target)
}

func gradeQuestion(ctx context.Context, target tenant, question suite.Question) (result score.Result, err error) {
	start := time.Now()
	if result.Report, err = target.Investigate(ctx, question.Request); err != nil {
		return result, err
	}
	result.Seconds = time.Since(start).Seconds()
	var answer score.Answer
	if err := json.Unmarshal(result.Report, &answer); err != nil {
		return result, err
	}
	result.Label, result.Grade = question.Label, question.Label.GradeAnswer(answer)
	result.Label.Truth = nil // It has every request.
	if err := verifyEvidence(ctx, target, result.Report); err != nil {
		result.EvidenceError = err.Error()
	}
	return result, nil
}

func verifyEvidence(ctx context.Context, target tenant, report json.RawMessage) error {
	var content struct {
		Causes []struct{ Evidence []client.Evidence }
	}
	if err := json.Unmarshal(report, &content); err != nil {
		return err
	}
	for index, cause := range content.Causes {
		if len(cause.Evidence) == 0 {
			return fmt.Errorf("cause rank=%d has no evidence", index+1)
		}
		for _, evidence := range cause.Evidence {
			if err := target.VerifyEvidence(ctx, evidence); err != nil {
				return err
			}
		}
	}
	return nil
}
