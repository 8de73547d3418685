package catalog

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// LookupRoot names the object that describes the lookup index of a tenant. A backup omits it.
type LookupRoot struct {
	Tenant    string
	Name      string // Empty if the tenant has no index.
	SizeBytes int64
}

// LookupRootCommand replaces or removes the root of a tenant, if that is still PreviousName.
type LookupRootCommand struct {
	Root         LookupRoot
	PreviousName string
}

func (s *scalars) findLookupRoot(tenant string) (index int, current LookupRoot) {
	index, exists := slices.BinarySearchFunc(s.LookupRoots, tenant, func(root LookupRoot, tenant string) int {
		return strings.Compare(root.Tenant, tenant)
	})
	if exists {
		current = s.LookupRoots[index]
	}
	return index, current
}

func (c *contents) setLookupRoot(command *LookupRootCommand) error {
	index, current := c.findLookupRoot(command.Root.Tenant)
	if current.Name != command.PreviousName {
		return model.Errorf(model.CodeConflict, "the lookup index of tenant=%q has root=%q, expected %q",
			command.Root.Tenant, current.Name, command.PreviousName)
	}
	c.LookupRoots = slices.Clone(c.LookupRoots)
	if current.Name != "" {
		c.LookupRoots = slices.Delete(c.LookupRoots, index, index+1)
	}
	if command.Root.Name != "" {
		c.LookupRoots = slices.Insert(c.LookupRoots, index, command.Root)
	}
	return nil
}

// GetLookupRoot returns the zero value if tenant has no index.
func (s *State) GetLookupRoot(tenant string) LookupRoot {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, current := s.findLookupRoot(tenant)
	return current
}

// ListLookupRoots returns the roots of all tenants. The result is immutable.
func (s *State) ListLookupRoots() []LookupRoot { return s.getScalars().LookupRoots }
