// Package certificates loads PEM key pairs and certificate authorities, and follows changes to their files.
//
// Invariant: a version of the files that is unreadable, incomplete or unusable never replaces a usable one.
package certificates

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is the minimum time between two reads of the files.
const ReloadInterval = time.Second

// Files names a key pair, certificate authorities, or both for mutual TLS.
type Files struct {
	CertificateFile, KeyFile, CAFile string
	// Host is the name or IP address that a renewed certificate for mutual TLS must have. Optional.
	Host string
}

// version is the immutable content of Files at one time.
type version struct {
	contents    [3][]byte // In the order of the fields of Files.
	certificate *tls.Certificate
	authorities *x509.CertPool
}

// Source holds the newest usable version of Files. A nil *Source means no TLS, or the system's authorities.
type Source struct {
	files   Files
	current atomic.Pointer[version]
	failure atomic.Pointer[error] // Of the last reload, or nil.

	reloadMutex sync.Mutex
	loadedAt    time.Time
}

// Open reads files. It returns nil if files names neither a certificate nor an authority.
func Open(files Files) (*Source, error) {
	if files.CertificateFile == "" && files.CAFile == "" {
		return nil, nil
	}
	first, err := files.loadVersion(nil)
	if err != nil {
		return nil, err
	}
	source := &Source{files: files, loadedAt: time.Now()}
	source.current.Store(first)
	return source, nil
}

// loadVersion returns previous if no file has changed.
func (f Files) loadVersion(previous *version) (_ *version, err error) {
	next := &version{}
	for index, path := range []string{f.CertificateFile, f.KeyFile, f.CAFile} {
		if path == "" {
			continue
		}
		if next.contents[index], err = readPEMFile(path); err != nil {
			return nil, err
		}
	}
	if previous != nil && slices.EqualFunc(previous.contents[:], next.contents[:], bytes.Equal) {
		return previous, nil
	}
	if f.CertificateFile != "" {
		certificate, err := tls.X509KeyPair(next.contents[0], next.contents[1])
		if err != nil {
			return nil, fmt.Errorf("load certificate_file=%s and key_file=%s: %w", f.CertificateFile, f.KeyFile, err)
		}
		next.certificate = &certificate
	}
	if f.CAFile != "" {
		if next.authorities = x509.NewCertPool(); !next.authorities.AppendCertsFromPEM(next.contents[2]) {
			return nil, fmt.Errorf("ca_file=%s has no PEM certificate", f.CAFile)
		}
	}
	return next, nil
}

// readPEMFile rejects a malformed block, which the standard parsers skip: it can be the end of a partial copy.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.ReplaceAll(content, []byte("\ufeff"), nil) // Each of several concatenated files can have one.
	blockCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	if blockCount != bytes.Count(append([]byte{'\n'}, content...), []byte("\n-----BEGIN")) {
		return nil, fmt.Errorf("path=%s has a truncated or malformed PEM block", path)
	}
	return content, nil
}

// verify returns why a peer would refuse the certificate at now. Without authorities, the peer is assumed to trust it.
func (v *version) verify(host string, now time.Time) error {
	if v.certificate == nil {
		return nil
	}
	options := x509.VerifyOptions{DNSName: host, Roots: v.authorities, Intermediates: x509.NewCertPool(), CurrentTime: now}
	options.Intermediates.AppendCertsFromPEM(v.contents[0])
	usages := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if v.authorities == nil {
		options.Roots, usages = x509.NewCertPool(), usages[:1]
		options.Roots.AddCert(v.certificate.Leaf)
	}
	for _, usage := range usages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := v.certificate.Leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}

// getVersion reloads the files if that is due and no other caller is doing it.
func (s *Source) getVersion() *version {
	if s.reloadMutex.TryLock() {
		defer s.reloadMutex.Unlock()
		if time.Since(s.loadedAt) >= ReloadInterval {
			s.loadedAt = time.Now()
			if err := s.reloadLocked(); err == nil {
				s.failure.Store(nil)
			} else if previous := s.failure.Swap(&err); previous == nil {
				slog.Error("a certificate file is unusable, so the previous version remains in effect", "error", err)
			}
		}
	}
	return s.current.Load()
}

func (s *Source) reloadLocked() error {
	current := s.current.Load()
	next, err := s.files.loadVersion(current)
	if err != nil || next == current {
		return err
	}
	// If the current version fails too, the peers have other authorities than this node, or nothing can be lost.
	now := time.Now()
	if err := next.verify(s.files.Host, now); err != nil && current.verify(s.files.Host, now) == nil {
		return fmt.Errorf("peers would refuse certificate_file=%s: %w", s.files.CertificateFile, err)
	}
	s.current.Store(next)
	slog.Info("the certificate files have been reloaded",
		"certificate_file", s.files.CertificateFile, "ca_file", s.files.CAFile)
	return nil
}

// GetFailure returns why the version in effect differs from the files, or nil.
func (s *Source) GetFailure() error {
	if s == nil {
		return nil
	}
	s.getVersion()
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// CheckExpiry returns an error if the certificate in effect, or its authority, has expired at now.
func (s *Source) CheckExpiry(now time.Time) error {
	if s == nil {
		return nil
	}
	err := s.getVersion().verify("", now)
	// The authorities of the peers can differ from this node's, so any other error proves nothing.
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		return err
	}
	return nil
}

// NewServerConfig returns a configuration for client-facing listeners that follows the files, or nil for a nil s.
func (s *Source) NewServerConfig() *tls.Config {
	if s == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.getVersion().certificate, nil },
	}
}

// NewMutualConfig returns the configuration of either side of one new connection between nodes.
func (s *Source) NewMutualConfig() *tls.Config {
	current := s.getVersion()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAndVerifyClientCert, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{*current.certificate}, RootCAs: current.authorities, ClientCAs: current.authorities,
	}
}
