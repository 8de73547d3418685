package security_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// addNode starts a fourth node, and returns a view of c that sends to it once it is ready.
func (c *secureCluster) addNode() *secureCluster {
	t, options, view := c.t, c.nodes[0], *c
	options.Name, options.DataDirectory = "added", t.TempDir()
	options.HTTPAddress, options.GRPCAddress, options.RPCAddress = porttest.ReserveAddress(t), "", porttest.ReserveAddress(t)
	view.nodes = []node.Options{options}
	result := make(chan error, 1)
	go func() { result <- node.Run(t.Context(), options) }()
	t.Cleanup(func() {
		if err := <-result; err != nil && !errors.Is(err, control.ErrRemoved) {
			t.Error(err)
		}
	})
	connection := c.connect(options)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := connection.Call(ctx, http.MethodGet, "/ready", nil, nil)
	requireSuccess(t, err)
	return &view
}

func TestRemovedNodeStoresItsLastAuditRecords(t *testing.T) {
	c := newSecureCluster(t)
	c.start()
	added := c.addNode()
	c.expectStatus(call{method: http.MethodPost, path: "/api/v1/admin/nodes/added/drain", key: c.ownerKey}, http.StatusOK)
	waittest.WaitForSuccess(t, 3*time.Minute, func() error {
		if removal := added.send(call{method: http.MethodDelete, path: "/api/v1/admin/nodes/added", key: c.ownerKey}); removal.response.StatusCode != http.StatusOK {
			return fmt.Errorf("the removal has returned %s", removal.responseBody)
		}
		return nil
	})
	waittest.WaitUntil(t, time.Minute, "the removal has its record", func() bool {
		return c.waitForAuditRecord(client.AuditRequest{Route: "DELETE /api/v1/admin/nodes"}).Status == http.StatusOK
	})
}

func TestNodeWithoutTheKeysOfTheProviderRevokesATokenOnItsPeers(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	token := provider.SignToken(newUserClaims("asha", "owner-read"))
	read := call{method: http.MethodGet, path: "/api/v1/snapshots", key: token}
	otherRead := call{method: http.MethodGet, path: read.path, key: provider.SignToken(newUserClaims("ravi", "owner-read"))}
	c.expectStatus(read, http.StatusOK)
	provider.IsDown.Store(true)
	added := c.addNode()
	added.expectStatus(read, http.StatusServiceUnavailable)
	added.expectStatus(call{method: http.MethodPost, path: "/ui/sign-out", body: "{}",
		header: http.Header{"Cookie": {api.IDTokenCookie + "0=" + token}, api.SessionHeader: {"true"}}}, http.StatusOK)
	c.expectStatus(read, http.StatusUnauthorized)
	c.expectStatus(otherRead, http.StatusOK)
}
