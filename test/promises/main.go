// Command promises checks a running cluster against its documented promises.
//
// It sends and reads telemetry through the public HTTP API, records every
// request with its response, and then checks that history. It shares no code
// with the store or its client library. The exit status is 1
// after a violation and 2 after any other error.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/test/stocksenders"
)

const maximumPrintedViolations = 8

type options struct {
	urls           []string
	grpcAddresses  []string
	duration       time.Duration
	settleTimeout  time.Duration
	historyPath    string
	tenant         string
	fleetTenant    string
	agentURL       string
	sourceCount    int
	readerCount    int
	batchInterval  time.Duration
	maximumRecords int
}

func main() {
	var settings options
	urls := flag.String("urls", "", "comma-separated node URLs; without it, -history is read and checked")
	grpcAddresses := flag.String("grpc-addresses", "",
		"comma-separated OTLP/gRPC addresses, which get a third of the protobuf writes")
	flag.DurationVar(&settings.duration, "duration", 5*time.Minute, "duration of the load")
	flag.DurationVar(&settings.settleTimeout, "settle-timeout", 3*time.Minute,
		"time after the load within which the final writes and reads must succeed")
	flag.StringVar(&settings.historyPath, "history", "history.jsonl", "history file")
	flag.StringVar(&settings.tenant, "tenant", fmt.Sprintf("promises-%d", time.Now().UnixMilli()), "an unused tenant")
	flag.StringVar(&settings.fleetTenant,
		"fleet-tenant", "", "a tenant that another program loads meanwhile, whose investigations are also repeated")
	flag.StringVar(&settings.agentURL, "agent-url", "", "URL of an agent that delivers to the tenant TENANT-stock")
	flag.IntVar(&settings.sourceCount, "sources", 24, "number of sources, each with a stream per signal")
	flag.IntVar(&settings.readerCount, "readers", 8, "number of concurrent readers")
	flag.DurationVar(&settings.batchInterval, "interval", 250*time.Millisecond,
		"mean interval between the batches of a stream")
	flag.IntVar(&settings.maximumRecords, "records", 40, "maximum number of records in a batch")
	flag.Parse()
	isComma := func(character rune) bool { return character == ',' }
	settings.urls, settings.grpcAddresses = strings.FieldsFunc(*urls,
		isComma), strings.FieldsFunc(*grpcAddresses, isComma)

	result, err := runCheck(settings)
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(2)
	}
	printReport(result)
	fmt.Println(result.stockSenders)
	if len(result.violations) > 0 || len(result.stockSenders.Violations) > 0 {
		os.Exit(1)
	}
}

func runCheck(settings options) (*report, error) {
	if settings.sourceCount < 1 || settings.maximumRecords < 1 || settings.batchInterval <= 0 {
		return nil, errors.New("-sources, -records and -interval must be positive")
	}
	// Records are 1 ms apart, so larger batches would run ahead of the clock.
	if time.Duration(settings.maximumRecords)*time.Millisecond > settings.batchInterval*3/2 {
		return nil, fmt.Errorf("records=%d exceeds 1.5 per millisecond of interval=%v",
			settings.maximumRecords, settings.batchInterval)
	}
	stockHistoryPath := settings.historyPath + ".stock"
	if len(settings.urls) > 0 {
		connections, err := createGRPCConnections(settings.grpcAddresses)
		if err != nil {
			return nil, err
		}
		history, err := createRecorder(settings.historyPath)
		if err != nil {
			return nil, err
		}
		stockError := make(chan error)
		go func() { stockError <- runStockSenders(settings).WriteFile(stockHistoryPath) }()
		newWorkload(settings, history, connections).run()
		if err := errors.Join(history.close(), <-stockError); err != nil {
			return nil, err
		}
	}
	events, err := readHistory(settings.historyPath)
	if err != nil {
		return nil, err
	}
	stockHistory, err := stocksenders.ReadFile(stockHistoryPath)
	if err != nil {
		return nil, err
	}
	result := checkHistory(events, stockHistory)
	result.stockSenders = stocksenders.Check(stockHistory)
	return result, nil
}

func runStockSenders(settings options) *stocksenders.History {
	ctx, cancel := context.WithTimeout(context.Background(), settings.duration)
	defer cancel()
	return stocksenders.Run(ctx, context.Background(), stocksenders.Options{
		ListURLs: func() []string { return settings.urls }, Tenant: settings.tenant + "-stock",
		AgentURL: settings.agentURL, SettleTimeout: settings.settleTimeout,
	})
}

func printReport(result *report) {
	for _, name := range slices.Sorted(maps.Keys(result.counts)) {
		fmt.Printf("%-44s %d\n", name, result.counts[name])
	}
	fmt.Printf("maximum staleness: %v in normal operation, %v overall\n",
		result.normalStaleness.Round(time.Millisecond), result.overallStaleness.Round(time.Millisecond))
	countByKind := map[violationKind]int{}
	for _, foundViolation := range result.violations {
		countByKind[foundViolation.kind]++
		if countByKind[foundViolation.kind] <= maximumPrintedViolations {
			fmt.Printf("VIOLATION %s: %s\n", foundViolation.kind, foundViolation.message)
		}
	}
	fmt.Printf("violations: %d %v\n", len(result.violations), countByKind)
}
