package suite

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// recordedWindow is a window of a recording. Its Directory is relative to that of the data set.
type recordedWindow struct {
	client.Window
	Directory string              `json:"directory"`
	Counts    struct{ Spans int } `json:"counts"`
}

// recording is the contents of SET/cases/ID/case.json or, without a RootCauseService, of SET/controls/ID/control.json.
type recording struct {
	ID               string         `json:"id"`
	EntryService     string         `json:"entry_service"`
	Baseline         recordedWindow `json:"baseline"`
	Current          recordedWindow `json:"current"`
	IsSignalMissing  bool           `json:"required_signal_missing"`
	RootCauseService string         `json:"root_cause_service"`
	AcceptedServices []string       `json:"accepted_services"`
	FaultType        string         `json:"fault_type"`

	setDirectory string
}

// readRecordings returns the faults and controls of all data sets, except those that lack the signal of their fault.
func (o Options) readRecordings() (recordings []recording, _ error) {
	paths, err := filepath.Glob(filepath.Join(o.DataDirectory, "*", "c*s", "*", "c*.json"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("data directory=%q has no SET/cases/ID/case.json", o.DataDirectory)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r := recording{setDirectory: filepath.Join(path, "..", "..", "..")}
		if err := json.Unmarshal(data, &r); err != nil {
			return nil, fmt.Errorf("parse path=%s: %w", path, err)
		}
		if !r.IsSignalMissing {
			recordings = append(recordings, r)
		}
	}
	return recordings, nil
}

// listRecorded investigates each recording's whole tenant or, if isScoped, its entry service.
func (o Options) listRecorded(isScoped bool) (cases []Case, _ error) {
	recordings, err := o.readRecordings()
	for _, r := range recordings {
		label := score.Label{Description: r.FaultType}
		if r.RootCauseService != "" {
			label.Causes = []score.Expected{{Locations: append(r.AcceptedServices, r.RootCauseService), IsServiceOnly: true}}
		}
		cases = append(cases, Case{Family: filepath.Base(r.setDirectory), ID: r.ID, Load: func() (*store.Input, score.Label, error) {
			input, err := r.load()
			if isScoped {
				input.Request.Service = r.EntryService
			}
			return input, label, err
		}})
	}
	return cases, err
}

// load reads both windows with their recorded times.
func (r recording) load() (*store.Input, error) {
	input := &store.Input{
		Now: fixedTime, Request: client.InvestigationRequest{Baseline: r.Baseline.Window, Current: r.Current.Window},
	}
	return input, cmp.Or(r.loadWindow(input, r.Baseline, model.Signals[:]...), r.loadWindow(input, r.Current, model.Signals[:]...))
}

func (r recording) loadWindow(input *store.Input, window recordedWindow, signals ...model.Signal) error {
	for _, signal := range signals {
		path := filepath.Join(r.setDirectory, window.Directory, signal.String()+".otlp.zst")
		payloads, err := readFrames(path)
		if err != nil {
			return fmt.Errorf("read path=%s: %w", path, err)
		}
		for _, payload := range payloads {
			input.Batches = append(input.Batches, store.Batch{Stream: store.Stream{Signal: signal}, Payload: payload})
		}
	}
	return nil
}

// readFrames returns the length-prefixed payloads of a Zstandard file.
func readFrames(path string) (payloads [][]byte, _ error) {
	compressedData, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	frames, err := decoder.DecodeAll(compressedData, nil)
	if err != nil {
		return nil, err
	}
	const lengthBytes = 4
	for len(frames) > 0 {
		if len(frames) < lengthBytes || int(binary.BigEndian.Uint32(frames)) > len(frames)-lengthBytes {
			return nil, fmt.Errorf("truncated frame with remaining_bytes=%d", len(frames))
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(frames))
		payloads, frames = append(payloads, frames[lengthBytes:end]), frames[end:]
	}
	return payloads, nil
}
