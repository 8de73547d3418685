package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/config"
)

// defaultMemoryPercent is the share of the machine's or the cgroup's memory that a node uses by default.
const defaultMemoryPercent = 75

// Options are the command-line flags and the configuration file of a node.
type Options struct {
	Name          string // Default: the host name.
	DataDirectory string
	HTTPAddress   string
	GRPCAddress   string // Empty disables OTLP/gRPC.
	RPCAddress    string
	// AdvertiseHost is the host, optionally with a port for RPC, at which other nodes reach this one.
	// Default: the host of RPCAddress, or the host name if that is unspecified.
	AdvertiseHost  string
	JoinAddresses  []string
	Roles          []string // Default: all.
	Zone           string
	ObjectStoreURL string // Overrides object_store.url.
	MemoryBytes    int64  // Used if node.memory_bytes is not set. Default: a share of the machine's memory.
	Config         config.Config
	Logger         *slog.Logger
	Platform       Platform
	Thresholds     Thresholds
}

// Thresholds let a small test reach the paths that otherwise need hours or a heavy load. They are no settings, and the
// zero value is the product's behaviour.
type Thresholds struct {
	Archive          archive.Thresholds
	SpreadsAtAnyRate bool  // See shard.Options.
	TargetPartBytes  int64 // See mover.Options.
}

func (o *Options) applyDefaults() error {
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	rpcHost, _, err := net.SplitHostPort(o.RPCAddress)
	if err != nil {
		return fmt.Errorf("rpc address: %w", err)
	}
	if ip, err := netip.ParseAddr(rpcHost); err == nil && ip.IsUnspecified() {
		rpcHost = ""
	}
	o.Name, o.AdvertiseHost = cmp.Or(o.Name, hostName), cmp.Or(o.AdvertiseHost, rpcHost, hostName)
	o.Logger = cmp.Or(o.Logger, slog.Default()).With("node", o.Name)
	o.Config.ObjectStore.URL = cmp.Or(o.ObjectStoreURL, o.Config.ObjectStore.URL)
	o.Platform.applyDefaults()
	o.Config.ObjectStore.Dial = o.Platform.Dial
	o.MemoryBytes = cmp.Or(int64(o.Config.Node.MemoryBytes), o.MemoryBytes)
	if o.MemoryBytes == 0 {
		o.MemoryBytes, err = GetDefaultMemoryBytes()
	}
	return err
}

// GetDefaultMemoryBytes returns the memory budget of all nodes on this machine together.
func GetDefaultMemoryBytes() (int64, error) {
	total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("node.memory_bytes is not set, and the machine's memory size is unknown: %w", err)
	}
	return int64(total / 100 * defaultMemoryPercent), nil
}

func (o *Options) isLoopbackOnly() bool {
	return api.IsLoopback(o.HTTPAddress) && (o.GRPCAddress == "" || api.IsLoopback(o.GRPCAddress))
}

func (o *Options) validate() error {
	const override = "or set security.allow_unauthenticated on a trusted network"
	security := o.Config.Security
	switch {
	case o.DataDirectory == "":
		return errors.New("the data directory is not set")
	case o.MemoryBytes < config.MinMemoryBytes:
		return fmt.Errorf("memory_bytes=%d is below %d bytes", o.MemoryBytes, config.MinMemoryBytes)
	case security.AllowUnauthenticated:
		return nil
	case !security.HasAuthentication() && !o.isLoopbackOnly():
		return fmt.Errorf("http address=%q or grpc address=%q is not on loopback, so set security.keys_file or security.oidc, %s",
			o.HTTPAddress, o.GRPCAddress, override)
	case security.NodeTLS.CAFile == "" && !api.IsLoopback(o.RPCAddress):
		return fmt.Errorf("rpc address=%q is not on loopback, so set security.node_tls, %s", o.RPCAddress, override)
	}
	return nil
}
