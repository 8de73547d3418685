package catalog

import (
	"maps"

	"github.com/epochstore/epochstore/internal/model"
)

// LaterRules is what commands that a recovery has lost have changed of the rules, according to a backup of the lost
// nodes.
type LaterRules struct {
	Redactions    map[string]*Redaction `cbor:",omitempty"` // Only those that have changed.
	HasRuleFiles  bool                  `cbor:",omitempty"`
	RuleFiles     []RuleFile            `cbor:",omitempty"` // With HasRuleFiles, all.
	RevokedTokens []RevokedToken        `cbor:",omitempty"`

	RuleRemovalTimes RuleRemovalTimes `cbor:",omitempty"`
}

// FindLaterRules returns what is later than s in the metadata of a backup of the same cluster. It returns nil before
// model.Version060.
func (s *State) FindLaterRules(metadata *BackupMetadata) *LaterRules {
	if s.GetClusterVersion() < model.Version060 {
		return nil
	}
	rules := &LaterRules{Redactions: maps.Clone(metadata.Redactions), RevokedTokens: metadata.RevokedTokens}
	if s.GetClusterVersion() >= model.Version070 {
		rules.RuleRemovalTimes = metadata.RuleRemovalTimes
	}
	maps.DeleteFunc(rules.Redactions, func(_ string, redaction *Redaction) bool {
		return redaction.Revision <= s.GetIndex()
	})
	if metadata.Sharding.EndTime > s.GetNewestEpoch().SealedAt {
		rules.HasRuleFiles, rules.RuleFiles = true, metadata.RuleFiles
	}
	return rules
}

// applyLaterRules accepts nil.
func (c *contents) applyLaterRules(rules *LaterRules) {
	if rules == nil {
		return
	}
	if c.importRevokedTokens(rules.RevokedTokens); rules.HasRuleFiles {
		c.RuleFiles = rules.RuleFiles
	}
	c.RuleRemovalTimes = c.RuleRemovalTimes.union(rules.RuleRemovalTimes)
	redactions := map[string]*Redaction{}
	maps.Copy(redactions, c.Redactions)
	for tenant, redaction := range rules.Redactions {
		renumbered := *redaction
		renumbered.Revision, redactions[tenant] = c.Index, &renumbered
	}
	c.Redactions = redactions
}
