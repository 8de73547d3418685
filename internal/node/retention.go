package node

import (
	"slices"

	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/config"
)

func buildRetentionPolicy(configuration *config.Config) catalog.RetentionPolicy {
	periodsByTenant := map[string]catalog.SignalPeriods{"": configuration.GetTenant(auth.DefaultTenant).SignalRetention.ListPeriods()}
	for name := range configuration.Tenants {
		periodsByTenant[name] = configuration.GetTenant(name).SignalRetention.ListPeriods()
	}
	if period := configuration.Security.Audit.Retention; period != 0 {
		periodsByTenant[audit.Tenant] = catalog.SignalPeriods{period, period, period}
	}
	return catalog.NewRetentionPolicy(periodsByTenant, configuration.Tiers.RetentionGrace)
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
		tenant.Retention, tenant.SignalRetention = retention.GetPeriod(name), config.NewSignalRetention(retention.GetPeriods(name))
	} else { // Until the node has the catalog, the cluster can be of a version that retains all signals equally.
		tenant.SignalRetention = config.SignalRetention{Metrics: tenant.Retention, Traces: tenant.Retention, Logs: tenant.Retention}
	}
	return tenant
}
