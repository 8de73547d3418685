package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
)

const (
	overloadCase = "overload"
	// The concurrency per node at which a closed loop saturates a cluster.
	saturatingInvestigationCount, saturatingReadCount = 32, 3
)

// overloadBenchmark measures the capacity for investigations and for other reads, and then offers a multiple of both.
type overloadBenchmark struct {
	job                           *mainJob
	factor                        float64
	duration, calibrationDuration time.Duration

	current atomic.Pointer[overloadPhase]
}

// overloadPhase accumulates the responses that arrive in one period.
type overloadPhase struct {
	investigations, reads outcomeRecorder
	acknowledgements      loadgen.LatencyRecorder
}

type outcomeRecorder struct {
	completions, refusals    loadgen.LatencyRecorder
	failureCount, wrongCount atomic.Int64
}

func (r *outcomeRecorder) recordOutcome(latency time.Duration, err error) {
	switch {
	case err == nil:
		r.completions.Record(latency)
	case client.HasStatus(err, http.StatusTooManyRequests):
		r.refusals.Record(latency)
	case !errors.Is(err, context.Canceled) && r.failureCount.Add(1) <= maxLoggedProblems:
		log.Printf("  %.500v", err)
	}
}

func (r *outcomeRecorder) getCompletionRate(duration time.Duration) float64 {
	return float64(r.completions.Summarize().Count) / duration.Seconds()
}

func (r *outcomeRecorder) formatCells(duration time.Duration) string {
	refusals := r.refusals.Summarize()
	return fmt.Sprintf("%.1f, %.0f | %.0f, %.0f | %d, %d", r.getCompletionRate(duration),
		r.completions.Summarize().P99Milliseconds, float64(refusals.Count)/duration.Seconds(), refusals.P99Milliseconds,
		r.failureCount.Load(), r.wrongCount.Load())
}

func newOverloadCommand() *cobra.Command {
	b := &overloadBenchmark{}
	b.job = &mainJob{cases: []string{overloadCase}, overload: b}
	b.current.Store(&overloadPhase{})
	command := &cobra.Command{
		Use:   "overload",
		Short: "Offer investigations and other reads at a multiple of the cluster's capacity, under live ingest",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := b.job.load.plan(); err != nil {
				return err
			}
			return b.job.execute(command.Context())
		},
	}
	flags := command.Flags()
	b.job.register(flags)
	b.job.load.register(flags)
	flags.Float64Var(&b.factor, "factor", 5, "offered rate of each kind of read, as a multiple of its capacity alone")
	flags.DurationVar(&b.duration, "duration", 10*time.Minute, "length of the overload")
	flags.DurationVar(&b.calibrationDuration, "calibration", time.Minute,
		"length of each phase before it, and of each row")
	flags.DurationVar(&b.job.warmup, "warmup", time.Minute, "live ingest before the first phase")
	return command
}

func (b *overloadBenchmark) sendInvestigation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	request := b.job.requests.drawRequest(requestOwnWindows, rand.IntN(fleetWideInterval) == 0, b.job.load.baselineAges)
	startTime := time.Now()
	result, err := b.job.investigator.Investigate(ctx, request.InvestigationRequest)
	recorder := &b.current.Load().investigations
	recorder.recordOutcome(time.Since(startTime), err)
	if err != nil {
		return
	}
	if err := b.job.requests.truth.checkAnswer(request, result, time.Now()); err != nil &&
		recorder.wrongCount.Add(1) == 1 {
		log.Printf("  %.500v", err)
	}
}

// sendRead sends a scan of five minutes of all services, through one of three interfaces. No two are equal.
func (b *overloadBenchmark) sendRead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	startTime := time.Now()
	end := startTime.Add(-rand.N(5 * time.Minute))
	parameters := url.Values{
		"start": {end.Add(-5 * time.Minute).Format(time.RFC3339Nano)}, "end": {end.Format(time.RFC3339Nano)},
		"step": {"30"},
	}
	var err error
	switch unique := rand.Int(); unique % 3 {
	case 0:
		_, err = b.job.investigator.Call(ctx, http.MethodPost, "/api/v1/query", map[string]any{
			"signal": "logs", "start": parameters.Get("start"), "end": parameters.Get("end"),
			"filter": []any{map[string]string{"field": "body", "op": "regex",
				"value": fmt.Sprint(`\d{16}|x`, unique)}},
			"aggregates": []any{map[string]string{"op": "count"}},
		}, nil)
	case 1:
		parameters.Set("query",
			fmt.Sprintf(`sum by (level) (count_over_time({} | logfmt | __error__="" | x!="%d" [30s]))`, unique))
		_, err = b.job.investigator.Call(ctx, http.MethodGet, "/loki/api/v1/query_range?"+parameters.Encode(), nil, nil)
	default:
		parameters.Set("query", fmt.Sprintf(`count by (job) ({job=~".+", x!="%d"})`, unique))
		_, err = b.job.investigator.Call(ctx, http.MethodGet, "/prometheus/api/v1/query_range?"+parameters.Encode(),
			nil, nil)
	}
	b.current.Load().reads.recordOutcome(time.Since(startTime), err)
}

// startClosedLoop keeps concurrency calls of send running until the result is called.
func startClosedLoop(ctx context.Context, concurrency int, send func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	for range concurrency {
		senders.Go(func() {
			for ctx.Err() == nil {
				send(ctx)
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
	}
}

// startOpenLoop calls send as a Poisson process, without waiting for earlier calls, until the result is called.
func startOpenLoop(ctx context.Context, ratePerSecond float64, send func(context.Context)) (stop func()) {
	return startClosedLoop(ctx, 1, func(ctx context.Context) {
		var requests sync.WaitGroup
		defer requests.Wait()
		for arrival := time.Now(); admission.Sleep(ctx, time.Until(arrival)) == nil; {
			requests.Go(func() { send(ctx) })
			arrival = arrival.Add(time.Duration(rand.ExpFloat64() / ratePerSecond * float64(time.Second)))
		}
	})
}

// measurePhase prints one row.
func (b *overloadBenchmark) measurePhase(ctx context.Context, name string) *overloadPhase {
	phase, getUsage := &overloadPhase{}, b.job.monitor.startUsageMeasurement(ctx, periodScrapeTimeout)
	b.current.Store(phase)
	_ = admission.Sleep(ctx, b.calibrationDuration) // The caller reports the end of ctx.
	b.current.Store(&overloadPhase{})
	usage, acknowledgements := getUsage(), phase.acknowledgements.Summarize()
	fmt.Printf("| %s | %.1f / %.1f | %s | %s | %.1f | %.2f | %.0f | %d |\n", name,
		acknowledgements.P50Milliseconds, acknowledgements.P99Milliseconds,
		phase.investigations.formatCells(b.calibrationDuration), phase.reads.formatCells(b.calibrationDuration),
		usage.CPUSeconds/usage.Seconds, usage.MaxResidentBytes/(1<<30), usage.ElectionCount, usage.NodeCount)
	return phase
}

func (b *overloadBenchmark) measurePhases(ctx context.Context) error {
	options := b.job.load.clientOptions
	fmt.Println("| Phase | Acknowledgement p50 / p99, ms | Investigations/s, p99 ms | Refused/s, p99 ms " +
		"| Failed, wrong | Reads/s, p99 ms | Refused/s, p99 ms | Failed, wrong " +
		"| Cores | RSS, GiB | Elections | Nodes scraped |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|")
	b.measurePhase(ctx, "ingest alone")
	stop := startClosedLoop(ctx, saturatingReadCount*len(options.URLs), b.sendRead)
	readRate := b.measurePhase(ctx, "other reads at capacity").reads.getCompletionRate(b.calibrationDuration)
	stop()
	measureInvestigationRate := func() float64 {
		defer startClosedLoop(ctx, saturatingInvestigationCount*len(options.URLs), b.sendInvestigation)()
		return b.measurePhase(ctx, "investigations at capacity").investigations.getCompletionRate(b.calibrationDuration)
	}
	investigationRate := measureInvestigationRate()
	if readRate == 0 || investigationRate == 0 {
		return fmt.Errorf("read_rate=%g and investigation_rate=%g, expected both above 0", readRate, investigationRate)
	}
	getUsage := b.job.monitor.startUsageMeasurement(ctx, periodScrapeTimeout)
	stopReads := startOpenLoop(ctx, b.factor*readRate, b.sendRead)
	stopInvestigations := startOpenLoop(ctx, b.factor*investigationRate, b.sendInvestigation)
	defer b.job.startProfiles(ctx, options, overloadCase, b.calibrationDuration)()
	for elapsedTime := time.Duration(0); elapsedTime < b.duration &&
		ctx.Err() == nil; elapsedTime += b.calibrationDuration {
		b.measurePhase(ctx, fmt.Sprintf("both at %gx, from %s", b.factor, elapsedTime))
	}
	usage := getUsage()
	stopReads()
	stopInvestigations()
	measureInvestigationRate()
	fmt.Printf("\nDuring the overload: %s\n", usage)
	return ctx.Err()
}
