package detect

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// findEndedPeers returns the peers that the service no longer calls, although it has since had the requests for
// minMissingCallCount calls at the earlier ratio.
func findEndedPeers(rollups *summary.Summary) []summary.Peer {
	if len(rollups.Operations) == 0 {
		return nil
	}
	const minMissingCallCount = 5
	type calls struct {
		count   float64
		endCell int
	}
	callsByPeer := map[summary.Peer]calls{}
	for _, operation := range rollups.Operations {
		total := callsByPeer[operation.Peer]
		for cell := range operation.Cells {
			if count := operation.Cells[cell].Count; count > 0 {
				total = calls{total.count + float64(count), max(total.endCell, cell+1)}
			}
		}
		callsByPeer[operation.Peer] = total
	}
	var endedPeers []summary.Peer
	for _, peer := range rollups.Peers {
		total := callsByPeer[peer]
		earlier := sumCells(rollups.Requests, changepoint.Interval{End: total.endCell})
		later := sumCells(rollups.Requests, changepoint.Interval{First: total.endCell, End: len(rollups.Requests)})
		if earlier.Count > 0 && float64(later.Count)*total.count >= minMissingCallCount*float64(earlier.Count) {
			endedPeers = append(endedPeers, peer)
		}
	}
	return endedPeers
}
