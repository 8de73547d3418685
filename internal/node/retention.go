package node

import (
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

// getTenant returns the limits of a tenant. During the grace period of a shortened retention, the longer one applies.
func (n *node) getTenant(name string) config.Tenant {
	tenant := n.options.Config.GetTenant(name)
	tenant.Retention = max(tenant.Retention, n.control.State().GetRetention().GetPeriod(name))
	return tenant
}
