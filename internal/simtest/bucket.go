package simtest

import (
	"context"
	"net/netip"
	"testing"

	"github.com/epochstore/epochstore/internal/memnet"
	"github.com/epochstore/epochstore/internal/objsim"
)

var bucketAddress = netip.MustParseAddrPort("127.0.0.2:9000")

// Bucket is an object store on a network of its own, which the clusters that use it share.
type Bucket struct {
	*objsim.Server

	URL       string
	Directory string

	t            *testing.T
	network      *memnet.Network
	clientHost   *memnet.Host
	clusterCount byte
	stop         func()
}

// StartBucket returns a running Bucket. It must be called inside Run.
func StartBucket(t *testing.T, faults objsim.Faults) *Bucket {
	t.Helper()
	b := &Bucket{
		URL: "http://" + bucketAddress.String(), Directory: t.TempDir(), t: t, network: memnet.New(networkLatency),
	}
	b.clientHost = b.network.StartHost(clientIP)
	var err error
	b.Server, err = objsim.NewServer(b.Directory, faults)
	requireSuccess(t, err)
	b.Start()
	t.Cleanup(b.Kill)
	t.Cleanup(b.clientHost.Kill)
	return b
}

func (b *Bucket) getIP() netip.Addr { return bucketAddress.Addr() }

// Start serves the stored objects again after Kill.
func (b *Bucket) Start() {
	host := b.network.StartHost(b.getIP())
	listener, err := host.Listen(bucketAddress.String())
	requireSuccess(b.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	b.stop = func() {
		host.Kill()
		cancel()
	}
	go func() { _ = b.Serve(ctx, listener) }() // Only stop closes listener.
}

// Kill resets the connections of the bucket, and refuses new ones until Start.
func (b *Bucket) Kill() { b.stop() }
