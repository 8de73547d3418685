package ingest

import (
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestAcknowledgementHasTheRetentionOfATenantWithDefaultLimits(t *testing.T) {
	t.Parallel()
	_, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "tiers: {retention: 1000h}")
	acknowledgement, err := connection.SendBatch(t.Context(),
		client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: "agent"}})
	if expected := 1000 * 3600; err != nil || acknowledgement.RetentionSeconds != expected {
		t.Errorf("acknowledgement=%+v error=%v, expected retention_seconds=%d", acknowledgement, err, expected)
	}
}
