// Package devclustertest starts multi-process clusters for tests.
package devclustertest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
)

// executableVariable can name a binary of the present source, which saves the build. Child processes inherit it.
const executableVariable = "EPOCHSTORE_TEST_EXECUTABLE"

// RunTests builds the epochstore binary, runs the tests and returns their exit code. TestMain must call it.
func RunTests(m *testing.M) int {
	if GetExecutable() != "" {
		return m.Run()
	}
	var executable string
	directory, err := os.MkdirTemp("", "epochstore-test-")
	if err == nil {
		defer os.RemoveAll(directory)
		executable, err = devcluster.BuildExecutable(directory)
	}
	if err == nil {
		err = os.Setenv(executableVariable, executable)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// GetExecutable returns the path of the binary that RunTests built.
func GetExecutable() string { return os.Getenv(executableVariable) }

// Start starts a cluster with the given YAML configuration on free ports of its own loopback IP, and returns it with a
// client of all nodes.
//
// options.Directory defaults to a temporary directory. An unrequested exit or a logged panic fails the test. The cluster
// is killed when the test ends, and a failed test prints the end of each log.
func Start(t testing.TB, options devcluster.Options, configuration string) (*devcluster.Cluster, *client.Client) {
	t.Helper()
	options.Executable = cmp.Or(options.Executable, GetExecutable())
	options.ConfigFile = filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(options.ConfigFile, []byte(configuration), 0o644); err != nil {
		t.Fatal(err)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	// A caller with a BasePort has derived addresses from it, and the certificates of the tests name only 127.0.0.1.
	parsed, _ := config.Parse([]byte(configuration)) // devcluster.Start reports an error.
	usesTLS := parsed.Security.TLS.CertificateFile != "" || parsed.Security.NodeTLS.CAFile != ""
	if options.BasePort == 0 && !usesTLS {
		options.Host = cmp.Or(options.Host, porttest.ChooseHost())
	}
	options.OnExit = func(process *devcluster.Process, err error) { t.Errorf("%s exited: %v", process.Name, err) }
	cluster, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, node := range cluster.Nodes {
			if err := node.CheckLog(); err != nil {
				t.Error(err)
			}
			if t.Failed() {
				t.Logf("the end of the log of %s:\n%s", node.Name, node.ReadLogTail())
			}
			node.Kill()
		}
		cluster.Stop()
	})
	connection, err := client.New(client.Options{URLs: cluster.ListURLs(), APIKey: options.APIKey})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return cluster, connection
}
