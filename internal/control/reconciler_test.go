package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestTransferForBalanceFollowsVotersRollupsAndAFlush(t *testing.T) {
	const longLog = 2 * maxCheapEntryCount
	finalVoters, transfer := []model.NodeID{1, 2, 3}, pendingTransfer{}
	for _, step := range []struct {
		name                         string
		voters                       []model.NodeID
		flushedIndex, unflushedCount uint64
		isCatchingUp, expected       bool
	}{
		{"short log", finalVoters, 0, 1, false, true},
		{"moving voter", []model.NodeID{1, 2, 4}, 0, 1, false, false},
		{"long log", finalVoters, 0, longLog, false, false},
		{"flush while the successor catches up", finalVoters, 100, 1, true, false},
		{"after that flush", finalVoters, 100, longLog, false, false},
		{"next flush", finalVoters, 200, longLog, false, true},
	} {
		shard := &catalog.Shard{Voters: step.voters, DesiredNodes: finalVoters, FlushedIndex: step.flushedIndex}
		if actual := transfer.isCheap(shard, step.flushedIndex+step.unflushedCount, step.isCatchingUp); actual != step.expected {
			t.Errorf("%s: is_cheap=%t, expected %t", step.name, actual, step.expected)
		}
	}
}
