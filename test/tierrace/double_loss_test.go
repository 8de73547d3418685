package tierrace

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/waittest"
)

// TestTwoDestroyedNodesLoseNoRow destroys two of five nodes at once under load, with an eventually consistent bucket
// that works, refuses or hangs. Merges and ingest must go on, a pinned snapshot must keep its results, and every
// acknowledged record must remain.
func TestTwoDestroyedNodesLoseNoRow(t *testing.T) {
	t.Parallel()
	for name, outageHandler := range map[string]http.HandlerFunc{
		"working bucket": nil,
		"refusing bucket": func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		},
		"hanging bucket": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
			<-request.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t, "tiers: {hot: 6s, warm: 1h, merge_delay: 1s}\n"+
				"cluster: {flush_interval: 1s, replacement_delay: 5s}\nobject_store: {retry_timeout: 5s}\n"+
				"object_store_sim: {latency: 10ms, visibility_delay: 1s, error_rate: 0.02}\n",
				loadgen.Config{Seed: 3, ServiceCount: 4, HostCount: 12, SpansPerSecond: 50, LogsPerSecond: 200, SeriesPerHost: 30})
			stopLoad := h.startLoad()
			h.waitForStatus("parts are warm", func(current status) bool {
				return current.Tiers["warm"].Files >= 3 && current.ObjectStore.Versioning == client.VersioningDisabled
			})
			if outageHandler != nil {
				h.proxy.outageHandler.Store(&outageHandler)
				startBytes := h.getStatus().Tiers["warm"].Bytes
				h.waitForStatus("more parts are warm", func(current status) bool {
					return current.Tiers["warm"].Bytes > 3*startBytes
				})
			}
			snapshot, err := h.client.CreateSnapshot(t.Context())
			requireSuccess(t, err)
			expectedDigest, err := h.readSnapshot(snapshot)
			requireSuccess(t, err)

			h.destroyNodes(rand.Perm(len(h.cluster.Nodes))[:2])
			h.proxy.outageHandler.Store(nil)
			h.expectDigest(snapshot, expectedDigest)
			lossEpoch := h.getStatus().Epoch
			h.waitForStatus("the load has outlasted the replacement delay", func(current status) bool {
				return current.Epoch > lossEpoch+16
			})
			stopLoad()
			h.verifyRecordCounts()
			h.waitForStatus("all parts are uploaded", func(current status) bool {
				return current.ObjectStore.AwaitingUpload.Files == 0
			})
			h.expectDigest(snapshot, expectedDigest)
		})
	}
}

func (h *harness) waitForStatus(description string, isSatisfied func(status) bool) {
	h.t.Helper()
	waittest.WaitForSuccess(h.t, 3*time.Minute, func() error {
		if current := h.getStatus(); !isSatisfied(current) {
			return fmt.Errorf("condition=%q is false: %s", description, current)
		}
		return nil
	})
}

// destroyNodes kills the nodes with the given indexes, and deletes their directories and readers.
func (h *harness) destroyNodes(indexes []int) {
	h.t.Logf("destroying the nodes with indexes=%v: %s", indexes, h.getStatus())
	for _, index := range indexes {
		h.cluster.Nodes[index].Kill()
		h.readers[index] = nil
	}
	for _, index := range indexes {
		requireSuccess(h.t, os.RemoveAll(h.cluster.Nodes[index].DataDirectory))
	}
	h.readers = slices.DeleteFunc(h.readers, func(reader *client.Client) bool { return reader == nil })
}

// expectDigest reads snapshot on each node without caches. A read may fail until the elections have ended.
func (h *harness) expectDigest(snapshot client.Snapshot, expectedDigest string) {
	h.t.Helper()
	for range h.readers {
		var digest string
		waittest.WaitForSuccess(h.t, time.Minute, func() (err error) {
			if err = h.clearCaches(); err == nil {
				digest, err = h.readSnapshot(snapshot)
			}
			return err
		})
		if digest != expectedDigest {
			h.t.Errorf("the snapshot has digest=%s, expected %s", digest, expectedDigest)
		}
	}
}
