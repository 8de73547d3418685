package tier

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/catalog"
)

// TrackRewrite records that this node can write the rows of inputs to new copies, until the call of end.
func (s *Store) TrackRewrite(inputs ...*catalog.Part) (end func()) {
	s.rewrites.Store(&inputs, nil)
	return func() { s.rewrites.Delete(&inputs) }
}

// CheckStaleRewrites fails while this node can still write rows of a part that has left the catalog. Their commit will
// fail, but a copy exists until then.
func (s *Store) CheckStaleRewrites() error {
	for inputs := range s.rewrites.Range {
		for _, input := range *inputs.(*[]*catalog.Part) {
			if s.Catalog.State().GetPart(input.ID) == nil {
				return fmt.Errorf("it is still merging or copying the deleted part=%d", input.ID)
			}
		}
	}
	return nil
}
