package tier

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/wire"
)

// The source of a batch without a source ID is its host, or a shared one while a redaction rule masks that. It can thus
// differ between two attempts. The rows of a returned part are compared with their masked host in place of such a source.

// sourceAliases replaces the sources of searched and stored rows by the names under which they are compared.
type sourceAliases struct {
	maskers catalog.Maskers
	// searchedAliases has each unshared source of the searched rows. A source ID can equal a host, and no rule changes it.
	searchedAliases map[string]string
	// isSearchedHost has the masked hosts that replace a source of the searched rows.
	isSearchedHost map[string]bool
}

// originSource describes one origin of a block.
type originSource struct {
	source     string // Empty if it is shared.
	maskedHost string // Empty unless the source is shared or the host, and the current or former rules mask that host.
}

// newSourceAliases returns nil for a tenant that has had no rules.
func newSourceAliases(state *catalog.State, searchedRows *block.Block) (*sourceAliases, error) {
	maskers, err := state.GetMaskers(searchedRows.Tenant)
	if err != nil || maskers.Current == nil && maskers.Former == nil {
		return nil, err
	}
	a := &sourceAliases{maskers: maskers, searchedAliases: map[string]string{}, isSearchedHost: map[string]bool{}}
	for _, origin := range a.describeOrigins(searchedRows) {
		a.isSearchedHost[origin.maskedHost] = origin.maskedHost != ""
		if origin.source != "" {
			a.searchedAliases[origin.source] = cmp.Or(origin.maskedHost, a.searchedAliases[origin.source], origin.source)
		}
	}
	return a, nil
}

// describeOrigins returns an entry for each origin code of rows.
func (a *sourceAliases) describeOrigins(rows *block.Block) map[uint32]originSource {
	rows = rows.Project(func(name string) bool { return name == block.ColumnOrigin || name == block.ColumnTime })
	maskedRows, _ := a.maskers.Current.MaskBlock(rows)
	maskedRows, _ = a.maskers.Former.MaskBlock(maskedRows)
	origins, descriptions := rows.FindColumn(block.ColumnOrigin, block.Bytes), map[uint32]originSource{}
	for row, code := range origins.Codes {
		if _, exists := descriptions[code]; exists {
			continue
		}
		_, source, _ := splitOrigin(origins.Dictionary.Get(code))
		description, origin := originSource{source: string(source)}, rows.GetOrigin(row)
		host, maskedHost := block.ParseIdentity(origin.Resource).Host, block.ParseIdentity(maskedRows.GetOrigin(row).Resource).Host
		// The rewrite of an erasure masks the resource, but not Origin.Host.
		isMasked := !bytes.Equal(host, maskedHost) || hasMask([]byte(origin.Host))
		if isMasked && (len(source) == 0 || bytes.Equal(source, host)) {
			description.maskedHost = string(maskedHost)
		}
		descriptions[code] = description
	}
	return descriptions
}

// replaceSources returns rows with the alias of each source. a can be nil.
func (a *sourceAliases) replaceSources(rows *block.Block) *block.Block {
	if a == nil {
		return rows
	}
	result := *rows
	result.Columns = slices.Clone(rows.Columns)
	origins := result.FindColumn(block.ColumnOrigin, block.Bytes)
	var dictionary block.Dictionary
	newCodes := make([]uint32, origins.Dictionary.Len())
	for code, origin := range a.describeOrigins(rows) {
		alias, exists := a.searchedAliases[origin.source]
		if !exists && a.isSearchedHost[origin.maskedHost] {
			alias = origin.maskedHost
		} else if !exists {
			alias = origin.source
		}
		identity, _, rest := block.SplitOriginAtSource(origins.Dictionary.Get(code))
		newCodes[code] = dictionary.Append(slices.Concat(identity, wire.AppendBytes(nil, []byte(alias)), rest))
	}
	origins.Codes, origins.Dictionary = slices.Clone(origins.Codes), dictionary
	for row, code := range origins.Codes {
		origins.Codes[row] = newCodes[code]
	}
	return &result
}
