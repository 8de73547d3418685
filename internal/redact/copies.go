package redact

import (
	"bytes"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// withCopiedKeys returns the Masker of an encoded resource. If the store has copied the label of a Loki stream to one
// of its attributes, a rule that selects either of the two selects both.
func (m *Masker) withCopiedKeys(resource []byte) *Masker {
	if !m.HasAttributeRule() || !bytes.Contains(resource, []byte(semconv.DerivedKeysKey)) {
		return m
	}
	values := map[string]string{}
	for _, attribute := range block.ParseAttributes(resource, resourceNumber) {
		values[attribute.Key] = string(attribute.Value.Bytes)
	}
	result := *m
	result.attributeKeys, result.tenantRules = slices.Clone(m.attributeKeys), m.tenantRules.withCopiedKeys(resource)
	for key := range strings.SplitSeq(values[semconv.DerivedKeysKey], ",") {
		// If no label has the value, it is from the structured metadata.
		labels := semconv.ListStreamLabels(key)
		if index := slices.IndexFunc(labels, func(label string) bool { return values[label] != "" }); index >= 0 {
			labels = labels[index : index+1]
		}
		if keys := append([]string{key}, labels...); len(labels) > 0 && slices.ContainsFunc(keys, m.MatchesKey) {
			result.attributeKeys = append(result.attributeKeys, slices.DeleteFunc(keys, result.MatchesKey)...)
		}
	}
	return &result
}

// WithTenantRules returns a Masker that gives a label the mask of tenantRules if they select it too, as the ingest of a
// batch does. A series that was stored before those rules then equals the one that is stored under them.
func (m *Masker) WithTenantRules(tenantRules *Masker) *Masker {
	result := *m
	result.tenantRules = tenantRules
	return &result
}

// maskLikeTenantRules calls mask with m. If that changes data, it masks data with the tenant's rules first.
func (m *Masker) maskLikeTenantRules(data []byte, mask func(*Masker, []byte) ([]byte, bool)) ([]byte, bool) {
	if m.tenantRules == nil {
		return mask(m, data)
	}
	erasureRules := m.WithTenantRules(nil)
	if _, isChanged := mask(erasureRules, data); !isChanged {
		return data, false
	}
	data, _ = mask(m.tenantRules, data)
	data, _ = mask(erasureRules, data)
	return data, true
}
