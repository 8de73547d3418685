package suite

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// replayNamePattern matches NUMBER-SCENARIO.ONSET_UNIX_SECONDS.xz. Such a file holds the requests of a running fleet:
// for each the line "UNIX_NANOSECONDS PATH LENGTH", and then the uncompressed body.
var replayNamePattern = regexp.MustCompile(`^\d+-(\w+)\.(\d+)\.xz$`)

// replayCauses has the labels of the recorded payments fleet. Other scenarios are healthy.
var replayCauses = map[string][]score.Expected{
	"bad_canary":      {{Locations: []string{"payments"}, Kinds: []string{"release"}, Values: []string{"1.5.0"}}},
	"feature_flag":    {{Locations: []string{"fraud"}, Kinds: []string{"attribute"}, Triggers: []string{"risk_model"}}},
	"missing_index":   {{Locations: []string{"payments-db", "postgres", "postgresql"}}},
	"redis_paused":    {{Locations: []string{"redis", "redis-cache"}}},
	"pool_exhaustion": {{Locations: []string{"ledger"}, Kinds: []string{"resource"}}},
	"edge_429":        {{Locations: []string{"gateway"}}},
	"retry_storm":     {{Locations: []string{"checkout"}}},
	"consumer_lag":    {{Locations: []string{"notifier"}}},
	"memory_leak":     {{Locations: []string{"checkout"}, Kinds: []string{"resource"}}},
	"card_declines":   {{Locations: []string{"payments", "acquirer", "acquirer.test"}, Kinds: []string{"attribute", "dependency"}}},
}

// listReplays investigates each recording at each of ages after its onset, both fleet-wide and for the alerting
// service. batchInterval is that of the store.Input.
func (o Options) listReplays(batchInterval time.Duration, ages ...time.Duration) (cases []Case, _ error) {
	err := filepath.WalkDir(o.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
		fields := replayNamePattern.FindStringSubmatch(filepath.Base(path))
		if err != nil || fields == nil {
			return err
		}
		onsetSeconds, err := strconv.ParseInt(fields[2], 10, 64)
		scenario, alertingService := fields[1], "gateway"
		if scenario == "consumer_lag" {
			alertingService = "notifier"
		}
		for _, age := range ages {
			delaySeconds := int64(age.Seconds())
			for _, service := range []string{"", alertingService} {
				cases = append(cases, Case{
					Family: scenario, ID: fmt.Sprintf("%s-%ds-%s", filepath.Base(filepath.Dir(path)), delaySeconds, cmp.Or(service, "tenant")),
					Load: func() (*store.Input, score.Label, error) {
						input := &store.Input{Now: time.Unix(onsetSeconds+delaySeconds, 0), BatchInterval: batchInterval}
						input.Request.Service = service
						return input, score.Label{Causes: replayCauses[scenario]}, loadRequests(path, input)
					},
				})
			}
		}
		return err
	})
	return cases, err
}

// loadRequests adds the requests that arrived by input.Now.
func loadRequests(path string, input *store.Input) error {
	content, err := exec.Command("xz", "--decompress", "--stdout", "--", path).Output()
	if err != nil {
		return fmt.Errorf("run xz on path=%s: %w", path, err)
	}
	signals := map[string]model.Signal{"/v1/traces": model.Traces, "/v1/logs": model.Logs, "/v1/metrics": model.Metrics}
	for buffer := bytes.NewBuffer(content); ; {
		var receiveTime int64
		var requestPath string
		var length uint32
		_, err := fmt.Fscanln(buffer, &receiveTime, &requestPath, &length)
		if errors.Is(err, io.EOF) || receiveTime > input.Now.UnixNano() {
			return nil
		} else if err != nil {
			return fmt.Errorf("parse path=%s: %w", path, err)
		}
		batch := store.Batch{Payload: buffer.Next(int(length)), ArrivalTime: time.Unix(0, receiveTime)}
		var isOTLP bool
		if batch.Signal, isOTLP = signals[requestPath]; !isOTLP {
			batch.Signal, batch.Format = model.Metrics, otlp.FormatRemoteWrite1
		}
		input.Batches = append(input.Batches, batch)
	}
}
