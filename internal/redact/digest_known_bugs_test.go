package redact_test

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/shard"
)

// Ingest and the agent store the digest of a payload from before its masks.
func TestDigestOfAMaskedBatchConfirmsNoGuess(t *testing.T) {
	computeDigest := func(value string) shard.Digest {
		return shard.ComputeDigest(encodeSeries(map[string]string{"__name__": "m", "cvv": value}))
	}
	var violation error
	if stored := computeDigest("737"); computeDigest("737") == stored && computeDigest("738") != stored {
		violation = errors.New("only the right guess has the stored digest")
	}
	knownbugtest.ExpectFailure(t, "batch_digest_confirms_guess", violation)
}
