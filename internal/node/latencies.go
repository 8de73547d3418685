package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	pingMethod        = "node.ping"
	pingInterval      = 40 * time.Millisecond
	diskProbeInterval = time.Second
	diskProbeBytes    = 64 << 10
)

// measureLatencies runs the probes of this node's latencies until ctx ends.
func (n *node) measureLatencies(ctx context.Context) {
	rpc.Register(n.transport, pingMethod, func(context.Context, struct{}) (time.Duration, error) { return n.latencies.GetRecentStall(), nil })
	isDegraded := func() bool { return n.control.CheckDegradation() != nil }
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { n.loadMonitor.Run(ctx, n.measureMemtables) })
	probes.Go(func() {
		for admission.Sleep(ctx, pingInterval) == nil {
			if n.latencies.NeedsMorePolls() {
				probes.Go(func() { n.pingRandomPeer(ctx) })
			}
		}
	})
	probes.Go(func() {
		for admission.Sleep(ctx, diskProbeInterval) == nil {
			if isDegraded() { // It gets no reads, so its disk would otherwise seem to have recovered.
				n.readRandomRange()
			}
		}
	})
	if n.options.Platform.SharesProcess {
		n.latencies.RunWithoutCPUProbe(ctx)
	} else {
		n.latencies.Run(ctx, isDegraded)
	}
}

func (n *node) recordSync(sizeBytes int, latency time.Duration) {
	n.latencies.RecordSync(sizeBytes, latency)
	n.loadMonitor.RecordSync(latency)
}

// measureMemtables returns the size of the unflushed batches, relative to their limit.
func (n *node) measureMemtables() float64 {
	backlog := n.shards.GetBacklog()
	return float64(backlog.TotalBytes-backlog.FlushedBytes) / float64(max(backlog.LimitBytes, 1))
}

func (n *node) pingRandomPeer(ctx context.Context) {
	peers := n.control.ListPeers()
	if len(peers) == 0 {
		return
	}
	if peer, startTime := peers[rand.IntN(len(peers))], time.Now(); peer.ID != n.control.Self().ID {
		if stall, err := rpc.Invoke[struct{}, time.Duration](ctx, n.transport, peer, rpc.Control, pingMethod, struct{}{}); err == nil {
			n.latencies.RecordRoundTrip(peer.ID, time.Since(startTime), stall)
		}
	}
}

func (n *node) readRandomRange() {
	parts := n.control.State().ListPartsOnNode(n.control.Self().ID)
	if len(parts) == 0 {
		return
	}
	part := parts[rand.IntN(len(parts))]
	location, _ := placer.FindLocation(part.Locations, n.control.Self().ID)
	sizeBytes := min(part.SizeBytes, diskProbeBytes)
	// ReadCopy records the latency, and has the copy verified after an error.
	_, _ = n.store.Disk.ReadCopy(location.Copy, rand.Int64N(part.SizeBytes-sizeBytes+1), make([]byte, sizeBytes), false)
}
