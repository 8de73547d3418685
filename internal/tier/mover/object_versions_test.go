package mover

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/tier/bucket"
)

func TestDamagedColdObjectIsRestoredFromTheVersionsOfItsBucket(t *testing.T) {
	for _, event := range []string{"deleted", "overwritten", "deleted and accepted"} {
		t.Run(event, func(t *testing.T) {
			backend := s3mem.New()
			requireSuccess(t, backend.CreateBucket("epochstore"))
			requireSuccess(t, backend.SetVersioningConfiguration("epochstore",
				gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
			server := httptest.NewServer(gofakes3.New(backend).Server())
			t.Cleanup(server.Close)
			c := newTestCluster(t, Options{ScrubInterval: testPollInterval},
				repeatNode(3, nodeConfig{roles: hotAndWarm, objectURL: server.URL})...)
			objects := c.newObjectClient(server.URL)
			c.flush(0, c.buildBlock("a", 20*day, 10))
			c.compact()
			entry := c.listLiveParts()[0]
			key := bucket.GetObjectKey(bucket.GetObjectID(entry))
			if event == "overwritten" {
				requireSuccess(t, objects.Put(t.Context(), key, make([]byte, entry.SizeBytes)))
			} else {
				requireSuccess(t, objects.Delete(t.Context(), key))
			}
			if event == "deleted and accepted" {
				requireSuccess(t, objects.Put(t.Context(), fmt.Sprintf(bucket.AcceptLossKeyFormat, 1), nil))
			}
			c.nodes[0].bucket.QueueObjectVerification(entry)
			if event == "deleted and accepted" {
				c.waitForDamagedObjects(1)
				return
			}
			c.waitUntil("the object is intact", func() bool { return c.sumCounters(getRestoredCount) > 0 })
			c.verifyNewestRows(c.nodes[1])
		})
	}
}

func getRestoredCount(m *metrics) prometheus.Counter { return m.restoredObjects }
