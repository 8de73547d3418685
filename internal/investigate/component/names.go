// Package component joins a database, a machine or a service without traces with its own logs and metrics, and selects
// those that changed with a fault. It does no I/O.
//
// Invariant: names and the published conventions join records, and statistics select them. Words only break ties.
package component

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Component is a dependency as its callers' spans name it, or a machine.
type Component struct {
	Name string
	Kind semconv.PeerKind
	// System is the product of a database or broker, if known.
	System string
	// IsGroup means that Name is a zone or a label of many machines.
	IsMachine, IsGroup bool
	// Workload is the service whose metrics are the symptoms, and so no signs.
	Workload string
}

// CanCall is false for a machine and for a datastore.
func (c Component) CanCall() bool {
	return !c.IsMachine && c.Kind != semconv.PeerDatabase && c.Kind != semconv.PeerMessaging
}

// IsInClusterOf reports whether c is a datastore whose DNS name differs from address only in its numbers.
func (c Component) IsInClusterOf(address string) bool {
	pattern := numberPattern.ReplaceAllString(c.Name, "")
	return !c.CanCall() && address != c.Name && strings.ContainsFunc(pattern, unicode.IsLetter) &&
		pattern == numberPattern.ReplaceAllString(address, "")
}

// parseHost returns the lowercase host of a URL or of an address with or without a port.
func parseHost(address string) string {
	if _, rest, hasScheme := strings.Cut(address, "://"); hasScheme {
		address = rest
	}
	address, _, _ = strings.Cut(address, "/")
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.ToLower(strings.TrimSuffix(address, "."))
}

// isNamedBy reports whether value, which is that of the attribute key, is a name of c or of one of its processes.
func (c Component) isNamedBy(key, value string) bool {
	own, other := parseHost(c.Name), parseHost(value)
	if own == "" || other == "" || own == other {
		return own != "" && own == other
	}
	if _, err := netip.ParseAddr(own); err == nil { // EC2 and Kubernetes derive DNS names from IP addresses.
		label, _, _ := strings.Cut(other, ".")
		return strings.TrimPrefix(label, "ip-") == strings.ReplaceAll(own, ".", "-")
	}
	isThirdParty := c.Kind == semconv.PeerAddress && semconv.IsPublicAddress(own)
	if key != semconv.ServiceName && !isThirdParty && (strings.HasPrefix(own, other+".") || strings.HasPrefix(other, own+".")) {
		return true
	}
	label, _, _ := strings.Cut(other, ".")
	workloads := []string{semconv.TrimRole(label), semconv.TrimRole(string(semconv.GetPodWorkload([]byte(label))))}
	return !c.IsMachine && (label == other || strings.Contains(other, ".svc")) &&
		semconv.MatchService(own, c.Kind, func(name string) bool { return slices.Contains(workloads, semconv.TrimRole(name)) }) != ""
}

// ListFilters returns a few filters, each of which selects records of c. rows count the records of one signal by each
// value of each attribute. The product selects records only if no name does.
func (c Component) ListFilters(rows []query.Row) (filters []query.Filter) {
	const maxFilterCount, maxValueCount = 4, 16
	valuesByField, counts := map[string][]string{}, map[string]float64{}
	for _, row := range rows {
		field, _ := row.Group[0].(string)
		value, _ := row.Group[1].(string)
		source, key, _ := strings.Cut(field, ".")
		if len(valuesByField[field]) < maxValueCount && c.isNamedBy(key, value) &&
			semconv.CanNameSubject(key, source == "resource") {
			if valuesByField[field] == nil {
				filters = append(filters, query.Filter{Field: field, Op: query.OpIn})
			}
			valuesByField[field], counts[field] = append(valuesByField[field], value), counts[field]+row.Values[0]
		}
	}
	if len(filters) == 0 && c.System != "" {
		return Component{Name: c.System}.ListFilters(rows)
	}
	for index := range filters {
		filters[index].Value = valuesByField[filters[index].Field]
	}
	slices.SortStableFunc(filters, func(left, right query.Filter) int { return cmp.Compare(counts[right.Field], counts[left.Field]) })
	return filters[:min(len(filters), maxFilterCount)]
}
