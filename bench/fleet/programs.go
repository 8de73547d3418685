package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// programPaths maps the name of a program to its file.
type programPaths map[string]string

// installedPrograms are found on PATH by their upstream name, or else where Debian installs them.
var installedPrograms = []struct{ name, debianPackage, debianPattern string }{
	{"postgres", "postgresql", "/usr/lib/postgresql/*/bin/postgres"},
	{"initdb", "postgresql", "/usr/lib/postgresql/*/bin/initdb"},
	{"psql", "postgresql", ""},
	{"redis-server", "redis-server", ""},
	{"redis-cli", "redis-server", ""},
	{"prometheus", "prometheus", ""},
	{"node_exporter", "prometheus-node-exporter", "/usr/bin/prometheus-node-exporter"},
	{"postgres_exporter", "prometheus-postgres-exporter", "/usr/bin/prometheus-postgres-exporter"},
	{"redis_exporter", "prometheus-redis-exporter", "/usr/bin/prometheus-redis-exporter"},
	{"node", "nodejs", ""},
	{"npm", "npm", ""},
}

func findPrograms() (programPaths, error) {
	paths := programPaths{}
	var missingNames, missingPackages []string
	for _, program := range installedPrograms {
		if path, err := exec.LookPath(program.name); err == nil {
			paths[program.name] = path
		} else if matches, _ := filepath.Glob(program.debianPattern); len(matches) > 0 {
			paths[program.name] = matches[len(matches)-1]
		} else {
			missingNames = append(missingNames, program.name)
			missingPackages = append(missingPackages, program.debianPackage)
		}
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("programs=%v are not on PATH; on Debian: apt install --no-install-recommends %s",
			missingNames, strings.Join(slices.Compact(missingPackages), " "))
	}
	return paths, nil
}

// preparePrograms finds the installed programs, and builds the Collector and the services in buildDirectory
// unless that exists.
func preparePrograms(ctx context.Context, buildDirectory string) (programPaths, error) {
	paths, err := findPrograms()
	if err != nil {
		return nil, err
	}
	buildDirectory, err = filepath.Abs(buildDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"collector", "goservices", "nodeservices"} {
		paths[name] = filepath.Join(buildDirectory, name)
	}
	if _, err := os.Stat(buildDirectory); err == nil {
		return paths, nil
	}
	if err := os.CopyFS(paths["nodeservices"], os.DirFS("bench/fleet/nodeservices")); err != nil {
		return nil, fmt.Errorf("copy nodeservices (the working directory must be the repository root): %w", err)
	}
	var group errgroup.Group
	for _, argv := range [][]string{
		{"go", "build", "-C", "test/compat/senders", "-o", paths["collector"], "./collector"},
		{"go", "build", "-C", "bench/fleet/goservices", "-o", paths["goservices"], "."},
		{paths["npm"], "ci", "--prefix", paths["nodeservices"], "--omit=dev", "--ignore-scripts", "--no-audit"},
	} {
		group.Go(func() error { return runCommand(ctx, argv...) })
	}
	return paths, group.Wait()
}

func runCommand(ctx context.Context, argv ...string) error {
	if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %.200s: %w\n%s", strings.Join(argv, " "), err, output)
	}
	return nil
}
