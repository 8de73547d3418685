package semconv

import (
	"net/url"
	"strings"
)

// AddressKeys are the older and less common attributes with the target of a call, in order of precedence. Each has a
// URL, or a host with an optional port. The rollups do not classify spans by them.
var AddressKeys = []string{
	"url.full", "http.url", "url.domain", "http.host", "peer.hostname", "net.sock.peer.name", "peer.address",
	"network.peer.address", "net.sock.peer.addr", "net.peer.ip", "peer.ipv4",
}

// ParseHost returns the host in the value of one of AddressKeys, or "" if it has none, or one on loopback.
func ParseHost(value string) string {
	if strings.Count(value, ":") > 1 && !strings.ContainsAny(value, "[/") {
		value = "[" + value + "]" // An IPv6 address without a port.
	}
	scheme, rest, hasScheme := strings.Cut(value, "//")
	if !hasScheme || strings.Contains(scheme, "/") {
		rest = value
	}
	// The path and the query can have escapes that url.Parse rejects.
	if end := strings.IndexAny(rest, "/?#"); end >= 0 {
		rest = rest[:end]
	}
	parsed, err := url.Parse("//" + rest)
	if err != nil || isLoopback([]byte(parsed.Hostname())) {
		return ""
	}
	return parsed.Hostname()
}
