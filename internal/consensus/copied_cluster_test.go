package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestDelayedVerificationDoesNotStopTheEarlierProcess(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(testGroup, "before")
	original, copied := c.nodes[0], c.nodes[1]
	original.waitForStamp(copied)
	copied.stop()
	c.network.Cut(original.peer.Address, copied.peer.Address)
	c.network.Cut(copied.peer.Address, original.peer.Address)
	copied.start()
	originalHost, copiedHost := original.host.Load(), copied.host.Load()
	for host, peer := range map[*Host]*testNode{originalHost: copied, copiedHost: original} {
		host.witness.mutex.Lock()
		host.witness.stamps[peer.peer.ID] = stamp{BootNumber: 9, BootID: 1, Position: 1}
		host.witness.mutex.Unlock()
	}
	originalHost.options.Transport.Handle(methodVerify, func(context.Context, model.Peer, []byte) ([]byte, error) {
		return nil, model.Errorf(model.CodeUnavailable, "only the earlier process verifies")
	})
	copiedHost.options.Transport.Handle(methodVerify, func(ctx context.Context, caller model.Peer, request []byte) ([]byte, error) {
		time.Sleep(2 * copiedHost.witness.startTime.Sub(originalHost.witness.startTime))
		return copiedHost.handleVerify(ctx, caller, request)
	})
	c.network.Heal()
	for range 3 {
		<-originalHost.startVerification(copied.peer)
	}
	if err := context.Cause(originalHost.ctx); err != nil {
		t.Errorf("the earlier process has stopped: %v", err)
	}
}
