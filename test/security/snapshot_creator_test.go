package security_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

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

func TestOnlyAnAdministratorShortensAHold(t *testing.T) {
	c := newSecureCluster(t)
	readerKey := c.createKey(ownerTenant, auth.ScopeRead)
	c.start()
	var response struct {
		ID        any       `json:"id"`
		HeldUntil time.Time `json:"held_until"`
	}
	sendRequest := func(method, path, body, key string) (heldDayCount int) {
		response.HeldUntil = time.Time{}
		result := c.expectStatus(call{method: method, path: path, body: body, key: key}, http.StatusOK)
		requireSuccess(t, json.Unmarshal([]byte(result.responseBody), &response))
		return max(int((time.Until(response.HeldUntil)+time.Hour)/(24*time.Hour)), 0)
	}
	sendRequest(http.MethodPost, "/api/v1/investigations", "{}", readerKey)
	sendRequest(http.MethodPost, "/api/v1/incidents", fmt.Sprintf(`{"report":%q,"hold":"7d"}`, response.ID), readerKey)
	path := fmt.Sprint("/api/v1/incidents/", response.ID)
	c.expectStatus(call{method: http.MethodPatch, path: path, body: `{"hold":"0s"}`, key: readerKey},
		http.StatusForbidden)
	for _, step := range []struct {
		hold, key        string
		expectedDayCount int
	}{{"1s", readerKey, 7}, {"9d", readerKey, 9}, {"2d", c.ownerKey, 2}, {"0s", c.ownerKey, 0}} {
		count := sendRequest(http.MethodPatch, path, `{"hold":"`+step.hold+`"}`, step.key)
		if count != step.expectedDayCount {
			t.Errorf("hold=%s gives day_count=%d, expected %d", step.hold, count, step.expectedDayCount)
		}
	}
}
