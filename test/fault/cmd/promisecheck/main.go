// Command promisecheck runs the workload of the fault suite against any cluster, records the history and checks it.
// Faults come from outside. Without -urls it only checks an existing history. It exits with 1 on a violation.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/test/fault/history"
	"github.com/epochstore/epochstore/test/fault/workload"
)

func main() {
	var options workload.Options
	urls := flag.String("urls", "", "comma-separated node URLs")
	path := flag.String("history", "history.jsonl", "history file")
	duration := flag.Duration("duration", time.Minute,
		"time to write for, at most 23h; SIGINT and SIGTERM end it early")
	maxStaleness := flag.Duration("max-staleness", 0,
		"freshness limit, for a run without faults (default: only report)")
	flag.StringVar(&options.Tenant, "tenant", "promisecheck", "tenant, on a cluster without API keys")
	flag.Uint64Var(&options.Seed, "seed", 1, "seed of the workload")
	flag.IntVar(&options.SourceCount, "sources", 12, "sources, each with three streams")
	flag.DurationVar(&options.BatchInterval, "batch-interval", 200*time.Millisecond,
		"pause between the batches of a stream")
	flag.DurationVar(&options.DrainTimeout, "drain-timeout", 3*time.Minute,
		"time for the last requests and the final reads")
	flag.Parse()
	options.URLs, options.APIKey = strings.Split(*urls, ","), os.Getenv("EPOCHSTORE_API_KEY")

	var err error
	if *urls != "" {
		err = recordHistory(options, *path, *duration)
	}
	var events []history.Event
	if err == nil {
		events, err = history.ReadFile(*path)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	report := history.Check(events, *maxStaleness)
	if fmt.Println(report); len(report.Violations) > 0 {
		os.Exit(1)
	}
}

func recordHistory(options workload.Options, path string, duration time.Duration) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	recorder, err := history.NewRecorder(path)
	if err != nil {
		return err
	}
	load, err := workload.New(options, recorder)
	if err != nil {
		return err
	}
	fmt.Println("the history starts at", time.Now().UTC().Format(time.RFC3339Nano))
	load.Run(ctx)
	return recorder.Close()
}
