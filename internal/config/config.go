// Package config parses and validates the YAML configuration file.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
)

// Config is the configuration file. docs/configuration.md describes each key.
type Config struct {
	Tiers          Tiers             `yaml:"tiers"`
	Snapshots      Snapshots         `yaml:"snapshots"`
	Tenants        map[string]Tenant `yaml:"tenants"`
	Rules          Rules             `yaml:"rules"`
	Node           Node              `yaml:"node"`
	Cluster        Cluster           `yaml:"cluster"`
	Security       Security          `yaml:"security"`
	ObjectStore    objstore.Options  `yaml:"object_store"`
	ObjectStoreSim objsim.Faults     `yaml:"object_store_sim"`
}

// Tiers holds the event-time ages at which data leaves each tier.
type Tiers struct {
	Hot       time.Duration `yaml:"hot"`
	Warm      time.Duration `yaml:"warm"`
	Retention time.Duration `yaml:"retention"`
	// SignalRetention overrides Retention.
	SignalRetention SignalRetention `yaml:"signal_retention"`
	// RetentionGrace is the time after a retention is shortened during which the longer one still applies.
	RetentionGrace time.Duration `yaml:"retention_grace"`
	// A zero in the remaining fields selects the mover's default.
	MergeDelay                time.Duration `yaml:"merge_delay"`
	ScrubInterval             time.Duration `yaml:"scrub_interval"`
	ObjectScrubInterval       time.Duration `yaml:"object_scrub_interval"`
	ObjectScrubBytesPerSecond ByteCount     `yaml:"object_scrub_bytes_per_second"`
	RefillDelay               time.Duration `yaml:"refill_delay"`
	RebalanceBytesPerSecond   ByteCount     `yaml:"rebalance_bytes_per_second"`
}

// SignalRetention has the retention periods that are set for single signals.
type SignalRetention struct {
	Metrics time.Duration `yaml:"metrics"`
	Traces  time.Duration `yaml:"traces"`
	Logs    time.Duration `yaml:"logs"`
}

// NewSignalRetention is the inverse of SignalRetention.ListPeriods.
func NewSignalRetention(periods [model.SignalCount]time.Duration) SignalRetention {
	return SignalRetention{periods[model.Metrics], periods[model.Traces], periods[model.Logs]}
}

// ListPeriods returns the periods by signal.
func (r SignalRetention) ListPeriods() [model.SignalCount]time.Duration {
	return [...]time.Duration{model.Metrics: r.Metrics, model.Traces: r.Traces, model.Logs: r.Logs}
}

// Snapshots configures pins.
type Snapshots struct {
	Lease time.Duration `yaml:"lease"`
}

// Tenant holds the limits of one tenant. A zero selects the built-in default.
type Tenant struct {
	IngestBytesPerSecond ByteCount       `yaml:"ingest_bytes_per_second"`
	Retention            time.Duration   `yaml:"retention"`
	SignalRetention      SignalRetention `yaml:"signal_retention"`
	MaxSnapshots         int             `yaml:"max_snapshots"`
	MaxHeldSnapshots     int             `yaml:"max_held_snapshots"`
	MaxSeries            int             `yaml:"max_series"`
	MaxAttributes        int             `yaml:"max_attributes"`
	MaxNestingDepth      int             `yaml:"max_nesting_depth"`
	// ReplicaLabel is otlp.Options.ReplicaLabel.
	ReplicaLabel string `yaml:"replica_label"`
}

// Node holds the resource budgets of each node. A zero is derived from the machine.
type Node struct {
	MemoryBytes       ByteCount `yaml:"memory_bytes"`
	DiskCapacityBytes ByteCount `yaml:"disk_capacity_bytes"`
}

// Cluster configures replication, flushes and repairs.
type Cluster struct {
	FlushInterval    time.Duration `yaml:"flush_interval"`
	ReplacementDelay time.Duration `yaml:"replacement_delay"`
	// ShardVoters is 5 or 3. Three need less CPU and network, but two lost machines can then lose acknowledged batches.
	// See journal/five-voters.md.
	ShardVoters int `yaml:"shard_voters"`
}

// Security configures API keys, sign-in and TLS.
type Security struct {
	KeysFile             string           `yaml:"keys_file"`
	OIDC                 auth.OIDCOptions `yaml:"oidc"`
	Audit                Audit            `yaml:"audit"`
	AllowUnauthenticated bool             `yaml:"allow_unauthenticated"`
	TLS                  KeyPair          `yaml:"tls"`
	NodeTLS              MutualTLS        `yaml:"node_tls"`
}

// HasAuthentication reports whether requests need an API key or a token.
func (s *Security) HasAuthentication() bool { return s.KeysFile != "" || s.OIDC.Issuer != "" }

// Audit configures the records of who has read or changed what.
type Audit struct {
	Enabled   *bool         `yaml:"enabled"` // Default: HasAuthentication, since other requests have no principal.
	Retention time.Duration `yaml:"retention"`
}

// HasAudit reports whether requests are recorded.
func (s *Security) HasAudit() bool { return *cmp.Or(s.Audit.Enabled, new(s.HasAuthentication())) }

// KeyPair names a PEM certificate and its private key.
type KeyPair struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
}

// MutualTLS names a node's key pair and the authority that signs the certificates of all nodes.
type MutualTLS struct {
	KeyPair `yaml:",inline"`
	CAFile  string `yaml:"ca_file"`
}

const defaultMaxSnapshots, defaultMaxHeldSnapshots = 1_000_000, 20

// Default returns the configuration of an empty file.
func Default() Config {
	return Config{
		Tiers: Tiers{
			Hot: 6 * time.Hour, Warm: 14 * model.Day, Retention: 396 * model.Day, RetentionGrace: model.Week,
		},
		Snapshots:      Snapshots{Lease: 2 * time.Hour},
		Cluster:        Cluster{FlushInterval: 30 * time.Second, ReplacementDelay: 30 * time.Second, ShardVoters: 5},
		Rules:          defaultRules,
		ObjectStoreSim: objsim.DefaultFaults,
	}
}

// Load reads the file at path. An empty path yields Default.
func Load(path string) (Config, error) {
	if path == "" {
		return Default(), nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read config file: %w", err)
	}
	configuration, err := Parse(data)
	if err != nil {
		return Config{}, fmt.Errorf("config file %s: %w", path, err)
	}
	return configuration, nil
}

// Parse decodes and validates the content of a configuration file.
func Parse(data []byte) (Config, error) {
	configuration := Default()
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document yaml.Node
	if err := decoder.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return Config{}, fmt.Errorf("%w; look for tabs, non-breaking spaces and text that is not YAML", err)
	}
	for _, root := range document.Content {
		if err := normalizeNode(root, reflect.TypeFor[Config](), ""); err != nil {
			return Config{}, err
		}
		if err := root.Decode(&configuration); err != nil {
			return Config{}, err
		}
	}
	var secondDocument any
	if err := decoder.Decode(&secondDocument); !errors.Is(err, io.EOF) && (err != nil || secondDocument != nil) {
		return Config{}, errors.New(`the file has more than one YAML document; remove the "---" between them`)
	}
	return configuration, configuration.validate()
}

// GetTenant returns the limits of a tenant, with its snapshot quota and the retention of each signal resolved. Retention
// is the longest of those. The settings of a tenant precede all of Tiers.
func (c *Config) GetTenant(name string) Tenant {
	tenant, isFound := c.Tenants[name]
	if !isFound {
		tenant = c.Tenants[auth.DefaultTenant]
	}
	periods := tenant.SignalRetention.ListPeriods()
	for signal, period := range c.Tiers.SignalRetention.ListPeriods() {
		periods[signal] = cmp.Or(periods[signal], tenant.Retention, period, c.Tiers.Retention)
	}
	tenant.Retention, tenant.SignalRetention = slices.Max(periods[:]), NewSignalRetention(periods)
	tenant.MaxSnapshots = cmp.Or(tenant.MaxSnapshots, defaultMaxSnapshots)
	tenant.MaxHeldSnapshots = cmp.Or(tenant.MaxHeldSnapshots, defaultMaxHeldSnapshots)
	return tenant
}
