// Command fleet scores the default investigation on real services with real faults. See docs/live-fleet.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/internal/devcluster"
)

type options struct {
	outputDirectory string
	replayDirectory string
	buildDirectory  string
	executable      string
	scenarioPattern string
	warmupDuration  time.Duration
	shouldServe     bool
}

func main() {
	var o options
	pflag.StringVar(&o.outputDirectory, "output", "", "new directory for recordings and results (default: temporary)")
	pflag.StringVar(&o.replayDirectory, "replay", "", "rescore the recordings in an earlier run's output directory")
	pflag.StringVar(&o.buildDirectory, "build", "", "keep the built programs in this directory; if it exists, reuse it")
	pflag.StringVar(&o.executable, "executable", "", "epochstore binary to score (default: build this checkout)")
	pflag.StringVar(&o.scenarioPattern, "scenarios", "", "regular expression that selects scenarios by name")
	pflag.DurationVar(&o.warmupDuration, "warmup", 6*time.Minute, "healthy traffic before each scenario")
	pflag.BoolVar(&o.shouldServe, "serve", false, "keep the cluster running after the report, until interrupted")
	pflag.Parse()
	if err := runBenchmark(o); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	scenarios, err := selectScenarios(o.scenarioPattern)
	if err != nil {
		return err
	}
	o.outputDirectory, err = createOutputDirectory(o.outputDirectory)
	if err != nil {
		return err
	}
	log.Printf("recordings, results and logs are in %s", o.outputDirectory)
	runScenarios := replayScenarios
	if o.replayDirectory == "" {
		if o.buildDirectory == "" {
			o.buildDirectory = filepath.Join(o.outputDirectory, "build")
			defer os.RemoveAll(o.buildDirectory)
		}
		paths, err := preparePrograms(ctx, o.buildDirectory)
		if err != nil {
			return err
		}
		runScenarios = paths.runScenarios
	}
	if o.executable == "" {
		o.executable, err = devcluster.BuildExecutable(o.outputDirectory)
		if err != nil {
			return err
		}
		defer os.Remove(o.executable)
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: filepath.Join(o.outputDirectory, "cluster"), Executable: o.executable, NodeCount: 3, OnExit: logExit,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	scores := &scorer{options: o, url: cluster.Nodes[0].URL}
	err = runScenarios(ctx, scenarios, scores)
	err = errors.Join(err, writeReport(os.Stdout, scores.checks))
	if o.shouldServe {
		log.Printf("the cluster is at %s", scores.url)
		<-ctx.Done()
	}
	return err
}

func selectScenarios(pattern string) ([]scenario, error) {
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return nil, fmt.Errorf("--scenarios: %w", err)
	}
	selectedScenarios := slices.DeleteFunc(listScenarios(), func(s scenario) bool {
		return !expression.MatchString(s.name)
	})
	if len(selectedScenarios) == 0 {
		return nil, fmt.Errorf("--scenarios=%q matches no scenario", pattern)
	}
	return selectedScenarios, nil
}

func createOutputDirectory(path string) (string, error) {
	if path == "" {
		return os.MkdirTemp("", "epochstore-fleet-")
	}
	if err := os.Mkdir(path, 0o755); err != nil {
		return "", fmt.Errorf("--output: %w", err)
	}
	return filepath.Abs(path)
}

func logExit(process *devcluster.Process, err error) {
	log.Printf("%s exited: %v; see %s", process.Name, err, process.LogFile)
}
