package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const warmRepeatCount = 5

// readsBenchmark times the reads other than investigations on compacted data, without ingest.
type readsBenchmark struct {
	launcher
	peers        peerExecutables
	seed         uint64
	durations    []time.Duration
	signalNames  []string
	caseText     string
	restartCount int

	casePattern *regexp.Regexp
	rows        []*readRow
	mismatches  []error
}

type readRow struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"data_duration_ns"`
	Own      readTimes     `json:"epochstore"`
	Peer     readTimes     `json:"peer"`
}

type readTimes struct {
	Answer            int       `json:"answer"`
	EmptyMilliseconds []float64 `json:"empty_caches_ms"` // The first request after a restart.
	WarmMilliseconds  []float64 `json:"warm_caches_ms"`  // Identical requests after that.
	EmptyCPUSeconds   []float64 `json:"empty_caches_cpu_seconds"`
}

// readTarget is a store under test.
type readTarget struct {
	client    *client.Client
	url       string // Of one process.
	processes []*devcluster.Process
	restart   func(context.Context) error
}

func newReadsCommand() *cobra.Command {
	b := &readsBenchmark{}
	command := &cobra.Command{
		Use:   "reads",
		Short: "Time log search, traces, PromQL, export, snapshots and restart, beside the peers if they are given",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			b.casePattern, err = regexp.Compile(b.caseText)
			if err != nil {
				return err
			}
			defer b.printResults()
			return b.run(func() error {
				for _, duration := range b.durations {
					for _, name := range b.signalNames {
						if err := b.measureSignal(command.Context(), name, duration); err != nil {
							return err
						}
					}
				}
				return errors.Join(append(b.mismatches, writeJSONFile(b.outputFile, b.rows))...)
			})
		},
	}
	flags := command.Flags()
	b.register(flags)
	b.peers.register(flags)
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the simulated fleet")
	flags.DurationSliceVar(&b.durations, "durations", []time.Duration{time.Minute, 10 * time.Minute},
		"lengths of the simulated data")
	flags.StringSliceVar(&b.signalNames, "signals", []string{"logs", "traces", "metrics"}, "signals to measure")
	flags.StringVar(&b.caseText, "cases", "", "regular expression that selects cases by name")
	flags.IntVar(&b.restartCount, "repeats", 3, "runs with empty caches per case")
	return command
}

// measureSignal loads one signal into an empty cluster and into its peer, and measures the signal's cases.
func (b *readsBenchmark) measureSignal(ctx context.Context, signalName string, duration time.Duration) error {
	signal, err := model.ParseSignal(signalName)
	if err != nil {
		return err
	}
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: b.seed})
	if err != nil {
		return err
	}
	busiest := slices.MaxFunc(fleet.ListServices(), func(a, b loadgen.ServiceInfo) int {
		return cmp.Compare(a.RequestRate, b.RequestRate)
	})
	end := time.Now().UTC().Truncate(time.Minute).Add(-time.Minute)
	builder := &readCaseBuilder{start: end.Add(-duration), end: end, service: busiest.Name}
	log.Printf("loading %s of %s", duration, signal)
	input, err := generateCorpusRange(ctx, b.seed, builder.start, end, signal)
	if err != nil {
		return err
	}
	directory := filepath.Join(b.workDirectory, fmt.Sprint(signal, "-", duration))
	if !b.shouldKeep {
		defer os.RemoveAll(directory)
	}
	return b.withCluster(ctx, directory, func(cluster *localCluster) error {
		if _, err := replayCorpus(ctx, input, protocolProtobuf, cluster.listIngestURLs(protocolProtobuf, signal),
			defaultConnectionCount); err != nil {
			return err
		}
		if err := cluster.client.Compact(ctx); err != nil {
			return err
		}
		builder.client = cluster.client
		own := &readTarget{cluster.client, cluster.Nodes[0].URL, cluster.Nodes, cluster.restart}
		if b.peers[signal] == "" {
			return b.measureCases(ctx, builder, signal, own, nil)
		}
		return b.withPeer(ctx, b.peers[signal], signal, func(server *peer) error {
			if err := server.load(ctx, input); err != nil {
				return err
			}
			return b.measureCases(ctx, builder, signal, own,
				&readTarget{server.client, server.URL, []*devcluster.Process{server.Process}, server.restart})
		})
	})
}

// measureCases alternates between the stores. other is nil without a peer.
func (b *readsBenchmark) measureCases(
	ctx context.Context, builder *readCaseBuilder, signal model.Signal, own, other *readTarget,
) error {
	cases, err := builder.listCases(ctx, signal)
	if err == nil && signal == model.Logs {
		var snapshotCases []readCase
		snapshotCases, err = builder.listSnapshotCases(ctx)
		cases = append(cases, snapshotCases...)
	}
	if err != nil {
		return err
	}
	duration := builder.end.Sub(builder.start)
	restarts := &readRow{Name: "Restart of all processes, " + signal.String(), Duration: duration}
	for _, current := range cases {
		if !b.casePattern.MatchString(current.name) {
			continue
		}
		row, hasPeer := &readRow{Name: current.name, Duration: duration}, other != nil && current.peer.path != ""
		for range b.restartCount {
			err = own.measureRead(ctx, current.own, &row.Own, &restarts.Own)
			if err == nil && hasPeer {
				err = other.measureRead(ctx, current.peer, &row.Peer, &restarts.Peer)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", current.name, err)
			}
		}
		if row.Own.Answer == 0 || (hasPeer && row.Own.Answer != row.Peer.Answer) {
			b.mismatches = append(b.mismatches,
				fmt.Errorf("%s on %s: answer=%d, peer_answer=%d", row.Name, duration, row.Own.Answer, row.Peer.Answer))
		}
		log.Print(row.format())
		b.rows = append(b.rows, row)
	}
	b.rows = append(b.rows, restarts)
	return nil
}

// measureRead restarts the store, and times request once with empty caches and then with warm ones.
func (t *readTarget) measureRead(ctx context.Context, request read, times, restarts *readTimes) error {
	startTime := time.Now()
	if err := t.restart(ctx); err != nil {
		return err
	}
	restarts.EmptyMilliseconds = append(restarts.EmptyMilliseconds, 1000*time.Since(startTime).Seconds())
	startCPUSeconds := getCPUSeconds(t.processes...)
	for index := range 1 + warmRepeatCount {
		answer, elapsedTime, err := request.execute(ctx, t)
		if err != nil {
			return err
		}
		if len(times.EmptyMilliseconds) > 0 && answer != times.Answer {
			return fmt.Errorf("answer=%d differs from the earlier answer=%d", answer, times.Answer)
		}
		times.Answer = answer
		if index == 0 {
			times.EmptyMilliseconds = append(times.EmptyMilliseconds, 1000*elapsedTime.Seconds())
			times.EmptyCPUSeconds = append(times.EmptyCPUSeconds, getCPUSeconds(t.processes...)-startCPUSeconds)
		} else {
			times.WarmMilliseconds = append(times.WarmMilliseconds, 1000*elapsedTime.Seconds())
		}
	}
	return nil
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// formatComparison returns the median and maximum of each store, and how many times faster epochstore's median is.
func formatComparison(own, other []float64) string {
	formatTimes := func(values []float64) string {
		if len(values) == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f (%.0f)", computeMedian(values), slices.Max(values))
	}
	ratio := "-"
	if len(own) > 0 && len(other) > 0 {
		ratio = fmt.Sprintf("%.2f", computeMedian(other)/computeMedian(own))
	}
	return formatTimes(own) + " | " + formatTimes(other) + " | " + ratio
}

func (r *readRow) format() string {
	return fmt.Sprintf("| %s | %.0f | %s | %s |", r.Name, r.Duration.Minutes(),
		formatComparison(r.Own.EmptyMilliseconds, r.Peer.EmptyMilliseconds),
		formatComparison(r.Own.WarmMilliseconds, r.Peer.WarmMilliseconds))
}

func (b *readsBenchmark) printResults() {
	fmt.Println("| Case | Minutes | Empty caches, ms: median (max) | Peer | Speedup | Warm, ms | Peer | Speedup |\n" +
		"|---|---|---|---|---|---|---|---|")
	for _, row := range b.rows {
		fmt.Println(row.format())
	}
}
