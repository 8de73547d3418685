package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxFreshness          = 10 * time.Second
	soakProbeInterval     = 250 * time.Millisecond
	soakConfigurationText = "tiers: {hot: %s, warm: %s, merge_delay: %s}\n"
)

// soak runs live load through all tiers while it kills each node in turn, and checks the promises that a client sees.
type soak struct {
	launcher
	config   loadgen.Config
	duration time.Duration
	downtime time.Duration

	cluster       *localCluster
	queries       []client.QueryRequest // Under the snapshot that is pinned at the start.
	firstBodies   [][]byte
	comparedCount int
	usedTiers     map[string]bool
}

func newSoakCommand() *cobra.Command {
	s := &soak{usedTiers: map[string]bool{}}
	command := &cobra.Command{
		Use: "soak",
		Short: "Run live load through all tiers, kill each node in turn, and check counts, freshness and a " +
			"pinned snapshot",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return s.run(func() error {
				if s.options.ConfigFile == "" {
					s.options.ConfigFile = filepath.Join(s.workDirectory, "config.yaml")
					configuration := fmt.Appendf(nil, soakConfigurationText, s.duration/5,
						2*s.duration/5, s.duration/20)
					if err := os.WriteFile(s.options.ConfigFile, configuration, 0o644); err != nil {
						return err
					}
				}
				return s.withCluster(command.Context(), filepath.Join(s.workDirectory, "cluster"),
					func(cluster *localCluster) error {
						s.cluster = cluster
						return s.runUnderLoad(command.Context())
					})
			})
		},
	}
	flags := command.Flags()
	s.register(flags)
	flags.Uint64Var(&s.config.Seed, "seed", 1, "seed of the simulated fleet")
	flags.Float64Var(&s.config.Scale, "scale", loadgen.DefaultScale, "fraction of the full load")
	flags.DurationVar(&s.duration, "duration", 10*time.Minute,
		"length of the run; data is hot for a fifth of it and warm for another fifth")
	flags.DurationVar(&s.downtime, "downtime", 15*time.Second, "time between the kill and the restart of a node")
	return command
}

func (s *soak) runUnderLoad(ctx context.Context) error {
	fleet, err := loadgen.NewFleet(s.config)
	if err != nil {
		return err
	}
	start := time.Now()
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{
		GenerateOptions: loadgen.GenerateOptions{
			Times:        model.TimeRange{Start: start.UnixNano(), End: start.Add(s.duration).UnixNano()},
			CloseStreams: true, ConstantRate: true,
		},
		Client: client.Options{URLs: s.cluster.ListURLs()}, FreshnessInterval: soakProbeInterval,
	})
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return runWithLog(groupContext, runner) })
	group.Go(func() error { return s.killEachNode(groupContext, start) })
	if err := errors.Join(group.Wait(), writeJSONFile(s.outputFile, runner.GetReport())); err != nil {
		return err
	}
	if err := errors.Join(s.comparePinnedReads(ctx), verifyLoad(ctx, runner)); err != nil {
		return err
	}
	fmt.Printf("The pinned snapshot gave byte-identical answers in %d reads.\n", s.comparedCount)
	if freshness := runner.GetReport().Freshness; freshness.MaxMilliseconds > float64(maxFreshness.Milliseconds()) {
		return fmt.Errorf("freshness (%s) exceeds %s", freshness, maxFreshness)
	}
	if len(s.usedTiers) != model.TierCount {
		return fmt.Errorf("only tiers=%v held data", s.usedTiers)
	}
	return nil
}

// killEachNode pins a snapshot, and then repeats its reads while each node is down and after it has recovered.
func (s *soak) killEachNode(ctx context.Context, start time.Time) error {
	if err := admission.Sleep(ctx, s.duration/20); err != nil {
		return err
	}
	if err := s.pinSnapshot(ctx); err != nil {
		return err
	}
	for index, node := range s.cluster.Nodes {
		killTime := start.Add(s.duration * time.Duration(index+1) / time.Duration(len(s.cluster.Nodes)+1))
		if err := admission.Sleep(ctx, time.Until(killTime)); err != nil {
			return err
		}
		log.Printf("killing %s", node.Name)
		node.Kill()
		if err := errors.Join(s.comparePinnedReads(ctx),
			admission.Sleep(ctx, time.Until(killTime.Add(s.downtime)))); err != nil {
			return err
		}
		restartTime := time.Now()
		if err := s.cluster.startStoppedNodes(ctx); err != nil {
			return err
		}
		log.Printf("%s is ready %s after its restart", node.Name, time.Since(restartTime).Round(time.Millisecond))
		if err := s.comparePinnedReads(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *soak) pinSnapshot(ctx context.Context) error {
	snapshot, err := s.cluster.client.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	for signal, aggregates := range map[client.Signal][]client.Aggregate{
		client.Metrics: {{Op: "count"}, {Op: "sum", Field: "value"}},
		client.Traces:  {{Op: "count"}, {Op: "quantile", Field: "duration_ns", Q: new(0.99)}},
		client.Logs:    {{Op: "count"}},
	} {
		s.queries = append(s.queries,
			client.QueryRequest{Snapshot: snapshot.ID, Signal: signal, GroupBy: []string{"source"}, Step: "10s",
				Aggregates: aggregates, Limit: 100_000},
			client.QueryRequest{Snapshot: snapshot.ID, Signal: signal, Order: "desc", Limit: 2000})
	}
	for _, query := range s.queries {
		result, err := s.cluster.client.Query(ctx, query)
		if err != nil {
			return err
		}
		if len(result.Rows) == 0 {
			return fmt.Errorf("query=%+v returned no rows", query)
		}
		s.firstBodies = append(s.firstBodies, result.Body)
	}
	return nil
}

func (s *soak) comparePinnedReads(ctx context.Context) error {
	startTime := time.Now()
	for index, query := range s.queries {
		result, err := s.cluster.client.Query(ctx, query)
		if err != nil {
			return err
		}
		if expected := s.firstBodies[index]; !bytes.Equal(result.Body, expected) {
			offset := 0
			for offset < min(len(expected), len(result.Body)) && expected[offset] == result.Body[offset] {
				offset++
			}
			return fmt.Errorf("the answer to query=%+v changed at byte %d:\n%.300s\nexpected:\n%.300s",
				query, offset, result.Body[max(0, offset-100):], expected[max(0, offset-100):])
		}
		s.comparedCount++
	}
	elapsedTime := time.Since(startTime).Round(time.Millisecond)
	status, err := s.cluster.client.GetStatus(ctx)
	for tier, usage := range status.Tiers {
		if usage.Files > 0 {
			s.usedTiers[tier] = true
		}
	}
	log.Printf("%d pinned reads are unchanged and took %s; %s", len(s.queries), elapsedTime, formatTiers(status))
	return err
}
