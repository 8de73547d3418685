package part

import (
	"cmp"
	"slices"
)

// HasService reports whether the part has a row of tenant and service. It reads nothing.
func (r *Reader) HasService(tenant, service string) bool {
	_, found := slices.BinarySearchFunc(r.summaries, service, func(info summaryInfo, service string) int {
		return cmp.Or(cmp.Compare(info.tenant, tenant), cmp.Compare(info.service, service))
	})
	return found
}
