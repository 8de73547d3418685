package erasure

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

// reportRuleFiles records a match in the tenant's rule files. They are not masked, because that would change what alerts.
func (s *step) reportRuleFiles(ctx context.Context) error {
	if err := s.reportCopyingRules(ctx); err != nil {
		return err
	}
	for _, file := range s.state.ListRuleFiles() {
		if s.erasure.HasRuleFileMatches || file.Tenant != s.erasure.Selector.Tenant {
			continue
		}
		masker, err := s.getMasker(ctx, &s.erasure)
		if err != nil {
			return err
		}
		content, err := wire.Decompress(file.Content)
		if err != nil {
			return fmt.Errorf("the replacement of rule file name=%q: %w", file.Name, err)
		}
		if text := file.Name + "\n" + string(content); masker.MaskNote(text) != text {
			return s.commit(ctx, catalog.ErasureCommand{Progress: &catalog.ErasureProgress{HasRuleFileMatches: true}})
		}
	}
	return nil
}

// findCopyingRules returns the result of Options.ListCopyingRules, whose names masker has masked.
func (s *Service) findCopyingRules(selector *catalog.Selector, masker *redact.Masker) redact.LabelMatches {
	names := s.options.ListCopyingRules(selector)
	if len(names) > 0 && s.state.GetClusterVersion() < model.Version070 { // Release 0.6.0 would ignore Rules.
		return redact.LabelMatches{Derived: []string{"(any that a rule derives)"}}
	}
	for index, name := range names {
		names[index] = masker.MaskNote(name)
	}
	return redact.LabelMatches{}.Union(redact.LabelMatches{Rules: names})
}

// reportCopyingRules records the copying rules that were added since the start of the erasure.
func (s *step) reportCopyingRules(ctx context.Context) error {
	if len(s.options.ListCopyingRules(&s.erasure.Selector)) == 0 {
		return nil
	}
	masker, err := s.getMasker(ctx, &s.erasure)
	if err != nil {
		return err
	}
	known, found := s.erasure.LabelMatches, s.findCopyingRules(&s.erasure.Selector, masker)
	if all := known.Union(found); slices.Equal(all.Rules, known.Rules) && slices.Equal(all.Derived, known.Derived) {
		return nil
	}
	return s.commit(ctx, catalog.ErasureCommand{Progress: &catalog.ErasureProgress{LabelMatches: found}})
}
