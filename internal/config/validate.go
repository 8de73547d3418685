package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

// MinMemoryBytes is the smallest memory budget of a node.
const MinMemoryBytes = 64 << 20

func (c *Config) validate() error {
	problems := []error{c.Rules.validate(), c.Security.OIDC.Validate()}
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	// A smaller count was most likely meant in another unit.
	requireBytes := func(key string, count, minimum ByteCount) {
		require(count == 0 || count >= minimum, "%s=%d is below %d bytes; write a unit, as in 64GiB or 20MB",
			key, count, minimum)
	}
	requireBytes("node.memory_bytes", c.Node.MemoryBytes, MinMemoryBytes)
	requireBytes("node.disk_capacity_bytes", c.Node.DiskCapacityBytes, 64<<10)
	requireBytes("tiers.object_scrub_bytes_per_second", c.Tiers.ObjectScrubBytesPerSecond, 64<<10)
	requireBytes("tiers.rebalance_bytes_per_second", c.Tiers.RebalanceBytesPerSecond, 64<<10)
	require(c.Tiers.Warm >= c.Tiers.Hot, "tiers.warm=%s must be at least tiers.hot=%s", c.Tiers.Warm, c.Tiers.Hot)
	const retentionFormat = "%s.%s=%s must be at least tiers.hot=%s; m means minutes, and mo means months"
	requireSignalRetention := func(section string, retention SignalRetention) {
		for signal, period := range retention.ListPeriods() {
			require(period == 0 || period >= c.Tiers.Hot,
				retentionFormat, section, "signal_retention."+model.Signal(signal).String(), period, c.Tiers.Hot)
		}
	}
	require(c.Tiers.Retention >= c.Tiers.Hot, retentionFormat, "tiers", "retention", c.Tiers.Retention, c.Tiers.Hot)
	requireSignalRetention("tiers", c.Tiers.SignalRetention)
	require(c.Snapshots.Lease >= time.Second, "snapshots.lease=%s must be at least 1s", c.Snapshots.Lease)
	require(c.Cluster.FlushInterval > 0, "cluster.flush_interval=%s must be positive", c.Cluster.FlushInterval)
	require(c.Cluster.ReplacementDelay > 0, "cluster.replacement_delay=%s must be positive", c.Cluster.ReplacementDelay)
	require(c.Cluster.ShardVoters == 3 || c.Cluster.ShardVoters == 5, "cluster.shard_voters=%d must be 3 or 5",
		c.Cluster.ShardVoters)
	for _, name := range slices.Sorted(maps.Keys(c.Tenants)) {
		tenant := c.Tenants[name]
		problems = append(problems, auth.ValidateTenant(name))
		require(tenant.Retention == 0 || tenant.Retention >= c.Tiers.Hot,
			retentionFormat, "tenants."+name, "retention", tenant.Retention, c.Tiers.Hot)
		requireSignalRetention("tenants."+name, tenant.SignalRetention)
		requireBytes("tenants."+name+".ingest_bytes_per_second", tenant.IngestBytesPerSecond, 1000)
	}
	require(c.Security.Audit.Retention == 0 || c.Security.Audit.Retention >= c.Tiers.Hot,
		retentionFormat, "security.audit", "retention", c.Security.Audit.Retention, c.Tiers.Hot)
	simulator := c.ObjectStoreSim
	require(simulator.ErrorRate >= 0 && simulator.ErrorRate <= 1,
		"object_store_sim.error_rate=%g must be between 0 and 1", simulator.ErrorRate)
	clientTLS, nodeTLS := c.Security.TLS, c.Security.NodeTLS
	require((clientTLS.CertificateFile == "") == (clientTLS.KeyFile == ""),
		"security.tls needs both certificate_file and key_file")
	require(nodeTLS == MutualTLS{} || (nodeTLS.CertificateFile != "" && nodeTLS.KeyFile != "" && nodeTLS.CAFile != ""),
		"security.node_tls needs certificate_file, key_file and ca_file")
	return errors.Join(problems...)
}
