package fileutil

import (
	"net"
	"net/netip"
	"strings"
)

// IsLoopback reports whether address, with or without a port, names the loopback interface.
func IsLoopback(address string) bool {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	ip, err := netip.ParseAddr(strings.Trim(address, "[]"))
	return strings.EqualFold(address, "localhost") || (err == nil && ip.IsLoopback())
}
