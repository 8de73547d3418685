package security_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestExpiryOfANodeCertificateIsFound(t *testing.T) {
	pair, otherPair := createKeyPair(t), createKeyPair(t)
	for _, caFile := range []string{pair.CertificateFile, otherPair.CertificateFile} {
		configuration, err := auth.LoadMutualTLS(pair.CertificateFile, pair.KeyFile, caFile)
		requireSuccess(t, err)
		requireSuccess(t, auth.CheckExpiry(configuration, time.Now()))
		if auth.CheckExpiry(configuration, time.Now().Add(2*time.Hour)) == nil {
			t.Errorf("ca_file=%s: a certificate of 1 hour is valid after 2", caFile)
		}
	}
}

// A node alone makes no connection, like one whose connections predate the expiry.
func TestStatusNamesAnExpiredNodeCertificate(t *testing.T) {
	pair := createKeyPairWithExpiry(t, time.Now().Add(-time.Hour))
	options := node.Options{
		Name: "alone", DataDirectory: t.TempDir(), Config: config.Default(), MemoryBytes: 2 << 30,
		HTTPAddress: porttest.ReserveAddress(t), GRPCAddress: porttest.ReserveAddress(t),
		RPCAddress: porttest.ReserveAddress(t), Logger: slog.New(slog.DiscardHandler),
	}
	options.Config.Security.NodeTLS = config.MutualTLS{KeyPair: pair, CAFile: pair.CertificateFile}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := node.Run(t.Context(), options); err != nil {
			t.Error(err)
		}
	})
	connection, err := client.New(client.Options{URLs: []string{"http://" + options.HTTPAddress}})
	requireSuccess(t, err)
	defer connection.Close()
	requireSuccess(t, connection.InitializeCluster(t.Context(), 3, 3))
	waittest.WaitForSuccess(t, time.Minute, func() error {
		status, err := connection.GetStatus(t.Context())
		if err == nil && !strings.Contains(string(status.Body), `"node_certificate"`) {
			return fmt.Errorf("status=%s, expected the problem node_certificate", status.Body)
		}
		return err
	})
}

func TestReadinessNamesARefusedCertificate(t *testing.T) {
	cluster := newSecureCluster(t)
	cluster.start()
	options, pair := cluster.nodes[0], createKeyPair(t)
	options.Name, options.DataDirectory, options.Logger = "other", t.TempDir(), slog.New(slog.DiscardHandler)
	options.HTTPAddress, options.RPCAddress = porttest.ReserveAddress(t), porttest.ReserveAddress(t)
	options.GRPCAddress = porttest.ReserveAddress(t)
	options.Config.Security.NodeTLS = config.MutualTLS{KeyPair: pair, CAFile: pair.CertificateFile}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = node.Run(t.Context(), options) })
	connection := cluster.connect(options)
	defer connection.Close()
	waittest.WaitForSuccess(t, time.Minute, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // The client retries until then.
		defer cancel()
		if err := connection.CheckReady(ctx); err == nil || !strings.Contains(err.Error(), "x509") {
			return fmt.Errorf("readiness=%v, expected the certificate's error", err) //nolint:errorlint // It can be nil.
		}
		return nil
	})
}
