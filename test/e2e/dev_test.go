package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestDemoNamesInjectedReleaseWithEvidenceFromAllSignals(t *testing.T) {
	output := runCommand(t, "demo", "--exit", "--base-port", strconv.Itoa(reserveBasePort(t)))
	causeMatch := regexp.MustCompile(`Injected cause: (release in \S+ service.version=\S+)`).FindStringSubmatch(output)
	if causeMatch == nil {
		t.Fatalf("the output has no injected release:\n%s", output)
	}
	requireSubstrings(t, output, "Verdict:  cause_found", "1. "+causeMatch[1],
		"] metrics ", "] traces ", "] logs ", "/#/investigations/", ": RequestsFailing in ", "## Timeline", "which is held until")
}

func waitForDescription(t *testing.T, directory string, previousPID int) (cluster devcluster.Cluster) {
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err == nil {
			err = json.Unmarshal(data, &cluster)
		}
		if err == nil && cluster.ObjectStore.PID == previousPID {
			return errors.New("cluster.json is from the previous run")
		}
		return err
	})
	return cluster
}

func TestDevWithoutAdminKeyNamesTheVariable(t *testing.T) {
	keysFile, configFile := filepath.Join(t.TempDir(), "keys.yaml"), filepath.Join(t.TempDir(), "config.yaml")
	readKey := strings.TrimSpace(runCommand(t, "admin", "create-key", "--keys-file", keysFile, "--scopes", "read"))
	requireNoError(t, os.WriteFile(configFile, fmt.Appendf(nil, "security: {keys_file: %q}", keysFile), 0o600))
	for _, key := range []string{"", readKey} {
		t.Setenv("EPOCHSTORE_API_KEY", key)
		output, err := exec.CommandContext(t.Context(), devclustertest.GetExecutable(), "dev", "--data-dir", t.TempDir(),
			"--nodes", "3", "--base-port", strconv.Itoa(reserveBasePort(t)), "--config", configFile).CombinedOutput()
		if err == nil {
			t.Fatalf("dev has succeeded with key=%q", key)
		}
		requireSubstrings(t, string(output), "EPOCHSTORE_API_KEY must hold an admin key or token")
	}
}

func TestDevServesCommandsAndResumes(t *testing.T) {
	directory, configFile := t.TempDir(), filepath.Join(t.TempDir(), "config.yaml")
	requireNoError(t, os.WriteFile(configFile, []byte(fastObjectStore), 0o600))
	dev := startProcess(t, "dev", "--data-dir", directory,
		"--nodes", "3", "--base-port", strconv.Itoa(reserveBasePort(t)), "--config", configFile)
	cluster := waitForDescription(t, directory, 0)
	t.Setenv("EPOCHSTORE_URL", strings.Join(cluster.ListURLs(), ","))

	load := runJSONCommand[struct {
		loadgen.Report
		Incident loadgen.Incident
		Verified bool
	}](t, "loadgen", "--cluster", directory, "--services", "6", "--series-per-host", "60", "--logs-per-second", "300",
		"--start", "-8m", "--end", "now", "--incident", "bad_host", "--onset", "-3m", "--verify")
	if !load.Verified {
		t.Fatalf("report=%+v is not verified", load)
	}
	snapshotID := strings.TrimSpace(runCommand(t, "snapshot", "create"))
	countLogs := []string{"query", "logs", "--snapshot", snapshotID, "--start", "-1h", "--aggregate", "count"}
	expectedCount := fmt.Sprintf("count\n%d\n", load.Signals[model.Logs].Records)
	requireSubstrings(t, runCommand(t, countLogs...), expectedCount)
	requireSubstrings(t, runCommand(t, "snapshot", "coverage", snapshotID, "--signal", "traces"), "closed", "declared")

	middle := load.Start + (load.End-load.Start)/2
	result := runJSONCommand[client.Investigation](t, "investigate", load.Incident.SymptomService,
		"--start", middle.String(), "--end", load.End.String(), "--baseline-start", load.Start.String())
	if len(result.Causes) == 0 || !load.Incident.Causes[0].MatchesReported(result.Causes[0]) {
		t.Errorf("verdict=%s (%s), expected cause %v", result.Verdict, result.Summary, load.Incident.Causes[0])
	}
	runCommand(t, "admin", "compact")
	requireSubstrings(t, runCommand(t, "admin", "init", "--url", cluster.Nodes[1].URL, "--shards", "12"), "exists, with 3 nodes and 6 shards")
	requireSubstrings(t, runCommand(t, "admin", "status"), "node-3  up", "Snapshots: 2")

	dev.Stop(waitTimeout)
	for _, process := range append(cluster.Nodes, cluster.ObjectStore) {
		if err := syscall.Kill(process.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("%s outlived dev", process.Name)
		}
	}
	requireNoError(t, dev.Start())
	waitForDescription(t, directory, cluster.ObjectStore.PID)
	requireSubstrings(t, runCommand(t, countLogs...), expectedCount)
	requireSubstrings(t, runCommand(t, "investigate", "--id", result.ID), result.Summary)
	requireSubstrings(t, runCommand(t, "snapshot", "list"), snapshotID)
	checkSnapshotAdministration(t, snapshotID)
	runCommand(t, "snapshot", "release", snapshotID)
}

// checkSnapshotAdministration expects two pins of the default tenant, of which firstID is the older.
func checkSnapshotAdministration(t *testing.T, firstID string) {
	t.Helper()
	otherID := strings.TrimSpace(runCommand(t, "snapshot", "create", "--tenant", "other"))
	firstPage := runCommand(t, "admin", "snapshots", "--limit", "1", "--json")
	requireSubstrings(t, firstPage, firstID+".default")
	remainder := runCommand(t, "admin", "snapshots", "--cursor", firstID+".default")
	requireSubstrings(t, remainder, "default", otherID)
	if strings.Contains(remainder, firstID) || strings.Contains(firstPage+runCommand(t, "snapshot", "list"), otherID) {
		t.Errorf("a listing repeats snapshot=%s, or shows snapshot=%s of another tenant", firstID, otherID)
	}
	runCommand(t, "admin", "release-snapshot", "other", otherID)
	if strings.Contains(runCommand(t, "admin", "snapshots"), otherID) {
		t.Errorf("snapshot=%s is listed after its release", otherID)
	}
	runCommand(t, "admin", "drain", "node-3")
	requireSubstrings(t, runCommand(t, "admin", "status"),
		"The drain of node-3 cannot finish: its shard replicas need 3")
	runCommand(t, "admin", "drain", "node-3", "--cancel")
}
