package catalog

import (
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxClusterRedactionBytes bounds the redaction rules of all tenants in a checkpoint.
const maxClusterRedactionBytes = 4 << 20

// SetRedactionCommand replaces the redaction rules of a tenant.
type SetRedactionCommand struct {
	Tenant string
	Rules  []redact.Rule `cbor:",omitempty"`
	Key    []byte        // It becomes Redaction.Key if the tenant has none.
	// ExpectedRevision, if set, is the Redaction.Revision from which Rules were derived. It needs model.Version060.
	ExpectedRevision *uint64 `cbor:",omitempty"`
}

// CheckRevision returns CodeConflict if c would overwrite a change that its sender has not seen. current can be nil.
// Equal rules pass, so that a request can be repeated.
func (c *SetRedactionCommand) CheckRevision(current *Redaction) error {
	if current == nil {
		current = &Redaction{}
	}
	if c.ExpectedRevision == nil || *c.ExpectedRevision == current.Revision || slices.Equal(c.Rules, current.Rules) {
		return nil
	}
	return model.Errorf(model.CodeConflict, "the redaction rules of tenant=%q have revision=%d, not expected_revision=%d",
		c.Tenant, current.Revision, *c.ExpectedRevision)
}

// Redaction is the rules that apply to a tenant's batches. It outlives its last rule. It is immutable.
type Redaction struct {
	Rules []redact.Rule `cbor:",omitempty"`
	// FormerRules are the most recently removed ones, which can have decided the route of a batch's first attempt.
	FormerRules []redact.Rule `cbor:",omitempty"`
	Key         []byte        // It never changes, so a masked series keeps its name.
	Revision    uint64        // The catalog index of the last change.
}

// Maskers is a compiled Redaction. The zero value is that of a tenant that has never had rules.
type Maskers struct {
	Current, Former *redact.Masker
	Revision        uint64
}

// maskerCache has the newest compiled Redaction of each tenant that has one.
type maskerCache struct {
	byTenant sync.Map // Of *compiledRedaction.
}

type compiledRedaction struct {
	redaction  *Redaction
	getMaskers func() (Maskers, error)
}

func (c *contents) setRedaction(command *SetRedactionCommand) error {
	if err := command.CheckRevision(c.Redactions[command.Tenant]); err != nil {
		return err
	}
	next := &Redaction{Rules: command.Rules, Key: command.Key, Revision: c.Index}
	if previous := c.Redactions[command.Tenant]; previous != nil {
		next.Key = previous.Key
		formerRules := slices.DeleteFunc(slices.Concat(previous.Rules, previous.FormerRules),
			func(rule redact.Rule) bool { return slices.Contains(next.Rules, rule) })
		next.FormerRules = append(next.FormerRules, formerRules[:min(len(formerRules), redact.MaxRuleCount)]...)
	} else if len(command.Rules) == 0 {
		return nil
	}
	redactions := map[string]*Redaction{}
	maps.Copy(redactions, c.Redactions)
	redactions[command.Tenant] = next
	if len(command.Rules) > 0 && len(wire.Marshal(redactions)) > maxClusterRedactionBytes {
		return model.Errorf(model.CodeTooLarge,
			"the redaction rules of all tenants would exceed limit_bytes=%d", maxClusterRedactionBytes)
	}
	c.Redactions = redactions
	return nil
}

// importRedactions keeps the rules that this cluster already has for a tenant, because those are newer than the backup.
func (c *contents) importRedactions(imported map[string]*Redaction) {
	if len(imported) == 0 {
		return
	}
	redactions := map[string]*Redaction{}
	for tenant, redaction := range imported {
		renumbered := *redaction
		renumbered.Revision, redactions[tenant] = c.Index, &renumbered
	}
	maps.Copy(redactions, c.Redactions)
	c.Redactions = redactions
}

// GetRedaction returns nil if tenant has never had a rule.
func (s *State) GetRedaction(tenant string) *Redaction {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Redactions[tenant]
}

// ListRedactionRevisions returns a new map with the Redaction.Revision of each tenant that has one.
func (s *State) ListRedactionRevisions() map[string]uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	revisions := make(map[string]uint64, len(s.Redactions))
	for tenant, redaction := range s.Redactions {
		revisions[tenant] = redaction.Revision
	}
	return revisions
}

// GetMaskers returns the compiled rules of tenant. It fails only for rules that another release has accepted.
func (s *State) GetMaskers(tenant string) (Maskers, error) {
	redaction := s.GetRedaction(tenant)
	if redaction == nil {
		return Maskers{}, nil
	}
	if cached, exists := s.maskers.byTenant.Load(tenant); exists && cached.(*compiledRedaction).redaction == redaction {
		return cached.(*compiledRedaction).getMaskers()
	}
	compiled := &compiledRedaction{redaction, sync.OnceValues(redaction.compile)}
	s.maskers.byTenant.Store(tenant, compiled)
	return compiled.getMaskers()
}

// GetMasker is GetMaskers for a caller that masks its own text, and can do without. The result can be nil.
func (s *State) GetMasker(tenant string) *redact.Masker {
	maskers, _ := s.GetMaskers(tenant) // Ingest reports the error.
	return maskers.Current
}

func (r *Redaction) compile() (maskers Maskers, err error) {
	maskers.Revision = r.Revision
	if maskers.Current, err = redact.Compile(r.Rules, r.Key); err == nil {
		maskers.Former, err = redact.Compile(r.FormerRules, r.Key)
	}
	if err != nil {
		return Maskers{}, model.Errorf(model.CodeUnavailable, "compile the tenant's redaction rules: %v", err)
	}
	return maskers, nil
}
