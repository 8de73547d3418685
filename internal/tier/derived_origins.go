package tier

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// The store derives two parts of an origin, which can therefore differ between two attempts of a batch:
//   - The identity depends on the decoder version.
//   - Without X-Source-Id, the source is the host, or a shared one while a rule masks that.
//
// A resend has its payload, and searches under each derivation. The return of a part has only rows, so it compares what
// the sender has sent.

// hashSentOrigin is hashOrigin without the identity, which the rest of a row determines.
func hashSentOrigin(origin []byte) xxh3.Uint128 {
	_, source, rest := splitOrigin(origin)
	return xxh3.Hash128(append(wire.AppendBytes(nil, source), rest...))
}

// isUnknownService reports whether a later decoder version can derive another service from the same record.
func isUnknownService(service string) bool { return strings.HasPrefix(service, semconv.UnknownService) }

// hostAlias relates a stored origin to the searched rows that the same host has sent under the other derived source.
type hostAlias struct {
	sender xxh3.Uint128 // The hashSender of those rows.
	// host and maskedHost are set if the stored origin has the host without a mask.
	host, maskedHost string
}

// hostAliases finds the hostAlias of stored origins. A nil value finds none.
type hostAliases struct {
	key []byte // Of the tenant's masks.
	// sources are the named ones of the searched rows, and maskedHosts the hosts of those with a shared source.
	sources, maskedHosts []string
	byName               map[hostName]*hostAlias
}

// hostName is a named source, or the masked host of an origin with a shared one.
type hostName struct {
	text     string
	isMasked bool
}

// parseHostName returns the zero value for an origin with a shared source and a host without a mask.
func parseHostName(origin []byte) hostName {
	if source := block.ParseOrigin(origin).Source; !strings.HasPrefix(source, model.SharedSourcePrefix) {
		return hostName{text: source}
	}
	if host := block.ParseIdentity(block.GetOriginResource(origin)).Host; hasMask(host) {
		return hostName{text: string(host), isMasked: true}
	}
	return hostName{}
}

func newHostAliases(rows *block.Block, key []byte) *hostAliases {
	aliases := &hostAliases{key: key, byName: map[hostName]*hostAlias{{}: nil}}
	origins := &rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	for code := range uint32(origins.Len()) {
		if name := parseHostName(origins.Get(code)); name.isMasked {
			aliases.maskedHosts = append(aliases.maskedHosts, name.text)
		} else {
			aliases.sources = append(aliases.sources, name.text)
		}
	}
	for _, names := range []*[]string{&aliases.sources, &aliases.maskedHosts} {
		*names = slices.Compact(slices.Sorted(slices.Values(*names)))
	}
	return aliases
}

// findAlias returns nil unless the hash of a mask proves that the host of stored is one of the searched rows.
func (a *hostAliases) findAlias(stored []byte) *hostAlias {
	if a == nil {
		return nil
	}
	name := parseHostName(stored)
	alias, isKnown := a.byName[name]
	switch {
	case isKnown:
	case name.isMasked:
		isHost := func(source string) bool { return redact.IsMaskedIdentifier(a.key, name.text, source) }
		if index := slices.IndexFunc(a.sources, isHost); index >= 0 {
			alias = &hostAlias{sender: xxh3.HashString128(a.sources[index])}
		}
	default:
		isHost := func(maskedHost string) bool { return redact.IsMaskedIdentifier(a.key, maskedHost, name.text) }
		if index := slices.IndexFunc(a.maskedHosts, isHost); index >= 0 {
			alias = &hostAlias{sender: xxh3.Hash128(nil), host: name.text, maskedHost: a.maskedHosts[index]}
		}
	}
	a.byName[name] = alias
	return alias
}

// maskHost keeps the texts of a stored row from matching the mask of another host. a can be nil.
func (a *hostAlias) maskHost(texts maskableTexts, origin *block.Origin) {
	if a == nil || a.host == "" {
		return
	}
	for _, attribute := range origin.Attributes {
		if string(attribute.Value.Bytes) == a.host {
			texts["resource."+attribute.Key] = a.maskedHost
		}
	}
}

// hashCandidates is hashUnmaskableValues for stored rows. Of the two senders of a row with an alias, it prefers the named
// one, because a shared one has the rows of other hosts too. The second result has the aliases that it has used.
func (r *rowSearch) hashCandidates(rows *block.Block) ([]xxh3.Uint128, []*hostAlias) {
	hashes, aliases := hashUnmaskableValues(rows), mapOrigins(rows, r.hostAliases.findAlias)
	if !slices.ContainsFunc(aliases, func(alias *hostAlias) bool { return alias != nil }) {
		return hashes, aliases
	}
	aliasHashes := make([]xxh3.Uint128, rows.RowCount)
	for row, alias := range aliases {
		if alias != nil {
			aliasHashes[row] = alias.sender
		}
	}
	isNamedCandidate := mapOrigins(rows, func(stored []byte) bool {
		if alias := r.hostAliases.findAlias(stored); alias != nil && alias.host == "" {
			return r.canHaveOrigin(stored, alias.sender)
		}
		return r.isOwnCandidate(stored)
	})
	for row, aliasHash := range addUnmaskableHashes(aliasHashes, rows) {
		if aliases[row] == nil {
			continue
		}
		namedHash, sharedHash := aliasHash, hashes[row]
		if aliases[row].host != "" {
			namedHash, sharedHash = sharedHash, namedHash
		}
		hashes[row] = sharedHash
		if _, isSearched := r.unequalRows[namedHash]; isSearched && isNamedCandidate[row] {
			hashes[row] = namedHash
		}
		if hashes[row] != aliasHash {
			aliases[row] = nil
		}
	}
	return hashes, aliases
}
