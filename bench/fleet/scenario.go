package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	healthyDuration      = 30 * time.Minute
	healthyCheckInterval = 30 * time.Second
	heldOutPrefix        = "held-out-"
)

// scenario is what happens to a fleet after its warm-up.
type scenario struct {
	name     string
	expected *expectedCause // Nil for a healthy fleet.
	inject   injector
}

// injector starts at the onset, and may run until ctx ends.
type injector func(ctx context.Context, f *fleet) error

func listScenarios() []scenario {
	return slices.Concat(developmentFaults, triggerFaults, heldOutFaults, []scenario{{name: "healthy", inject: runMaintenance}})
}

func (s scenario) getSetName() string {
	if strings.HasPrefix(s.name, heldOutPrefix) {
		return "held-out"
	}
	return "development"
}

// listCheckDelays returns the times of the checks, from the onset.
func (s scenario) listCheckDelays() (delays []time.Duration) {
	if s.expected != nil {
		return []time.Duration{2 * time.Minute, 5 * time.Minute}
	}
	for delay := healthyCheckInterval; delay <= healthyDuration; delay += healthyCheckInterval {
		delays = append(delays, delay)
	}
	return delays
}

// runMaintenance restarts every instance in turn, and later deploys a harmless release of two services.
func runMaintenance(ctx context.Context, f *fleet) error {
	if err := admission.Sleep(ctx, 5*time.Minute); err != nil {
		return err
	}
	for _, target := range instances {
		if err := f.replaceInstance(ctx, target, initialVersion); err != nil {
			return err
		}
	}
	if err := admission.Sleep(ctx, 10*time.Minute); err != nil {
		return err
	}
	return f.deployVersion(ctx, "1.4.3", "orders", "cart")
}
