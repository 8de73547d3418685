package otlp

import (
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// timePrecision tells whether two senders can have read the same times from their clocks.
type timePrecision struct {
	// isUnique is set by a time that is finer than a millisecond, or by more distinct times than subsecondTimes holds.
	isUnique       bool
	subsecondTimes [3]int64
	subsecondCount int
}

func (p *timePrecision) add(timeNanos int64) {
	switch {
	case p.isUnique, timeNanos%int64(time.Second) == 0, slices.Contains(p.subsecondTimes[:], timeNanos):
	case timeNanos%int64(time.Millisecond) != 0, p.subsecondCount == len(p.subsecondTimes):
		p.isUnique = true
	default:
		p.subsecondTimes[p.subsecondCount] = timeNanos
		p.subsecondCount++
	}
}

// IsUnique reports whether an equal payload must be a retry. Otherwise it can come from another sender, or be a
// repeated log line. The batch must not be released.
func (b *Batch) IsUnique(format Format) bool {
	signal := b.Records.Signal
	if format != FormatOTLP {
		return b.NewestSentTime != 0 // Prometheus repeats its metadata, which has no time.
	}
	if signal == model.Traces || b.sentTimes.isUnique {
		return true
	}
	if signal == model.Logs && b.sentTimes.subsecondCount == 0 {
		return false
	}
	hasHost := false
	for rows := range b.Records.OriginRows() {
		resource := block.GetOriginResource(rows.Origin)
		identity := block.ParseIdentity(resource)
		// The processes of two containers can have the same ID.
		if len(identity.InstanceID) > 0 && !hasDerivedInstance(resource) || (len(identity.Host) > 0 && len(identity.ProcessID) > 0) {
			return true
		}
		hasHost = hasHost || len(identity.Host) > 0
	}
	// The deltas of a host's processes add up. Its other series have one value at a time.
	return hasHost && signal == model.Metrics && !b.Records.HasDeltaPoint()
}

// hasDerivedInstance reports whether the instance ID of resource is from a Loki label, which names only a host.
func hasDerivedInstance(resource []byte) bool {
	return slices.ContainsFunc(block.ParseAttributes(resource, 1), func(attribute block.Attribute) bool {
		return attribute.Key == semconv.DerivedKeysKey &&
			slices.Contains(strings.Split(string(attribute.Value.Bytes), ","), semconv.ServiceInstanceID)
	})
}
