package devcluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/epochstore/epochstore/internal/config"
)

// GetClientTLS returns the configuration that trusts the nodes, or nil if they serve plain HTTP.
func (c *Cluster) GetClientTLS() *tls.Config { return c.Nodes[0].tlsConfig.Clone() }

// WriteKeyPair writes a self-signed certificate for 127.0.0.1, which is also its own authority, to directory.
func WriteKeyPair(directory string, expiryTime time.Time) (config.KeyPair, error) {
	pair := config.KeyPair{
		CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem"),
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return pair, err
	}
	template := &x509.Certificate{
		NotAfter: expiryTime, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return pair, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return pair, err
	}
	return pair, errors.Join(
		os.WriteFile(pair.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(pair.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}
