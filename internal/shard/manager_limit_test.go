package shard

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestMemtableLimitFitsColumnOffsets(t *testing.T) {
	manager := NewManager(Options{Transport: rpctest.NewTransport(t, 1), MemtableBytes: 64 << 30})
	if limitBytes := manager.GetBacklog().LimitBytes; limitBytes > math.MaxUint32 {
		t.Errorf("limit_bytes=%d, expected at most %d", limitBytes, math.MaxUint32)
	}
}
