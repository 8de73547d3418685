package devcluster

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/node"
)

const (
	defaultHost           = "127.0.0.1"
	minNodeCount          = 3
	maxNodeCount          = 100
	maxNodeCountWithGRPC  = 66 // Larger clusters have only two ports per node in the range.
	objectStorePortOffset = 199
	maxJoinAddressCount   = 5

	// Free ranges are taken from below the ephemeral ports, which outgoing connections could occupy during a restart.
	firstFreeBasePort = 20_001
	freeRangeSize     = 202
	freeRangeCount    = 60
)

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// ReservePorts returns a base port whose range is free and that no other caller gets until the result is closed.
// It listens on the port after the range as a lock.
func ReservePorts() (int, io.Closer, error) {
	for _, index := range rand.Perm(freeRangeCount) {
		basePort := firstFreeBasePort + index*freeRangeSize
		lock, err := net.Listen("tcp", formatAddress(defaultHost, basePort+objectStorePortOffset+1))
		if err != nil {
			continue
		}
		var addresses []string
		for port := basePort - 1; port <= basePort+objectStorePortOffset; port++ {
			addresses = append(addresses, formatAddress(defaultHost, port))
		}
		if checkAddressesAreFree(addresses, false) == nil {
			return basePort, lock, nil
		}
		lock.Close()
	}
	return 0, nil, fmt.Errorf("no range of %d ports from port=%d is free", freeRangeSize, firstFreeBasePort)
}

// ErrPortInUse means that another process listens on a port that the cluster needs.
var ErrPortInUse = errors.New("a port is not available")

// checkAddressesAreFree waits, if isResuming, for the killed processes of the previous run to release their ports.
func checkAddressesAreFree(addresses []string, isResuming bool) error {
	if !isResuming && runtime.GOOS == "linux" { // Elsewhere, net.Listen itself takes ForkLock.
		// A child that another goroutine forks would keep listener, and so its port, until it has executed.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil && isResuming {
			listener, err = fileutil.ListenTCP(address)
		}
		if err != nil {
			return fmt.Errorf("%w; stop the process that uses it or choose another base port: %w", ErrPortInUse, err)
		}
		listener.Close()
	}
	return nil
}

// defineProcesses assigns ports, roles and command lines. Every node is catalog and hot, so that the loss of one leaves
// spares, and the last two fifths (at least two) are also warm.
func (c *Cluster) defineProcesses(current settings, isResuming bool) error {
	if current.NodeCount < minNodeCount || current.NodeCount > maxNodeCount {
		return fmt.Errorf("nodes=%d is not in [%d, %d]", current.NodeCount, minNodeCount, maxNodeCount)
	}
	if current.BasePort < 2 || current.BasePort > math.MaxUint16-objectStorePortOffset {
		return fmt.Errorf("base_port=%d is not in [2, %d]", current.BasePort, math.MaxUint16-objectStorePortOffset)
	}
	memoryBytes, err := node.GetDefaultMemoryBytes()
	if err != nil {
		return err
	}
	scheme, tlsConfig, err := c.loadClientTLS()
	if err != nil {
		return err
	}
	hasGRPC := current.NodeCount <= maxNodeCountWithGRPC
	portStride, rpcPortOffset := 2, -1
	if hasGRPC {
		portStride, rpcPortOffset = 3, 1
	}
	getAddress := func(nodeIndex, offset int) string {
		return formatAddress(cmp.Or(current.Host, defaultHost), current.BasePort+nodeIndex*portStride+offset)
	}
	var joinAddresses []string
	for index := range min(current.NodeCount, maxJoinAddressCount) {
		joinAddresses = append(joinAddresses, getAddress(index, rpcPortOffset))
	}
	addresses := []string{getAddress(0, objectStorePortOffset)}
	objectStoreURL, err := c.selectObjectStore(addresses[0], current.IsInitialized)
	if err != nil {
		return err
	}
	for index := range current.NodeCount {
		name, roles, grpcAddress := fmt.Sprintf("node-%d", index+1), []string{"catalog", "hot"}, ""
		if index >= current.NodeCount-max(2, 2*current.NodeCount/5) {
			roles = append(roles, "warm")
		}
		addresses = append(addresses, getAddress(index, 0), getAddress(index, rpcPortOffset))
		if hasGRPC {
			grpcAddress = getAddress(index, -1)
			addresses = append(addresses, grpcAddress)
		}
		process := c.newProcess(name, scheme+"://"+getAddress(index, 0), c.options.CommandPrefix, "server",
			"--name", name, "--http-address", getAddress(index, 0), "--grpc-address", grpcAddress,
			"--rpc-address", getAddress(index, rpcPortOffset), "--join", strings.Join(joinAddresses, ","),
			"--roles", strings.Join(roles, ","), "--object-store-url", objectStoreURL,
			"--memory-bytes", strconv.FormatInt(memoryBytes/int64(current.NodeCount), 10))
		process.Roles, process.GRPCAddress, process.RPCAddress, process.tlsConfig = roles, grpcAddress,
			getAddress(index, rpcPortOffset), tlsConfig
		c.Nodes = append(c.Nodes, process)
	}
	return checkAddressesAreFree(addresses, isResuming)
}

// selectObjectStore returns object_store.url or, without it, the URL of a simulator that it adds at address.
func (c *Cluster) selectObjectStore(address string, isInitialized bool) (url string, err error) {
	simulator := c.newProcess("object-store", "http://"+address, nil, "objstore-sim", "--address", address)
	configuration, err := config.Load(c.options.ConfigFile)
	if err != nil {
		return "", err
	}
	_, err = os.Stat(simulator.DataDirectory)
	hasSimulator := err == nil
	switch {
	case configuration.ObjectStore.URL == "" && isInitialized && !hasSimulator:
		return "", fmt.Errorf("object_store.url is not set, but this cluster's objects are not in the simulator's "+
			"directory=%s; pass the --config with which it was created", simulator.DataDirectory)
	case configuration.ObjectStore.URL == "":
		c.ObjectStore = simulator
		return simulator.URL, nil
	case hasSimulator:
		return "", fmt.Errorf(
			"object_store.url is set, but this cluster's objects are in the simulator's directory=%s; "+
				"remove the setting, or use a new data directory", simulator.DataDirectory)
	}
	return configuration.ObjectStore.URL, nil
}

// loadClientTLS validates the configuration file, and returns how to connect to the nodes that use it.
func (c *Cluster) loadClientTLS() (scheme string, tlsConfig *tls.Config, err error) {
	configuration, err := config.Load(c.options.ConfigFile)
	if certificateFile := configuration.Security.TLS.CertificateFile; err == nil && certificateFile != "" {
		tlsConfig, err = client.LoadTLSConfig(certificateFile)
		return "https", tlsConfig, err
	}
	return "http", nil, err
}

func (c *Cluster) newProcess(name, url string, prefix []string, arguments ...string) *Process {
	dataDirectory := filepath.Join(c.options.Directory, name)
	argv := slices.Concat(prefix, []string{c.options.Executable}, arguments, []string{"--data-dir", dataDirectory})
	if c.options.ConfigFile != "" {
		argv = append(argv, "--config", c.options.ConfigFile)
	}
	return &Process{
		Name: name, URL: url, DataDirectory: dataDirectory, LogFile: dataDirectory + ".log", Argv: argv,
		Environment: c.options.Environment, OnExit: c.options.OnExit,
	}
}
