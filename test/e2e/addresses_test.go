package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

// The second run has unused addresses. In the third, a shift of the base port by one node gives nodes each other's addresses.
func TestClusterRestartsWithAllAddressesChanged(t *testing.T) {
	t.Parallel()
	const portsPerNode, maxRangeSize, sourceCount = 3, 250, 12
	directory := t.TempDir()
	var basePorts []int
	// The shifted ports extend into the next range, so the last two ranges must be adjacent.
	for len(basePorts) < 3 || basePorts[len(basePorts)-1]-basePorts[len(basePorts)-2] > maxRangeSize {
		basePort, reservation, err := devcluster.ReservePorts()
		requireNoError(t, err)
		defer reservation.Close()
		basePorts = append(basePorts, basePort)
	}
	var pinned client.Snapshot
	var pinnedBody []byte
	secondPort := basePorts[len(basePorts)-2]
	for run, basePort := range []int{basePorts[0], secondPort, secondPort + portsPerNode} {
		if settingsPath := filepath.Join(directory, "dev.json"); run > 0 {
			settings, err := os.ReadFile(settingsPath)
			requireNoError(t, err)
			settings = regexp.MustCompile(`"base_port": \d+`).ReplaceAll(settings, fmt.Appendf(nil, `"base_port": %d`, basePort))
			requireNoError(t, os.WriteFile(settingsPath, settings, 0o644))
		}
		cluster, connection := devclustertest.Start(t, devcluster.Options{Directory: directory, NodeCount: 4, BasePort: basePort}, fastObjectStore)
		if run > 0 {
			result, err := connection.Query(t.Context(), client.QueryRequest{Snapshot: pinned.ID, Signal: client.Logs})
			if err != nil || !bytes.Equal(result.Body, pinnedBody) {
				t.Fatalf("run=%d: the pinned read has body=%s and error=%v, expected %s", run, result.Body, err, pinnedBody)
			}
		}
		// Each run leaves rows in parts and in the logs.
		var commitTokens []string
		for source := range sourceCount {
			if source == sourceCount/2 {
				requireNoError(t, connection.Compact(t.Context()))
			}
			batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: fmt.Sprint("host-", source)}, Sequence: uint64(run + 1)}
			batch.Body = encodeLogRecord(t, fmt.Sprint("run ", run))
			acknowledgement, err := connection.SendBatch(t.Context(), batch)
			requireNoError(t, err)
			commitTokens = append(commitTokens, acknowledgement.CommitToken)
		}
		var err error
		pinned, err = connection.CreateSnapshot(t.Context(), commitTokens...)
		requireNoError(t, err)
		result, err := connection.Query(t.Context(), client.QueryRequest{Snapshot: pinned.ID, Signal: client.Logs})
		requireNoError(t, err)
		if pinnedBody = result.Body; len(result.Rows) != (run+1)*sourceCount {
			t.Fatalf("run=%d has row_count=%d, expected %d", run, len(result.Rows), (run+1)*sourceCount)
		}
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		cluster.Stop()
	}
}
