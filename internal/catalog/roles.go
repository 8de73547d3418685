package catalog

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// Roles is a set of node roles.
type Roles uint8

// The roles.
const (
	RoleCatalog Roles = 1 << iota
	RoleHot
	RoleWarm
)

var roleNames = []string{"catalog", "hot", "warm"}

// ParseRoles returns the set of the named roles. No names select all roles.
func ParseRoles(names []string) (Roles, error) {
	if len(names) == 0 {
		return RoleCatalog | RoleHot | RoleWarm, nil
	}
	var roles Roles
	for _, name := range names {
		bit := slices.Index(roleNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, model.Errorf(model.CodeInvalidArgument, "role=%q is not one of %s",
				name, strings.Join(roleNames, ", "))
		}
		roles |= 1 << bit
	}
	return roles, nil
}

// ListNames returns the names of the roles in the set.
func (r Roles) ListNames() []string {
	var names []string
	for bit, name := range roleNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}
