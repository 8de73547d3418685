package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// recordedWindow is a window of case.json.
type recordedWindow struct {
	report.Window
	Directory string `json:"directory"`
}

// recordedCase is the contents of case.json, or of control.json, which has no RootCauseService.
type recordedCase struct {
	ID               string         `json:"id"`
	EntryService     string         `json:"entry_service"`
	Baseline         recordedWindow `json:"baseline"`
	Current          recordedWindow `json:"current"`
	IsSignalMissing  bool           `json:"required_signal_missing"`
	RootCauseService string         `json:"root_cause_service"`
	AcceptedServices []string       `json:"accepted_services"`
	FaultType        string         `json:"fault_type"`
}

// listRecordedCases returns the faults and controls under o.recordings, except those that lack the signal of their
// fault.
func listRecordedCases(o options) (runners []caseRunner, err error) {
	paths, err := filepath.Glob(filepath.Join(o.recordings, "c*s", "*"+o.scenario+"*", "c*.json"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("-recordings=%q has no case.json or control.json for -scenario=%q", o.recordings,
			o.scenario)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var recording recordedCase
		if err := json.Unmarshal(data, &recording); err != nil {
			return nil, fmt.Errorf("parse path=%s: %w", path, err)
		}
		if recording.IsSignalMissing {
			continue
		}
		runners = append(runners, func(ctx context.Context, target store) (outcome, error) {
			return recording.run(ctx, target, filepath.Join(filepath.Dir(path), "..", ".."), o.isScoped)
		})
	}
	return runners, nil
}

// run loads the case with its recorded times, and investigates the whole tenant or, if isScoped, the entry service.
func (c *recordedCase) run(ctx context.Context, target store, rootDirectory string, isScoped bool) (outcome, error) {
	for _, window := range []*recordedWindow{&c.Baseline, &c.Current} {
		for _, signal := range model.Signals {
			path := filepath.Join(rootDirectory, window.Directory, signal.String()+".otlp.zst")
			if err := sendFile(ctx, target, path, signal); err != nil {
				return outcome{}, fmt.Errorf("send path=%s: %w", path, err)
			}
		}
	}
	request := investigate.Request{Baseline: c.Baseline.Window, Current: c.Current.Window}
	if isScoped {
		request.Service = c.EntryService
	}
	result, err := target.investigate(ctx, request)
	if err != nil {
		return outcome{}, err
	}
	rank := 1 + slices.IndexFunc(result.Causes, func(cause report.Cause) bool {
		return cause.Service == c.RootCauseService || slices.Contains(c.AcceptedServices, cause.Service)
	})
	scoredOutcome := outcome{
		group:  filepath.Base(rootDirectory) + " " + cmp.Or(c.FaultType, "control"),
		label:  fmt.Sprintf("%s %s expected=%s", c.ID, c.FaultType, c.RootCauseService),
		result: result, checks: []check{{"top-1", rank == 1}, {"top-3", rank > 0 && rank <= 3}},
	}
	if c.RootCauseService == "" {
		scoredOutcome.checks = []check{{"no cause", len(result.Causes) == 0}}
	}
	return scoredOutcome, nil
}

// sendFile sends the frames of a file as a stock exporter would, without optional headers.
func sendFile(ctx context.Context, target store, path string, signal model.Signal) error {
	compressedData, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decoder.Close()
	frames, err := decoder.DecodeAll(compressedData, nil)
	if err != nil {
		return err
	}
	const lengthBytes = 4
	for len(frames) > 0 {
		if len(frames) < lengthBytes || int(binary.BigEndian.Uint32(frames)) > len(frames)-lengthBytes {
			return fmt.Errorf("truncated frame with remaining_bytes=%d", len(frames))
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(frames))
		if err := target.send(ctx, &loadgen.Batch{Signal: signal, Payload: frames[lengthBytes:end]}); err != nil {
			return err
		}
		frames = frames[end:]
	}
	return nil
}
