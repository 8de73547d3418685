package security_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth/certificates"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func openCertificates(t *testing.T, pair config.KeyPair, caFile string) *certificates.Source {
	source, err := certificates.Open(certificates.Files{CertificateFile: pair.CertificateFile, KeyFile: pair.KeyFile, CAFile: caFile})
	requireSuccess(t, err)
	return source
}

func TestExpiryOfANodeCertificateIsFound(t *testing.T) {
	pair, otherPair := createKeyPair(t), createKeyPair(t)
	for _, caFile := range []string{pair.CertificateFile, otherPair.CertificateFile} {
		source := openCertificates(t, pair, caFile)
		requireSuccess(t, source.CheckExpiry(time.Now()))
		if source.CheckExpiry(time.Now().Add(2*time.Hour)) == nil {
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

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return content
}

func copyKeyPair(t *testing.T, source, target config.KeyPair) {
	requireSuccess(t, os.WriteFile(target.CertificateFile, readFile(t, source.CertificateFile), 0o600))
	requireSuccess(t, os.WriteFile(target.KeyFile, readFile(t, source.KeyFile), 0o600))
}

func TestUnusableCertificateFilesKeepThePreviousOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, original, renewed := createKeyPair(t), createKeyPair(t), createKeyPair(t)
		expired, caFile := createKeyPairWithExpiry(t, time.Now().Add(-time.Hour)), filepath.Join(t.TempDir(), "ca.pem")
		authorities := slices.Concat(readFile(t, original.CertificateFile), readFile(t, expired.CertificateFile),
			readFile(t, renewed.CertificateFile))
		writeFile := func(path string, content []byte) { requireSuccess(t, os.WriteFile(path, content, 0o600)) }
		copyKeyPair(t, original, pair)
		writeFile(caFile, authorities)
		source := openCertificates(t, pair, caFile)
		expected := source.NewMutualConfig()
		for name, damage := range map[string]func(){
			"missing key":           func() { requireSuccess(t, os.Remove(pair.KeyFile)) },
			"empty certificate":     func() { writeFile(pair.CertificateFile, nil) },
			"key of another":        func() { writeFile(pair.KeyFile, readFile(t, renewed.KeyFile)) },
			"expired":               func() { copyKeyPair(t, expired, pair) },
			"unknown authority":     func() { copyKeyPair(t, createKeyPair(t), pair) },
			"truncated bundle":      func() { writeFile(caFile, authorities[:len(authorities)-100]) },
			"without own authority": func() { writeFile(caFile, readFile(t, renewed.CertificateFile)) },
		} {
			damage()
			time.Sleep(certificates.ReloadInterval)
			actual := source.NewMutualConfig()
			if source.GetFailure() == nil || actual.RootCAs != expected.RootCAs || actual.Certificates[0].Leaf != expected.Certificates[0].Leaf {
				t.Errorf("%s: the files have replaced the previous ones, or failure=%v", name, source.GetFailure())
			}
			copyKeyPair(t, original, pair)
			writeFile(caFile, authorities)
		}
		copyKeyPair(t, renewed, pair)
		writeFile(caFile, append([]byte("\ufeff"), bytes.ReplaceAll(readFile(t, renewed.CertificateFile), []byte("\n"), []byte("\r\n"))...))
		time.Sleep(certificates.ReloadInterval)
		if requireSuccess(t, source.GetFailure()); source.NewMutualConfig().Certificates[0].Leaf.Equal(expected.Certificates[0].Leaf) {
			t.Error("the renewed certificate is not in effect")
		}
	})
}

func TestCertificatesReloadWithoutRestart(t *testing.T) {
	c := newSecureCluster(t)
	c.start()
	security, serverPair, nodePair := c.nodes[0].Config.Security, createKeyPair(t), createKeyPair(t)
	requireSuccess(t, os.WriteFile(security.TLS.CertificateFile, []byte("not PEM"), 0o600))
	c.httpClient.CloseIdleConnections()
	c.waitForProblem("certificate_file")

	// Both certificates are their own authorities, so a node with only the new ones joins only if all have reloaded.
	copyKeyPair(t, serverPair, security.TLS)
	copyKeyPair(t, nodePair, security.NodeTLS.KeyPair)
	var err error
	c.clientTLS, err = client.LoadTLSConfig(serverPair.CertificateFile)
	requireSuccess(t, err)
	options := c.nodes[0]
	options.Name, options.DataDirectory = "new", t.TempDir()
	options.HTTPAddress, options.RPCAddress, options.GRPCAddress = porttest.ReserveAddress(t), porttest.ReserveAddress(t), ""
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = node.Run(t.Context(), options) })
	for _, member := range append(c.nodes, options) {
		for _, address := range []string{member.HTTPAddress, cmp.Or(member.GRPCAddress, member.HTTPAddress)} {
			member.HTTPAddress = address
			connection := c.connect(member)
			waittest.WaitForSuccess(t, time.Minute, func() error { return connection.CheckReady(t.Context()) })
			connection.Close()
		}
	}
}
