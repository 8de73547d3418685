package main

import (
	"encoding/json"
	"fmt"
	"os"
)

// settings is the service registry and the dynamic configuration. The fleet replaces its file atomically.
type settings struct {
	Ports               map[string][]int `json:"ports"`
	FuzzyRankerPercent  int              `json:"fuzzyRankerPercent"`
	ExportWorkerCount   int              `json:"exportWorkerCount"`
	ChargeTimeoutMillis int              `json:"chargeTimeoutMillis"`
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
