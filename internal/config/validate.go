package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/auth"
)

// ByteCount is a number of bytes, written as a number or with a unit such as 512MiB.
type ByteCount int64

// UnmarshalYAML implements yaml.Unmarshaler.
func (b *ByteCount) UnmarshalYAML(node *yaml.Node) error {
	var count float64
	if node.Decode(&count) != nil {
		// ParseBytes ignores commas, so it would read a decimal comma as a factor of ten.
		parsed, err := humanize.ParseBytes(node.Value)
		if count = float64(parsed); err != nil || strings.Contains(node.Value, ",") {
			count = math.NaN()
		}
	}
	if !(count >= 0 && count < math.MaxInt64) || count != math.Trunc(count) {
		return fmt.Errorf("line %d: %q is not a byte count such as 1000000 or 512MiB", node.Line, node.Value)
	}
	*b = ByteCount(count)
	return nil
}

var (
	unknownFieldPattern = regexp.MustCompile(`field (\S+) not found in type \S+`)
	sectionTypePattern  = regexp.MustCompile(`into (map\[string\])?(config|objsim|objstore)\.\w+`)
)

// explainDecodeError replaces the Go type names in the messages of the YAML decoder.
func explainDecodeError(err error) error {
	message := unknownFieldPattern.ReplaceAllString(err.Error(), `unknown key "$1"`)
	message = sectionTypePattern.ReplaceAllString(message, `into a section of "key: value" entries, with an ordinary space after each colon`)
	return errors.New(strings.ReplaceAll(message, "time.Duration", "a duration with a unit of ms, s, m or h, such as 336h"))
}

func (c *Config) validate() error {
	var problems []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(c.Tiers.Hot >= 0, "tiers.hot=%s must not be negative", c.Tiers.Hot)
	require(c.Tiers.Warm >= c.Tiers.Hot, "tiers.warm=%s must be at least tiers.hot=%s", c.Tiers.Warm, c.Tiers.Hot)
	require(c.Tiers.Retention > 0, "tiers.retention=%s must be positive", c.Tiers.Retention)
	require(min(c.Tiers.MergeDelay, c.Tiers.ScrubInterval, c.Tiers.ObjectScrubInterval) >= 0,
		"tiers.merge_delay=%s, tiers.scrub_interval=%s and tiers.object_scrub_interval=%s must not be negative",
		c.Tiers.MergeDelay, c.Tiers.ScrubInterval, c.Tiers.ObjectScrubInterval)
	require(c.Snapshots.Lease >= time.Second, "snapshots.lease=%s must be at least 1s", c.Snapshots.Lease)
	require(c.Cluster.FlushInterval > 0, "cluster.flush_interval=%s must be positive", c.Cluster.FlushInterval)
	require(c.Cluster.ReplacementDelay > 0, "cluster.replacement_delay=%s must be positive", c.Cluster.ReplacementDelay)
	for _, name := range slices.Sorted(maps.Keys(c.Tenants)) {
		tenant := c.Tenants[name]
		problems = append(problems, auth.ValidateTenant(name))
		require(tenant.Retention >= 0 && min(tenant.MaxSnapshots, tenant.MaxSeries, tenant.MaxAttributes, tenant.MaxNestingDepth) >= 0,
			"tenants.%s has a negative limit: %+v", name, tenant)
	}
	simulator := c.ObjectStoreSim
	require(min(simulator.Latency, simulator.TailLatency, simulator.VisibilityDelay) >= 0, "object_store_sim has a negative duration: %+v", simulator)
	require(simulator.ErrorRate >= 0 && simulator.ErrorRate <= 1, "object_store_sim.error_rate=%g must be between 0 and 1", simulator.ErrorRate)
	clientTLS, nodeTLS := c.Security.TLS, c.Security.NodeTLS
	require((clientTLS.CertificateFile == "") == (clientTLS.KeyFile == ""), "security.tls needs both certificate_file and key_file")
	require(nodeTLS == MutualTLS{} || (nodeTLS.CertificateFile != "" && nodeTLS.KeyFile != "" && nodeTLS.CAFile != ""),
		"security.node_tls needs certificate_file, key_file and ca_file")
	return errors.Join(problems...)
}
