// Package store runs one investigation on one tenant, either with the engine in this process or on a cluster.
package store

import (
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Batch is an uncompressed ingest request.
type Batch struct {
	Stream
	Format  otlp.Format
	Payload []byte
	// ArrivalTime, if not zero, is the time before which no snapshot has the batch.
	ArrivalTime time.Time
}

// Stream is the records of one service and signal. Batches that mix services have no Service.
type Stream struct {
	Service string
	Signal  model.Signal
}

// Input is the records of a tenant, and the request that investigates them.
type Input struct {
	Batches []Batch
	// Watermarks has the time before which each stream is complete. Other streams declare none.
	Watermarks map[Stream]time.Time
	Now        time.Time // Of the snapshot.
	Request    client.InvestigationRequest
	// BatchInterval, if positive, is the time for which senders hold their records. The ticks of the standing analysis
	// then see only the batches that have arrived, and follow the schedule of a cluster.
	BatchInterval time.Duration
	// TickTimes ascend. They are the seals of further ticks of the standing analysis, before the usual ones.
	TickTimes []time.Time
	// OmitsAnalysis leaves a Memory without a standing analysis, as a cluster does a tenant with few services.
	OmitsAnalysis bool
}
