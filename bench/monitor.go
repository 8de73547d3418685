package main

import (
	"context"
	"log"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

// recentSampleCount spans three intervals, and so at least two ticks of the analyzer.
const recentSampleCount = 4

// monitoredInterval is the usage in the progressInterval that ended at End.
type monitoredInterval struct {
	End   time.Time    `json:"end"`
	Usage clusterUsage `json:"usage"`
}

// monitor logs the cluster's usage at each progressInterval.
type monitor struct {
	*scraper
	mutex         sync.Mutex
	recentSamples []clusterSample
}

// logIntervals runs until ctx ends, and returns all intervals.
func (m *monitor) logIntervals(ctx context.Context) (intervals []monitoredInterval) {
	var previous clusterSample
	for nextTime := time.Now(); admission.Sleep(ctx, time.Until(nextTime)) == nil; {
		nextTime = time.Now().Add(progressInterval)
		sample := m.scrapeNodes(ctx, allMetricsPath, roundScrapeTimeout)
		m.mutex.Lock()
		m.recentSamples = append(m.recentSamples[max(0, len(m.recentSamples)+1-recentSampleCount):], sample)
		m.mutex.Unlock()
		if usage := computeUsage(previous, sample); usage.NodeCount > 0 {
			intervals = append(intervals, monitoredInterval{time.Now(), usage})
			log.Printf("  cluster: %s", usage.formatIngest())
			if usage.TickCount > 0 {
				log.Printf("  analyzer: %s", usage.formatAnalyzer())
			}
		}
		previous = sample
	}
	return intervals
}

// getRecentUsage returns the usage in the last intervals, which is zero before the end of the first.
func (m *monitor) getRecentUsage() clusterUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.recentSamples) < 2 {
		return clusterUsage{}
	}
	return computeUsage(m.recentSamples[0], m.recentSamples[len(m.recentSamples)-1])
}

// registerClusterURLs adds the required flag --url, and returns the options that it fills.
func registerClusterURLs(command *cobra.Command) *client.Options {
	options := &client.Options{APIKey: os.Getenv("EPOCHSTORE_API_KEY"), RetryTimeout: retryTimeout}
	command.Flags().StringSliceVar(&options.URLs, "url", nil, "node URLs; the key is $EPOCHSTORE_API_KEY")
	_ = command.MarkFlagRequired("url") // It fails only for an unknown flag.
	return options
}

func newMonitorCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "monitor", Short: "Log the ingest rate and the usage of an existing cluster every 10 s",
		Args: cobra.NoArgs,
	}
	options := registerClusterURLs(command)
	duration := command.Flags().Duration("duration", time.Hour, "time after which to stop")
	outputFile := command.Flags().String("output", "", "also write the intervals to this JSON file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodes, err := newScraper(*options)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *duration)
		defer cancel()
		return writeJSONFile(*outputFile, (&monitor{scraper: nodes}).logIntervals(ctx))
	}
	return command
}
