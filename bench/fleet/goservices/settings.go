package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"time"
)

// settings is the service registry and the dynamic configuration. The fleet replaces its file atomically.
type settings struct {
	Ports               map[string][]int  `json:"ports"`
	Revisions           map[string]string `json:"revisions"`
	FuzzyRankerPercent  int               `json:"fuzzyRankerPercent"`
	ExportWorkerCount   int               `json:"exportWorkerCount"`
	ChargeTimeoutMillis int               `json:"chargeTimeoutMillis"`
}

func mustReadSettings() (current settings) {
	encoded, err := os.ReadFile(os.Getenv("SETTINGS_FILE"))
	if err == nil {
		err = json.Unmarshal(encoded, &current)
	}
	if err != nil {
		panic(fmt.Errorf("read SETTINGS_FILE: %w", err))
	}
	return current
}

// logReloads logs each new revision of the configuration of service.
func logReloads(ctx context.Context, service string) {
	revision := mustReadSettings().Revisions[service]
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		if current := mustReadSettings().Revisions[service]; current != revision {
			revision = current
			slog.Info("settings refreshed", "revision", revision)
		}
	}
}
