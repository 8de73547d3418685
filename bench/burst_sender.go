package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	senderCommandName = "burst-sender"
	maxBurstInFlight  = 4096
	pacingInterval    = time.Millisecond
)

// senderJob is one phase of one tenant.
type senderJob struct {
	URLs     []string // Nil keeps the connections of the previous job.
	Tenant   string
	Factor   float64 // Of the 1/100 load.
	Duration time.Duration
}

// senderResult is the outcome of a senderJob.
type senderResult struct {
	Latency                                          loadgen.LatencySummary // Of the acknowledged batches.
	SecondMaxMilliseconds                            []float64              // The highest latency in each second.
	BytesPerSecond                                   float64                // Decompressed, at factor 1.
	StoredBytes                                      int64
	RateLimitedCount, UnavailableCount, SkippedCount int64
	// A batch with an unknown outcome counts only toward MaxRowCounts.
	MinRowCounts, MaxRowCounts [model.SignalCount]int64
}

// senderProcess runs the jobs of one tenant. In a shared process, the goroutines and the garbage of one tenant's
// burst would add to the measured latency of the other.
type senderProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	results *json.Decoder
}

// startSender starts a sender on the CPUs of cpuList, or on any if that is empty.
func startSender(ctx context.Context, cpuList string) (*senderProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, senderCommandName)
	if cpuList != "" {
		command = exec.CommandContext(ctx, "taskset", "-c", cpuList, executable, senderCommandName)
	}
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &senderProcess{command, input, json.NewDecoder(output)}, command.Start()
}

func (p *senderProcess) runJob(job senderJob) (result senderResult, err error) {
	err = json.NewEncoder(p.input).Encode(job)
	if err == nil {
		err = p.results.Decode(&result)
	}
	if err != nil {
		return result, fmt.Errorf("run the sender of tenant=%q: %w", job.Tenant, err)
	}
	return result, nil
}

func (p *senderProcess) stop() {
	_ = p.input.Close()
	_ = p.command.Wait() // runJob has reported a failure.
}

// sender sends a corpus at a fixed rate, whatever the responses. It never retries.
type sender struct {
	corpora        [model.SignalCount]*corpus
	bytesPerSecond float64
	sentCounts     [model.SignalCount]int
	connection     *client.Client
}

func newSenderCommand() *cobra.Command {
	return &cobra.Command{
		Use: senderCommandName, Short: "Answer each JSON job on the standard input with its result",
		Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return new(sender).serveJobs(command.Context()) },
	}
}

func (s *sender) serveJobs(ctx context.Context) (err error) {
	fileutil.GrowDescriptorTable()
	for _, signal := range model.Signals {
		s.corpora[signal], err = generateCorpus(ctx, 1, overloadCorpusDuration, signal)
		if err != nil {
			return err
		}
		for _, request := range s.corpora[signal].requests {
			s.bytesPerSecond += float64(request.payloadBytes) / overloadCorpusDuration.Seconds()
		}
	}
	for jobs := json.NewDecoder(os.Stdin); jobs.More(); {
		var job senderJob
		if err := jobs.Decode(&job); err != nil {
			return err
		}
		if err := s.connect(job); err != nil {
			return err
		}
		result, err := s.sendLoad(ctx, job)
		if err != nil {
			return err
		}
		if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) connect(job senderJob) (err error) {
	if job.URLs == nil {
		return nil
	}
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, err = client.New(client.Options{
		URLs: job.URLs, Tenant: job.Tenant, RetryTimeout: -1, MaxConnectionsPerNode: maxBurstInFlight,
	})
	return err
}

// senderPhase accumulates a senderResult.
type senderPhase struct {
	startTime time.Time
	latencies loadgen.LatencyRecorder
	mutex     sync.Mutex
	result    senderResult
}

// sendLoad skips a batch while maxBurstInFlight are unanswered.
func (s *sender) sendLoad(ctx context.Context, job senderJob) (senderResult, error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxBurstInFlight)
	phase := &senderPhase{startTime: time.Now()}
	phase.result.SecondMaxMilliseconds = make([]float64, job.Duration/time.Second+1)
	startCounts, skippedCount := s.sentCounts, int64(0)
	for elapsedTime := time.Duration(0); elapsedTime < job.Duration &&
		admission.Sleep(ctx, pacingInterval) == nil; elapsedTime = time.Since(phase.startTime) {
		for signal, input := range s.corpora {
			dueCount := startCounts[signal] +
				int(job.Factor*float64(len(input.requests))*elapsedTime.Seconds()/overloadCorpusDuration.Seconds())
			for ; s.sentCounts[signal] < dueCount; s.sentCounts[signal]++ {
				number := s.sentCounts[signal]
				if !requests.TryGo(func() error { return s.sendBatch(ctx, model.Signal(signal), number, phase) }) {
					skippedCount++
				}
			}
		}
	}
	err := requests.Wait()
	phase.result.Latency, phase.result.SkippedCount, phase.result.BytesPerSecond = phase.latencies.Summarize(),
		skippedCount, s.bytesPerSecond
	return phase.result, err
}

// sendBatch returns an error for any response other than an acknowledgement or a retryable refusal.
func (s *sender) sendBatch(ctx context.Context, signal model.Signal, number int, phase *senderPhase) error {
	requests := s.corpora[signal].requests
	request, startTime := requests[number%len(requests)], time.Now()
	_, err := s.connection.SendBatch(ctx, client.Batch{
		StreamKey: client.StreamKey{Signal: client.Signal(signal.String()), Source: request.source},
		Payload:   client.Payload{Body: request.body, Encoding: "zstd"}, ID: fmt.Sprint(number),
	})
	latency := time.Since(startTime)
	phase.mutex.Lock()
	defer phase.mutex.Unlock()
	result := &phase.result
	switch {
	case err == nil:
		phase.latencies.Record(latency)
		maximum := &result.SecondMaxMilliseconds[min(int(startTime.Sub(phase.startTime)/time.Second),
			len(result.SecondMaxMilliseconds)-1)]
		*maximum = max(*maximum, latency.Seconds()*1000)
		result.StoredBytes += int64(request.payloadBytes)
		result.MinRowCounts[signal] += int64(request.recordCount)
	case client.HasStatus(err, http.StatusTooManyRequests):
		result.RateLimitedCount++
		return nil
	case client.HasStatus(err, http.StatusServiceUnavailable):
		result.UnavailableCount++
	default:
		return err
	}
	result.MaxRowCounts[signal] += int64(request.recordCount)
	return nil
}
