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

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	concurrentReplayCount = 10
	maxSegmentDuration    = 150 * time.Second
	// A replay gets minReplayDuration, plus the recorded duration divided by replaySpeedup, to send its history.
	minReplayDuration = 5 * time.Second
	replaySpeedup     = 40
	maxReplayLag      = 2 * time.Second
	// The requests that arrived within replayBatchDuration are sent concurrently.
	replayBatchDuration = 10 * time.Second
)

var errReplayLag = errors.New("the replay fell behind")

// replayScenarios divides the checks of each recording into segments, and replays those concurrently.
func replayScenarios(ctx context.Context, scenarios []scenario, scores *scorer) error {
	var group errgroup.Group
	group.SetLimit(concurrentReplayCount)
	for _, current := range scenarios {
		events, err := readRecording(filepath.Join(scores.replayDirectory, current.name, recordingFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, group.Wait())
		}
		for _, checkIndexes := range splitSegments(events) {
			group.Go(func() error { return replaySegment(ctx, current, events, checkIndexes, scores) })
		}
	}
	return group.Wait()
}

// splitSegments returns the indexes of the checks in events, in groups that span at most maxSegmentDuration.
func splitSegments(events []event) (segments [][]int) {
	for index, next := range events {
		switch last := len(segments) - 1; {
		case next.CheckDelay == 0:
		case last >= 0 && next.CheckDelay-events[segments[last][0]].CheckDelay <= maxSegmentDuration:
			segments[last] = append(segments[last], index)
		default:
			segments = append(segments, []int{index})
		}
	}
	return segments
}

// replaySegment sends the history before the first check at full speed to a new tenant, and the rest in real time.
// If the cluster is too slow for the history, it starts over with more time.
func replaySegment(ctx context.Context, current scenario, events []event, checkIndexes []int, scores *scorer) error {
	const maxAttemptCount = 4
	firstCheck := events[checkIndexes[0]]
	duration := minReplayDuration + firstCheck.Time.Sub(events[0].Time)/replaySpeedup
	var tenant string
	var offset time.Duration
	err := errReplayLag
	for attempt := 1; attempt <= maxAttemptCount && errors.Is(err, errReplayLag); attempt++ {
		tenant = fmt.Sprintf("%s-%.0f-%d", current.name, firstCheck.CheckDelay.Seconds(), attempt)
		offset = time.Since(firstCheck.Time) + duration
		err = sendHistory(ctx, events[:checkIndexes[0]+1], offset, scores.url, tenant)
		duration *= 2
	}
	for position := 0; err == nil && position < len(checkIndexes); position++ {
		index := checkIndexes[position]
		err = scores.runChecks(ctx, current, tenant, events[index].CheckDelay)
		if err == nil && position+1 < len(checkIndexes) {
			err = sendHistory(ctx, events[index:checkIndexes[position+1]+1], offset, scores.url, tenant)
		}
	}
	if err != nil {
		return fmt.Errorf("tenant=%s: %w", tenant, err)
	}
	return nil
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
			if err := admission.Sleep(ctx, time.Until(next.Time.Add(offset))); err != nil || next.CheckDelay > 0 {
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

func sendShiftedRequest(
	ctx context.Context, recordedEvent event, offset time.Duration, clusterURL, tenant string,
) error {
	shiftedEvent, err := shiftRequest(recordedEvent, offset)
	if err != nil {
		return err
	}
	// A history arrives much faster than it was recorded, so the cluster may throttle it.
	var permanentErr error
	err = retryUntilSuccess(ctx, func() error {
		response, err := shiftedEvent.sendRequest(ctx, clusterURL, tenant)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode < http.StatusMultipleChoices {
			return err
		}
		err = fmt.Errorf("path=%s got status=%d: %q", recordedEvent.Path, response.StatusCode, body)
		if response.StatusCode != http.StatusTooManyRequests && response.StatusCode != http.StatusServiceUnavailable {
			permanentErr, err = err, nil
		}
		return err
	})
	return errors.Join(permanentErr, err)
}
