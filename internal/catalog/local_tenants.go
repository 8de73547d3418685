package catalog

import (
	"maps"
	"slices"
	"strings"
)

// ListLocalTenants returns the sorted tenants of ListLocalParts that start with prefix, without it.
func (s *State) ListLocalTenants(prefix string) []string {
	isListed := map[string]bool{}
	for _, part := range s.ListLocalParts() {
		for _, segment := range part.Segments {
			if tenant, hasPrefix := strings.CutPrefix(segment.Tenant, prefix); hasPrefix {
				isListed[tenant] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}
