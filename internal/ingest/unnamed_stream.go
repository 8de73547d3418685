package ingest

import (
	"github.com/epochstore/epochstore/internal/model"
)

const missingSourceAdvice = "without X-Source-Id, each batch belongs to the stream of the one host that it names; " +
	"set X-Source-Id to number other batches with them"

// checkFirstBatch refuses a heartbeat that would begin a stream without a source. It would begin that of unnamedSource,
// which the sender's next batches cannot continue if they name a host. The refusal loses no record. It does not apply
// to the retry of a heartbeat that release 0.3.0 has stored.
func (b *routedBatch) checkFirstBatch(payload []byte) error {
	if metadata := &b.Metadata; metadata.IsAnonymous && metadata.Sequence == 1 && !metadata.IsClosed && len(payload) == 0 {
		return model.Errorf(model.CodeInvalidArgument,
			"the empty batch with sequence=1 cannot begin a stream: %s", missingSourceAdvice)
	}
	return nil
}

// lacksFirstBatch reports whether err refuses a numbered batch because the stream of its derived source has not begun.
func lacksFirstBatch(batch *routedBatch, err error) bool {
	return err != nil && batch.Metadata.IsAnonymous && model.AsError(err).ExpectedSequence == 1
}

// explainMissingFirstBatch returns the refusal of a batch for which lacksFirstBatch(batch, gapError) is true.
func explainMissingFirstBatch(batch *routedBatch, gapError error) error {
	if len(batch.Body) == 0 { // No retry can succeed, and the refusal of a heartbeat loses no record.
		return model.Errorf(model.CodeInvalidArgument,
			"the empty batch with sequence=%d continues no stream: %s", batch.Metadata.Sequence, missingSourceAdvice)
	}
	refusal := model.AsError(gapError)
	refusal.Message += "; " + missingSourceAdvice
	return refusal
}
