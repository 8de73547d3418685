package certificates

import (
	"crypto/tls"
	"net/http"
	"sync"
)

// trustingTransport replaces its http.Transport when the authorities change, since a tls.Config's are immutable.
type trustingTransport struct {
	source *Source

	mutex     sync.Mutex
	version   *version // Of the authorities of transport. Nil before the first request.
	transport *http.Transport
}

// WrapTransport returns a copy of base that trusts only the authorities of s, or base itself for a nil s.
func (s *Source) WrapTransport(base *http.Transport) http.RoundTripper {
	if s == nil {
		return base
	}
	return &trustingTransport{source: s, transport: base}
}

func (t *trustingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	current := t.source.getVersion()
	t.mutex.Lock()
	if t.version != current {
		t.transport.CloseIdleConnections()
		t.version, t.transport = current, t.transport.Clone()
		if t.transport.TLSClientConfig == nil {
			t.transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12}
		}
		t.transport.TLSClientConfig.RootCAs = current.authorities
	}
	transport := t.transport
	t.mutex.Unlock()
	return transport.RoundTrip(request)
}

// CloseIdleConnections is called by http.Client.
func (t *trustingTransport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.transport.CloseIdleConnections()
}
