package otlp

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// DeriveSource returns the host or instance that all resources of payload share, or "" if they differ or have none.
// It does not read the records. A remote write sender relays many hosts, so it has no derived source.
func DeriveSource(format Format, payload []byte) string {
	var scanner SourceScanner
	if format != FormatOTLP || scanner.LacksSource(payload) {
		return ""
	}
	return scanner.source
}

// SourceScanner examines growing prefixes of one OTLP payload. The zero value is ready.
type SourceScanner struct {
	source       string
	scannedBytes int
}

// LacksSource reports whether the complete resource groups of prefix show that DeriveSource returns "".
func (s *SourceScanner) LacksSource(prefix []byte) bool {
	for request := wire.NewMessage(prefix[s.scannedBytes:]); request.Next(); s.scannedBytes += len(request.Raw()) {
		if request.Tag != tagGroup {
			continue
		}
		resource, _, _ := parseGroupHeader(request.Bytes())
		host := block.ParseIdentity(resource).Host
		if s.source == "" {
			s.source = string(host)
		}
		if len(host) == 0 || s.source != string(host) {
			return true
		}
	}
	return false
}
