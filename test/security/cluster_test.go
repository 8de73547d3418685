// Package security_test checks every route of a cluster that has API keys, TLS and mutual TLS.
package security_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/porttest"
)

const (
	ownerTenant = "owner"
	otherTenant = "other"
)

var allScopes = []auth.Scope{auth.ScopeIngest, auth.ScopeRead, auth.ScopeAdmin}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createKeyPair writes a self-signed certificate for 127.0.0.1, which is also its own authority.
func createKeyPair(t *testing.T) config.KeyPair {
	return createKeyPairWithExpiry(t, time.Now().Add(time.Hour))
}

func createKeyPairWithExpiry(t *testing.T, expiryTime time.Time) config.KeyPair {
	pair, err := devcluster.WriteKeyPair(t.TempDir(), expiryTime)
	requireSuccess(t, err)
	return pair
}

type secureCluster struct {
	t          *testing.T
	nodes      []node.Options
	keysFile   string
	oidc       auth.OIDCOptions
	clientTLS  *tls.Config
	httpClient *http.Client
	// The keys have all scopes.
	ownerKey, otherKey string
}

func (c *secureCluster) createKey(tenant string, scopes ...auth.Scope) string {
	key, err := auth.CreateKey(c.keysFile, "", tenant, scopes)
	requireSuccess(c.t, err)
	return key
}

func newSecureCluster(t *testing.T) *secureCluster {
	c := &secureCluster{t: t, keysFile: filepath.Join(t.TempDir(), "keys.yaml")}
	c.ownerKey, c.otherKey = c.createKey(ownerTenant, allScopes...), c.createKey(otherTenant, allScopes...)
	return c
}

// start runs three nodes in this process and returns once they are ready.
func (c *secureCluster) start() {
	t, configuration, nodePair := c.t, config.Default(), createKeyPair(c.t)
	configuration.Security = config.Security{KeysFile: c.keysFile, OIDC: c.oidc, TLS: createKeyPair(t), NodeTLS: config.MutualTLS{
		KeyPair: nodePair, CAFile: nodePair.CertificateFile,
	}}
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	objectStore := httptest.NewServer(simulator)
	t.Cleanup(objectStore.Close)
	configuration.ObjectStore.URL = objectStore.URL
	c.clientTLS, err = client.LoadTLSConfig(configuration.Security.TLS.CertificateFile)
	requireSuccess(t, err)
	c.httpClient = &http.Client{
		Transport: &http.Transport{TLSClientConfig: c.clientTLS.Clone(), ForceAttemptHTTP2: true},
	}

	var addresses [9]string
	for index := range addresses {
		addresses[index] = porttest.ReserveAddress(t)
	}
	for index := range 3 {
		c.nodes = append(c.nodes, node.Options{
			Name: "node-" + strconv.Itoa(index), DataDirectory: t.TempDir(), Config: configuration,
			MemoryBytes: 2 << 30,
			HTTPAddress: addresses[3*index], GRPCAddress: addresses[3*index+1], RPCAddress: addresses[3*index+2],
			JoinAddresses: []string{addresses[2]},
			Logger:        slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
		})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(c.httpClient.CloseIdleConnections)
	for _, options := range c.nodes {
		running.Go(func() {
			if err := node.Run(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	for index, options := range c.nodes {
		store := c.connect(options)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if index == 0 {
			requireSuccess(t, store.InitializeCluster(ctx, 3, 3))
		}
		_, err = store.Call(ctx, http.MethodGet, "/ready", nil, nil)
		cancel()
		store.Close()
		requireSuccess(t, err)
	}
}

func (c *secureCluster) connect(options node.Options) *client.Client {
	store, err := client.New(client.Options{URLs: []string{"https://" + options.HTTPAddress}, APIKey: c.ownerKey,
		TLSConfig: c.clientTLS.Clone(), MaxBackoff: 200 * time.Millisecond})
	requireSuccess(c.t, err)
	return store
}

// call is a request and, after send, its response.
type call struct {
	method, path, body, key string
	header                  http.Header

	request      *http.Request
	response     *http.Response
	responseBody string
}

func (c *secureCluster) send(apiCall call) call {
	c.t.Helper()
	address, contentType := c.nodes[0].HTTPAddress, "application/json"
	if strings.HasPrefix(apiCall.path, grpcPathPrefix) {
		address, contentType = c.nodes[0].GRPCAddress, "application/grpc"
	}
	var err error
	apiCall.request, err = http.NewRequestWithContext(c.t.Context(), apiCall.method, "https://"+address+apiCall.path,
		strings.NewReader(apiCall.body))
	requireSuccess(c.t, err)
	maps.Copy(apiCall.request.Header, apiCall.header)
	apiCall.request.Header.Set("Content-Type", contentType)
	if apiCall.key != "" {
		apiCall.request.Header.Set("Authorization", "Bearer "+apiCall.key)
	}
	response, err := c.httpClient.Do(apiCall.request)
	requireSuccess(c.t, err)
	defer response.Body.Close()
	var body bytes.Buffer
	_, err = io.Copy(&body, response.Body)
	requireSuccess(c.t, err)
	apiCall.response, apiCall.responseBody = response, body.String()
	return apiCall
}

func (c *secureCluster) expectStatus(apiCall call, expected int) call {
	c.t.Helper()
	apiCall = c.send(apiCall)
	if apiCall.response.StatusCode != expected {
		c.t.Errorf("%s %s returned %d %.300s, expected %d", apiCall.method, apiCall.path, apiCall.response.StatusCode,
			apiCall.responseBody, expected)
	}
	return apiCall
}
