package e2e

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestOperatorReleasesTheSnapshotOfAnyTenantName(t *testing.T) {
	t.Parallel()
	cluster, operator := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for _, tenant := range []string{".", "..", "/", "-", "a/../b", "a?b=%2F"} {
		connection, err := client.New(client.Options{URLs: cluster.ListURLs(), Tenant: tenant})
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		snapshot, err := connection.CreateSnapshot(t.Context())
		if err == nil {
			err = operator.ReleaseTenantSnapshot(t.Context(), tenant, snapshot.ID)
		}
		if _, readErr := connection.GetSnapshot(t.Context(), snapshot.ID); err != nil ||
			!client.HasStatus(readErr, http.StatusGone) {
			t.Errorf("tenant=%q: the release returned error=%v, and a read error=%v", tenant, err, readErr)
		}
	}
}
