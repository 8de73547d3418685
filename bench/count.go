package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// totalsFormat has a partition, its range in Unix seconds, and its acknowledged points, spans and log lines.
const totalsFormat = "acknowledged=%d/%d,%d,%d,%d,%d,%d"

var totalsPattern = regexp.MustCompile(`acknowledged=\d+/\d+(,\d+){5}`)

// totalsSignals is the order of the counts in totalsFormat.
var totalsSignals = [...]model.Signal{model.Metrics, model.Traces, model.Logs}

// loadTotals is what one or more generators have had acknowledged.
type loadTotals struct {
	startSeconds, endSeconds int64
	recordCounts             [len(totalsSignals)]int64
}

func formatTotals(partition loadgen.Partition, report loadgen.Report) string {
	values := []any{
		partition.Index, partition.Count,
		int64(report.Start) / int64(time.Second), (int64(report.End)-1)/int64(time.Second) + 1,
	}
	for _, signal := range totalsSignals {
		values = append(values, report.Signals[signal].Records)
	}
	return fmt.Sprintf(totalsFormat, values...)
}

// sumTotals requires that text has the totals of each partition of one load exactly once.
func sumTotals(text string) (sum loadTotals, err error) {
	matches, isSeen := totalsPattern.FindAllString(text, -1), map[int]bool{}
	if len(matches) == 0 {
		return sum, fmt.Errorf("the input has no match of pattern=%s", totalsPattern)
	}
	for index, match := range matches {
		var partition loadgen.Partition
		var totals loadTotals
		if _, err := fmt.Sscanf(match, totalsFormat, &partition.Index, &partition.Count, &totals.startSeconds,
			&totals.endSeconds, &totals.recordCounts[0], &totals.recordCounts[1], &totals.recordCounts[2]); err != nil {
			return sum, fmt.Errorf("%s: %w", match, err)
		}
		if partition.Count != len(matches) || isSeen[partition.Index] ||
			(index > 0 && totals.startSeconds != sum.startSeconds) {
			return sum, fmt.Errorf("%s is one of total_count=%d, expected each partition of one start once",
				match, len(matches))
		}
		isSeen[partition.Index] = true
		sum.startSeconds, sum.endSeconds = totals.startSeconds, max(sum.endSeconds, totals.endSeconds)
		for signalIndex, count := range totals.recordCounts {
			sum.recordCounts[signalIndex] += count
		}
	}
	return sum, nil
}

func newCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "count",
		Short: `Compare the tenant's records with the output of all "bench load" processes, read from standard input`,
		Args:  cobra.NoArgs,
	}
	options := registerClusterURLs(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		input, readErr := io.ReadAll(command.InOrStdin())
		totals, sumErr := sumTotals(string(input))
		connection, clientErr := client.New(*options)
		if err := errors.Join(readErr, sumErr, clientErr); err != nil {
			return err
		}
		var errs []error
		for index, signal := range totalsSignals {
			storedCount, err := connection.CountRecords(command.Context(), client.QueryRequest{
				Signal: client.Signal(signal.String()),
				Start:  time.Unix(totals.startSeconds, 0), End: time.Unix(totals.endSeconds, 0),
			})
			fmt.Printf("signal=%s stored_count=%d acknowledged_count=%d\n", signal, storedCount,
				totals.recordCounts[index])
			if err == nil && storedCount != totals.recordCounts[index] {
				err = fmt.Errorf("the counts of signal=%s differ", signal)
			}
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	}
	return command
}
