package main

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func planWorkload(t *testing.T, arguments string) (*workload, error) {
	t.Helper()
	load, flags := &workload{}, pflag.NewFlagSet("test", pflag.ContinueOnError)
	load.register(flags)
	if err := flags.Parse(strings.Fields(arguments)); err != nil {
		t.Fatal(err)
	}
	return load, load.plan()
}

func TestPlanRefusesBaselinesInsideTheIncidents(t *testing.T) {
	const arguments = "--incidents 2 --window 3m --baseline-ages 1h " +
		"--start 2027-01-01T00:00:00Z --baseline-origin 2027-01-01T01:00:00Z"
	if _, err := planWorkload(t, arguments); err == nil || !strings.Contains(err.Error(), "1m0s after the incidents") {
		t.Errorf("err=%v, expected an overlap of 1 minute", err)
	}
	if load, err := planWorkload(t, arguments+" --long-windows 3m"); err != nil || len(load.faults) != 2 {
		t.Errorf("err=%v and incident_count=%d, expected 2 incidents", err, len(load.faults))
	}
}
