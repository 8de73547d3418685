package ingest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestDevClusterIsNotDescribedWhileItRefusesWrites(t *testing.T) {
	t.Parallel()
	directory, configFile := t.TempDir(), filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(configFile, []byte(`object_store: {url: "http://127.0.0.1:1/bucket"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var problems []client.Problem
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: devclustertest.GetExecutable(), NodeCount: 3, ConfigFile: configFile,
		OnRefusedWrites: func(_ *devcluster.Process, reported []client.Problem) {
			problems = reported
			cancel()
		},
	})
	if err == nil {
		cluster.Stop()
		t.Fatal("Start has succeeded, although the bucket has not answered")
	}
	if !slices.ContainsFunc(problems, func(problem client.Problem) bool { return problem.Kind == "awaiting_restore" }) {
		t.Errorf("problems=%+v error=%v, expected kind=awaiting_restore", problems, err)
	}
	if _, err := os.Stat(filepath.Join(directory, "cluster.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("cluster.json has error=%v, expected that it does not exist", err)
	}
}
