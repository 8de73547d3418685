package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "bench", Short: "Benchmarks of epochstore", SilenceUsage: true}
	root.AddCommand(
		newAllCommand(), newInvestigationsCommand(), newLoadCommand(), newIngestCommand(), newReadsCommand(),
		newSoakCommand(), newStormCommand(), newCatalogCommand(), newBurstCommand(), newSenderCommand(),
		newOverloadCommand(), newAggregationsCommand(), newZoneCommand(), newSteadyCommand(), newMonitorCommand(),
		newCountCommand(), newHistoryCommand(),
	)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// writeJSONFile does nothing for an empty path.
func writeJSONFile(path string, value any) error {
	if path == "" {
		return nil
	}
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// formatRuns returns one figure per run, as "a / b / c".
func formatRuns[Run any](runs []Run, format string, getFigure func(Run) float64) string {
	text := "-"
	for index, run := range runs {
		if figure := fmt.Sprintf(format, getFigure(run)); index == 0 {
			text = figure
		} else {
			text += " / " + figure
		}
	}
	return text
}
