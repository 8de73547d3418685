package erasure

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/wire"
)

// reportRuleFiles records a match in the tenant's rule files. They are not masked, because that would change what alerts.
func (s *step) reportRuleFiles(ctx context.Context) error {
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
