package security_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/auth"
)

func TestOnlyItsCreatorOrAnAdministratorReleasesASnapshot(t *testing.T) {
	c := newSecureCluster(t)
	creatorKey, readerKey := c.createKey(ownerTenant, auth.ScopeRead), c.createKey(ownerTenant, auth.ScopeRead)
	c.start()
	for creationPath, idField := range map[string]string{"/api/v1/snapshots": "id", "/api/v1/investigations": "snapshot"} {
		for _, releasingKey := range []string{creatorKey, c.ownerKey} {
			creation := c.expectStatus(call{method: http.MethodPost, path: creationPath, body: "{}", key: creatorKey},
				http.StatusOK)
			var fields map[string]any
			requireSuccess(t, json.Unmarshal([]byte(creation.responseBody), &fields))
			path := "/api/v1/snapshots/" + fields[idField].(string)
			c.expectStatus(call{method: http.MethodDelete, path: path, key: readerKey}, http.StatusForbidden)
			c.expectStatus(call{method: http.MethodGet, path: path, key: readerKey}, http.StatusOK)
			c.expectStatus(call{method: http.MethodDelete, path: path, key: releasingKey}, http.StatusOK)
			c.expectStatus(call{method: http.MethodDelete, path: path, key: readerKey}, http.StatusGone)
		}
	}
}
