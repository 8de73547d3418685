// Package e2e tests the epochstore binary through its commands and its HTTP API.
package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

const (
	waitTimeout = 2 * time.Minute
	// fastObjectStore keeps the simulator's inconsistency but shortens it.
	fastObjectStore = "object_store_sim: {latency: 2ms, tail_latency: 20ms, visibility_delay: 200ms, " +
		"error_rate: 0.01}\n"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runCommand runs the binary and returns its standard output. The command must succeed.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, devclustertest.GetExecutable(), arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("epochstore %s: %v\n%s%s", strings.Join(arguments, " "), err, output, errorOutput.String())
	}
	return string(output)
}

func runJSONCommand[Result any](t *testing.T, arguments ...string) (result Result) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, append(arguments, "--json")...)), &result))
	return result
}

func requireSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Fatalf("the output lacks %q:\n%s", substring, text)
		}
	}
}

func reserveBasePort(t *testing.T) int {
	basePort, reservation, err := devcluster.ReservePorts()
	requireNoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return basePort
}

// startProcess runs the binary in the background until the test ends.
func startProcess(t *testing.T, arguments ...string) *devcluster.Process {
	process := &devcluster.Process{
		Name: arguments[0], LogFile: filepath.Join(t.TempDir(), "output.log"),
		Argv: append([]string{devclustertest.GetExecutable()}, arguments...),
	}
	requireNoError(t, process.Start())
	t.Cleanup(func() {
		if process.Stop(waitTimeout); t.Failed() {
			t.Logf("the end of the output of %s:\n%s", process.Name, process.ReadLogTail())
		}
	})
	return process
}
