package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	concurrentReplayCount = 6
	// A replay gets minReplayDuration, plus the recorded duration divided by replaySpeedup, to send its history.
	minReplayDuration = 5 * time.Second
	replaySpeedup     = 100
	maxReplayLag      = 2 * time.Second
	// The requests that arrived within replayBatchDuration are sent concurrently.
	replayBatchDuration = 10 * time.Second
)

var errReplayLag = errors.New("the replay fell behind")

// replayScenarios repeats each recorded check in a tenant of its own, named SCENARIO-SECONDS-ATTEMPT.
func replayScenarios(ctx context.Context, scenarios []scenario, scores *scorer) error {
	var group errgroup.Group
	group.SetLimit(concurrentReplayCount)
	for _, current := range scenarios {
		events, err := readRecording(filepath.Join(scores.replayDirectory, current.name, recordingFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, group.Wait())
		}
		for index, check := range events {
			if check.CheckDelay > 0 {
				group.Go(func() error { return replayCheck(ctx, current, events[:index+1], scores) })
			}
		}
	}
	return group.Wait()
}

// replayCheck repeats the check that is the last of events. If the cluster is too slow, it starts over with more time.
func replayCheck(ctx context.Context, current scenario, events []event, scores *scorer) error {
	const maxAttemptCount = 4
	check := events[len(events)-1]
	duration := minReplayDuration + check.Time.Sub(events[0].Time)/replaySpeedup
	for attempt := 1; ; attempt++ {
		tenant := fmt.Sprintf("%s-%.0f-%d", current.name, check.CheckDelay.Seconds(), attempt)
		err := sendHistory(ctx, events, time.Since(check.Time)+duration, scores.url, tenant)
		if err == nil {
			return scores.runChecks(ctx, current, tenant, check.CheckDelay)
		}
		if !errors.Is(err, errReplayLag) || attempt == maxAttemptCount {
			return fmt.Errorf("tenant=%s: %w", tenant, err)
		}
		duration *= 2
	}
}

// sendHistory sends the requests with offset added to their timestamps, none before its shifted arrival time.
// It returns at the shifted time of the last event.
func sendHistory(ctx context.Context, events []event, offset time.Duration, clusterURL, tenant string) error {
	var batch errgroup.Group
	batchStart := events[0].Time
	for _, next := range events {
		if next.Time.Sub(batchStart) > replayBatchDuration {
			if err := batch.Wait(); err != nil {
				return err
			}
			batchStart = next.Time
		}
		batch.Go(func() error {
			if err := sleepUntil(ctx, next.Time.Add(offset)); err != nil || next.CheckDelay > 0 {
				return err
			}
			return sendShiftedRequest(ctx, next, offset, clusterURL, tenant)
		})
	}
	if err := batch.Wait(); err != nil {
		return err
	}
	if lag := time.Since(events[len(events)-1].Time.Add(offset)); lag > maxReplayLag {
		return fmt.Errorf("%w: lag=%s exceeds %s", errReplayLag, lag, maxReplayLag)
	}
	return nil
}

func sendShiftedRequest(ctx context.Context, recorded event, offset time.Duration, clusterURL, tenant string) error {
	shifted, err := shiftRequest(recorded, offset)
	if err != nil {
		return err
	}
	// A history arrives much faster than it was recorded, so the cluster may throttle it.
	return retryUntilSuccess(ctx, func() error {
		response, err := shifted.sendRequest(ctx, clusterURL, tenant)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("path=%s got status=%d: %q", recorded.Path, response.StatusCode, body)
		}
		return err
	})
}
