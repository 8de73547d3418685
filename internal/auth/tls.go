package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"
)

// LoadServerTLS returns the configuration of the client-facing listeners, or nil for an empty certificateFile.
func LoadServerTLS(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate_file=%s and key_file=%s: %w", certificateFile, keyFile, err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}, nil
}

// LoadMutualTLS returns the configuration of connections between nodes, in which both sides present a
// certificate that the authority in caFile signed. It returns nil for an empty certificateFile.
func LoadMutualTLS(certificateFile, keyFile, caFile string) (*tls.Config, error) {
	configuration, err := LoadServerTLS(certificateFile, keyFile)
	if configuration == nil {
		return nil, err
	}
	authority, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read ca_file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("ca_file=%s has no PEM certificate", caFile)
	}
	configuration.MinVersion, configuration.ClientAuth = tls.VersionTLS13, tls.RequireAndVerifyClientCert
	configuration.RootCAs, configuration.ClientCAs = pool, pool
	return configuration, nil
}

// CheckExpiry returns an error if the certificate of a result of LoadMutualTLS, or its authority, has expired at now.
func CheckExpiry(configuration *tls.Config, now time.Time) error {
	if configuration == nil {
		return nil
	}
	certificate, intermediates := configuration.Certificates[0], x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			intermediates.AddCert(intermediate)
		}
	}
	options := x509.VerifyOptions{Roots: configuration.RootCAs, Intermediates: intermediates, CurrentTime: now}
	_, err := certificate.Leaf.Verify(options)
	// The authorities of the peers can differ from this node's, so any other error proves nothing.
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		return err
	}
	return nil
}
