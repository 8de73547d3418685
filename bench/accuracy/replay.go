package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// replayNamePattern matches NUMBER-SCENARIO.ONSET_UNIX_SECONDS.xz. Such a file holds the requests of a running fleet:
// for each the line "UNIX_NANOSECONDS PATH LENGTH", and then the uncompressed body.
var replayNamePattern = regexp.MustCompile(`^\d+-(\w+)\.(\d+)\.xz$`)

// replayDelays are the times from the onset to the investigations.
var replayDelays = []time.Duration{
	60 * time.Second, 67 * time.Second, 120 * time.Second, 183 * time.Second, 300 * time.Second,
}

// replayLabel is an entry of the -labels file, a JSON object whose keys are scenarios.
type replayLabel struct {
	Service string `json:"service"` // The scope with -scoped.
	// Answer matches "SERVICE KIND ATTRIBUTES_JSON" of the first cause or, without a cause, the verdict.
	Answer *regexp.Regexp `json:"answer"`
}

func listReplayCases(o options) (runners []caseRunner, err error) {
	if o.url != "" {
		return nil, errors.New("-suite=replay runs only in process, without -url")
	}
	data, err := os.ReadFile(o.labelsPath)
	if err != nil {
		return nil, fmt.Errorf("read -labels: %w", err)
	}
	var labels map[string]replayLabel
	if err := json.Unmarshal(data, &labels); err != nil {
		return nil, fmt.Errorf("parse -labels=%q: %w", o.labelsPath, err)
	}
	paths, err := filepath.Glob(filepath.Join(o.recordings, "*"+o.scenario+"*.xz"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("-recordings=%q has no *%s*.xz", o.recordings, o.scenario)
	}
	for _, path := range paths {
		fields := replayNamePattern.FindStringSubmatch(filepath.Base(path))
		if fields == nil || labels[fields[1]].Answer == nil {
			return nil, fmt.Errorf("path=%s does not name a scenario of -labels=%q", path, o.labelsPath)
		}
		onsetSeconds, err := strconv.ParseInt(fields[2], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("onset of path=%s: %w", path, err)
		}
		for _, delay := range replayDelays {
			runners = append(runners, func(ctx context.Context, _ store) (outcome, error) {
				scoredOutcome, err := runReplay(ctx, path, time.Unix(onsetSeconds, 0).Add(delay), labels[fields[1]],
					o.isScoped)
				scoredOutcome.group = filepath.Base(filepath.Dir(path)) + " " + fields[1]
				scoredOutcome.label = fmt.Sprintf("%s after %s", scoredOutcome.group, delay)
				return scoredOutcome, err
			})
		}
	}
	return runners, nil
}

// runReplay investigates, with default windows, the requests that arrived by endTime.
func runReplay(ctx context.Context, path string, endTime time.Time, label replayLabel, isScoped bool) (outcome, error) {
	target, err := loadRequests(ctx, path, endTime)
	if err != nil {
		return outcome{}, fmt.Errorf("load path=%s: %w", path, err)
	}
	var request investigate.Request
	if isScoped {
		request.Service = label.Service
	}
	result, err := target.investigate(ctx, request)
	if err != nil {
		return outcome{}, err
	}
	answer := result.Verdict
	if len(result.Causes) > 0 {
		attributes, err := json.Marshal(result.Causes[0].Attributes)
		if err != nil {
			return outcome{}, err
		}
		answer = fmt.Sprintf("%s %s %s", result.Causes[0].Service, result.Causes[0].Kind, attributes)
	}
	return outcome{result: result, checks: []check{{"right", label.Answer.MatchString(answer)}}}, nil
}

func loadRequests(ctx context.Context, path string, endTime time.Time) (*memoryStore, error) {
	content, err := exec.CommandContext(ctx, "xz", "--decompress", "--stdout", "--", path).Output()
	if err != nil {
		return nil, fmt.Errorf("run xz: %w", err)
	}
	signals := map[string]model.Signal{"/v1/traces": model.Traces, "/v1/logs": model.Logs, "/v1/metrics": model.Metrics}
	input, target := bufio.NewReader(bytes.NewReader(content)), newMemoryStore()
	target.sealTime = endTime.UnixNano()
	for {
		var receiveTime int64
		var requestPath string
		var length uint32
		_, err := fmt.Fscanln(input, &receiveTime, &requestPath, &length)
		if errors.Is(err, io.EOF) || receiveTime > target.sealTime {
			return target, nil
		} else if err != nil {
			return nil, err
		}
		body := make([]byte, length)
		if _, err := io.ReadFull(input, body); err != nil {
			return nil, err
		}
		signal, isOTLP := signals[requestPath]
		format := otlp.FormatOTLP
		if !isOTLP {
			signal, format = model.Metrics, otlp.FormatRemoteWrite1
		}
		if err := target.appendBatch(&loadgen.Batch{Signal: signal, Payload: body}, format); err != nil {
			return nil, err
		}
	}
}
