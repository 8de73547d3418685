package main

import "github.com/epochstore/epochstore/test/stocksenders"

// checkStockFreshness applies the freshness limit to the stock senders, whose own history does not show the faults.
func (c *checker) checkStockFreshness(history *stocksenders.History) {
	for _, stockObservation := range history.Observations {
		request := &event{
			Kind: kindRead, API: "stock_senders", Snapshot: stockObservation.Snapshot,
			Start: stockObservation.RequestedAt.UnixNano(), End: stockObservation.Time.UnixNano(),
		}
		if c.isNormalOperation(request.Start-int64(freshnessLimit), request.End) {
			c.counts["stock reads audited in normal operation"]++
		}
		for _, stream := range history.Streams {
			if stream.Signal != stockObservation.Signal || stream.UsesAgent {
				continue
			}
			counts := stockObservation.RecordCounts[stream.Instances[0].Host]
			for index, stockBatch := range stream.Batches {
				isVisible := index < len(counts) && counts[index] > 0
				if !isVisible && !stockBatch.AcknowledgedAt.IsZero() &&
					stockBatch.AcknowledgedAt.Before(stockObservation.RequestedAt) {
					c.checkStaleness(request, stream.Sender+"/"+stream.Signal, int64(index),
						stockBatch.AcknowledgedAt.UnixNano())
				}
			}
		}
	}
}
