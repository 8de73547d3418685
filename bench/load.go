package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	progressInterval = 10 * time.Second
	// maxGeneratorDelay is the delay of the generator from which its lag says little about the store.
	maxGeneratorDelay = time.Second
)

// runWithLog runs runner, and logs its progress at each progressInterval.
func runWithLog(ctx context.Context, runner *loadgen.Runner) error {
	logContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		var retryCount int64
		for admission.Sleep(logContext, progressInterval) == nil {
			report := runner.GetReport()
			var acknowledgedCount int64
			for _, totals := range report.Signals {
				acknowledgedCount += totals.Records
			}
			log.Printf("  load: generated %s; acknowledged %d records; backlog %d batches; lag %.1f s; "+
				"acknowledgement %s",
				time.Duration(report.End-report.Start).Round(time.Second), acknowledgedCount, report.BacklogBatches,
				runner.GetMaxLag().Seconds(), runner.TakeRecentLatency())
			if delay := runner.TakeRecentDelay(); delay.Own > maxGeneratorDelay {
				log.Printf("  load: THE GENERATOR IS LATE by up to %.1f s for lack of CPU time",
					delay.Own.Seconds())
			} else if delay.AfterFullBacklog > maxGeneratorDelay {
				log.Printf("  load: a full backlog has delayed the generator by up to %.1f s",
					delay.AfterFullBacklog.Seconds())
			}
			if report.Retries > retryCount {
				log.Printf("  load: %d retries; the last: %s", report.Retries-retryCount, report.LastRetryError)
			}
			retryCount = report.Retries
		}
	}()
	return runner.Run(ctx)
}

func newLoadCommand() *cobra.Command {
	var load workload
	var partitionText, outputFile, session string
	var sendsBaselines bool
	var duration, resendOffset time.Duration
	var maxBacklogBytes int64
	command := &cobra.Command{
		Use:   "load",
		Short: `Send one partition of the main job's data to an existing cluster, for "investigations --external-load"`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			partition, err := loadgen.ParsePartition(partitionText)
			if err != nil {
				return err
			}
			if err := load.plan(); err != nil {
				return err
			}
			if sendsBaselines {
				return load.sendBaselines(ctx, partition)
			}
			options := load.newLiveOptions(partition)
			options.Times.End, options.FreshnessInterval = load.liveStart.Add(duration).UnixNano(), time.Second
			options.Session, options.MaxBacklogBytes = session, maxBacklogBytes
			if resendOffset > 0 {
				options.ResendTime = load.liveStart.Add(resendOffset)
			}
			runner, err := loadgen.NewRunner(load.fleet, options)
			if err != nil {
				return err
			}
			if err := runWithLog(ctx, runner); err != nil {
				return err
			}
			fmt.Println(formatTotals(partition, runner.GetReport()))
			if err := writeJSONFile(outputFile, runner.GetReport()); err != nil {
				return err
			}
			return verifyLoad(ctx, runner)
		},
	}
	load.register(command.Flags())
	command.Flags().StringVar(&partitionText, "partition", "0/1", "index/count of the hosts to send")
	command.Flags().BoolVar(&sendsBaselines, "baselines", false,
		"backfill the baselines instead of sending the live range")
	command.Flags().DurationVar(&duration, "duration", 25*time.Minute, "length of the live range")
	command.Flags().DurationVar(&resendOffset, "resend-after", 0,
		"time after --start at which every source resends its last 10 s at once")
	command.Flags().Int64Var(&maxBacklogBytes, "max-backlog-bytes", 4<<30,
		"limit of unacknowledged batches, at which one slow shard delays all sources")
	command.Flags().StringVar(&session, "session", "", "source session; that of an interrupted run resumes it")
	command.Flags().StringVar(&outputFile, "output", "", "write the report to this JSON file")
	command.MarkFlagsRequiredTogether("url", "start")
	return command
}

// verifyLoad prints the totals of a finished run and compares them with the store.
func verifyLoad(ctx context.Context, runner *loadgen.Runner) error {
	report := runner.GetReport()
	fmt.Printf("Acknowledged: %d points, %d spans, %d log lines; %d retries, %d recognized duplicates\n",
		report.Signals[model.Metrics].Records, report.Signals[model.Traces].Records, report.Signals[model.Logs].Records,
		report.Retries, report.Duplicates)
	if report.Freshness.Count > 0 {
		fmt.Printf("Acknowledgement: %s\nFreshness: %s\n", report.AcknowledgementLatency, report.Freshness)
	}
	if delay := report.MaxDelay.Own; delay > maxGeneratorDelay {
		fmt.Printf("The generator itself was late by up to %.1f s.\n", delay.Seconds())
	}
	if report.ResentBatches > 0 {
		fmt.Printf("Resent: %d batches in %.1f s, all duplicates\n", report.ResentBatches, report.ResendSeconds)
	}
	if err := runner.VerifyCounts(ctx); err != nil {
		return err
	}
	fmt.Println("The store has exactly the acknowledged records.")
	return nil
}
