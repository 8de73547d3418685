package security_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// startNode starts a fourth node, and returns a view of c that sends to it.
func (c *secureCluster) startNode(joinAddress string) *secureCluster {
	t, options, view := c.t, c.nodes[0], *c
	options.Name, options.DataDirectory, options.JoinAddresses = "added", t.TempDir(), []string{joinAddress}
	options.HTTPAddress, options.GRPCAddress, options.RPCAddress = porttest.ReserveAddress(t), "", porttest.ReserveAddress(t)
	view.nodes = []node.Options{options}
	result := make(chan error, 1)
	go func() { result <- node.Run(t.Context(), options) }()
	t.Cleanup(func() {
		if err := <-result; err != nil && !errors.Is(err, control.ErrRemoved) {
			t.Error(err)
		}
	})
	view.waitForPath("/api/v1/sign-in")
	return &view
}

// waitForPath returns once the first node of c answers GET of path, and for /ready with 200.
func (c *secureCluster) waitForPath(path string) {
	waittest.WaitUntil(c.t, time.Minute, "the node serves "+path, func() bool {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+c.nodes[0].HTTPAddress+path, nil)
		requireSuccess(c.t, err)
		response, err := c.httpClient.Do(request)
		return err == nil && response.Body.Close() == nil && (path != "/ready" || response.StatusCode == http.StatusOK)
	})
}

// addNode is startNode, and waits until the node is ready.
func (c *secureCluster) addNode() *secureCluster {
	added := c.startNode(c.nodes[0].RPCAddress)
	added.waitForPath("/ready")
	return added
}

// forwardConnections passes those of address to target.
func forwardConnections(t *testing.T, address, target string) {
	listener, err := fileutil.ListenTCP(address)
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source) // Either side can close its connection.
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			if outgoing, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
				go copyStream(incoming, outgoing)
				go copyStream(outgoing, incoming)
			}
		}
	}()
}

func TestNodeWithoutTheCatalogDropsNoRequestAndStoresNoUnmaskedText(t *testing.T) {
	const account = "acct-123456"
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	connection := c.connect(c.nodes[0])
	defer connection.Close()
	_, err := connection.SetRedactionRules(t.Context(), ownerTenant, []client.RedactionRule{{Pattern: `acct-\d+`}})
	requireSuccess(t, err)
	joinAddress := porttest.ReserveAddress(t)
	added := c.startNode(joinAddress)
	var requests sync.WaitGroup
	for _, request := range []call{
		{path: "/ui/sign-out", body: "{}", key: provider.SignToken(newUserClaims("asha", "owner-read"))},
		{path: "/api/v1/alertmanager", body: `{"alerts": [{"status": "resolved", "labels": {"alertname": "A"}}]}`},
		{path: "/api/v1/lifecycle", body: `{"facts": [{"instance": "pod-1", "state": "ended"}]}`},
		{path: "/api/v1/query", body: `{"signal": "logs", "filter": [{"field": "body", "op": "contains", "value": "` + account + `"}]}`},
	} {
		request.method, request.key = http.MethodPost, cmp.Or(request.key, c.ownerKey)
		requests.Go(func() { added.expectStatus(request, http.StatusServiceUnavailable) })
	}
	requests.Wait()
	var spool []byte
	waittest.WaitUntil(t, time.Minute, "the spool has the query", func() bool {
		paths, _ := filepath.Glob(filepath.Join(added.nodes[0].DataDirectory, "audit", "*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path) // The next attempt reads it again.
			spool = append(spool, content...)
		}
		return bytes.Contains(spool, []byte("POST /api/v1/query"))
	})
	forwardConnections(t, joinAddress, c.nodes[0].RPCAddress)
	record := c.waitForAuditRecord(client.AuditRequest{Route: "POST /api/v1/query"})
	if !strings.Contains(record.Body, `"value": "[REDACTED]"`) || bytes.Contains(spool, []byte(account)) {
		t.Errorf("record=%+v and spool=%s, expected a mask and no value=%s", record, spool, account)
	}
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
