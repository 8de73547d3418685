package node

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/config"
)

func buildRetentionPolicy(configuration *config.Config) catalog.RetentionPolicy {
	policy := catalog.RetentionPolicy{
		Default: configuration.GetTenant(auth.DefaultTenant).Retention, Tenants: map[string]time.Duration{},
		Grace: configuration.Tiers.RetentionGrace,
	}
	for name := range configuration.Tenants {
		if period := configuration.GetTenant(name).Retention; period != policy.Default {
			policy.Tenants[name] = period
		}
	}
	return policy
}

// getTenant returns the limits of a tenant. Its retention is the catalog's, by which records are deleted, so that no
// node accepts a record that is already due for deletion.
func (n *node) getTenant(name string) config.Tenant {
	tenant := n.options.Config.GetTenant(name)
	if retention := n.control.State().GetRetention(); retention.Current.Default != 0 {
		// After a restore, the unknown policy of the backup only suspends deletion.
		retention.Replaced = slices.Clone(retention.Replaced)
		for index := range retention.Replaced {
			if oldPolicy := &retention.Replaced[index].Policy; oldPolicy.Default == 0 {
				*oldPolicy = retention.Current
			}
		}
		tenant.Retention = retention.GetPeriod(name)
	}
	return tenant
}
