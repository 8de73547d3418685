package simtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

// buildFlags add mutex_waits.go, and let it refer to the runtime.
var buildFlags = []string{"-tags=virtualtime", "-ldflags=-checklinkname=0"}

// buildExecutable returns the tests of the working directory, built with buildFlags. A new file lies beside the present
// executable, in the directory that `go test` deletes.
var buildExecutable = sync.OnceValues(func() (string, error) {
	executable, err := os.Executable()
	if configureRuntime != nil || err != nil {
		return executable, err
	}
	executable += "-simulation"
	arguments := append([]string{"test", "-c", "-vet=off", "-o", executable}, buildFlags...)
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go %v: %w\n%s", arguments, err, output)
	}
	return executable, nil
})

// runChildProcess runs only t in another process, with the flags that the test package defines.
func runChildProcess(t *testing.T) {
	t.Helper()
	executable, err := buildExecutable()
	requireSuccess(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool {
		return strings.HasPrefix(argument, "-test.") && !strings.HasPrefix(argument, "-test.timeout=")
	})
	command := exec.CommandContext(t.Context(), executable, append(arguments, "-test.v", "-test.run="+pattern)...)
	// A simulation is mostly sequential, so further processors only spin. The caller's environment has precedence.
	command.Env = slices.Concat([]string{"GOMAXPROCS=2", "GOGC=400"}, os.Environ(), []string{inProcessVariable + "=1"})
	output, err := command.CombinedOutput()
	_, _ = t.Output().Write(output)
	switch {
	case err != nil:
		t.Fatalf("the simulation has failed: %v", err)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.SkipNow()
	case !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Fatalf("the child process has run no test for pattern=%q", pattern)
	}
}
