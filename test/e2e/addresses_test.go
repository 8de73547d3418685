package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

// reserveAdjacentRanges reserves two consecutive ranges of ports until the test ends, and returns the lower base port.
func reserveAdjacentRanges(t *testing.T) int {
	const maxRangeSize = 250
	reservations := map[int]io.Closer{}
	defer func() {
		for _, unusedReservation := range reservations {
			unusedReservation.Close()
		}
	}()
	for {
		basePort, reservation, err := devcluster.ReservePorts()
		requireNoError(t, err)
		for otherPort, other := range reservations {
			if max(basePort, otherPort)-min(basePort, otherPort) <= maxRangeSize {
				delete(reservations, otherPort)
				t.Cleanup(func() { _ = errors.Join(reservation.Close(), other.Close()) })
				return min(basePort, otherPort)
			}
		}
		reservations[basePort] = reservation
	}
}

// The second run has unused addresses. In the third, a shift of the base port by one node gives nodes each other's
// addresses.
func TestClusterRestartsWithAllAddressesChanged(t *testing.T) {
	t.Parallel()
	const portsPerNode, sourceCount = 3, 12
	directory := t.TempDir()
	// The shifted ports extend into the next range, so that one must be reserved too.
	secondPort := reserveAdjacentRanges(t)
	firstPort, reservation, err := devcluster.ReservePorts()
	requireNoError(t, err)
	defer reservation.Close()
	var pinnedSnapshot client.Snapshot
	var pinnedBody []byte
	for run, basePort := range []int{firstPort, secondPort, secondPort + portsPerNode} {
		if settingsPath := filepath.Join(directory, "dev.json"); run > 0 {
			settings, err := os.ReadFile(settingsPath)
			requireNoError(t, err)
			settings = regexp.MustCompile(`"base_port": \d+`).ReplaceAll(settings,
				fmt.Appendf(nil, `"base_port": %d`, basePort))
			requireNoError(t, os.WriteFile(settingsPath, settings, 0o644))
		}
		cluster, connection := devclustertest.Start(t,
			devcluster.Options{Directory: directory, NodeCount: 4, BasePort: basePort}, fastObjectStore)
		if run > 0 {
			result, err := connection.Query(t.Context(),
				client.QueryRequest{Snapshot: pinnedSnapshot.ID, Signal: client.Logs})
			if err != nil || !bytes.Equal(result.Body, pinnedBody) {
				t.Fatalf("run=%d: the pinned read has body=%s and error=%v, expected %s",
					run, result.Body, err, pinnedBody)
			}
		}
		// Each run leaves rows in parts and in the logs.
		var commitTokens []string
		for source := range sourceCount {
			if source == sourceCount/2 {
				requireNoError(t, connection.Compact(t.Context()))
			}
			batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: fmt.Sprint("host-", source)},
				Sequence: uint64(run + 1)}
			batch.Body = encodeLogRecord(t, fmt.Sprint("run ", run))
			acknowledgement, err := connection.SendBatch(t.Context(), batch)
			requireNoError(t, err)
			commitTokens = append(commitTokens, acknowledgement.CommitToken)
		}
		var err error
		pinnedSnapshot, err = connection.CreateSnapshot(t.Context(), commitTokens...)
		requireNoError(t, err)
		result, err := connection.Query(t.Context(),
			client.QueryRequest{Snapshot: pinnedSnapshot.ID, Signal: client.Logs})
		requireNoError(t, err)
		pinnedBody = result.Body
		if len(result.Rows) != (run+1)*sourceCount {
			t.Fatalf("run=%d has row_count=%d, expected %d", run, len(result.Rows), (run+1)*sourceCount)
		}
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		cluster.Stop()
	}
}
