package security_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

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
