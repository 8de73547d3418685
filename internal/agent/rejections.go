package agent

import (
	"cmp"
	"regexp"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// seriesLimitExpression matches the end of the store's message if max_series has rejected any record of a batch.
var seriesLimitExpression = regexp.MustCompile(`has active_series=\d+ with max_series=\d+$`)

// recordBounds is what decides on the rejection of a well-formed record, and can change until its delivery.
type recordBounds struct {
	MinTime         int64 `json:"min_time"`
	MaxTime         int64 `json:"max_time"`
	MaxAttributes   int   `json:"max_attributes"`
	MaxNestingDepth int   `json:"max_nesting_depth"`
}

func getRecordBounds(options *otlp.Options) recordBounds {
	return recordBounds{
		options.MinTime, options.MaxTime, cmp.Or(options.Limits.MaxAttributeCount, otlp.DefaultMaxAttributeCount),
		cmp.Or(options.Limits.MaxNestingDepth, otlp.DefaultMaxNestingDepth),
	}
}

// getDecodeOptions returns those that the store is expected to apply to a batch now.
func getDecodeOptions(signal model.Signal, clock *storeClock, tenant *storeTenant) otlp.Options {
	options := otlp.Options{
		Signal: signal, Limits: tenant.getLimits(), ReceiveTime: time.Now().UnixNano(), MaxTime: clock.getMaxRecordTime(),
	}
	if storeTime, isKnown := clock.estimateTime(); isKnown {
		options.MinTime = tenant.getMinRecordTime(signal, min(storeTime, options.ReceiveTime))
		// The store's time is rounded to seconds, so it replaces only a wrong host clock.
		if time.Duration(storeTime-options.ReceiveTime).Abs() > model.MaxClockOffset+time.Second {
			options.ReceiveTime = storeTime
		}
	}
	return options
}

// countSharedRejections returns how many of the records that the response to the application listed as rejected are
// still invalid under options. The store has accepted the others, so they must not hide its own rejections.
func countSharedRejections(header batchHeader, body []byte, options otlp.Options) int64 {
	earlier, current := header.RejectionBounds, getRecordBounds(&options)
	if earlier == (recordBounds{}) {
		return header.reportedRejections
	}
	// The clock in options is from the Date header, which is rounded down by up to 1 s.
	options.MinTime, options.MaxTime = min(earlier.MinTime, current.MinTime),
		max(earlier.MaxTime, current.MaxTime+int64(time.Second))
	options.Source, options.Limits = header.Source, otlp.Limits{
		MaxAttributeCount: max(earlier.MaxAttributes, current.MaxAttributes),
		MaxNestingDepth:   max(earlier.MaxNestingDepth, current.MaxNestingDepth),
	}
	return countInvalidRecords(body, options)
}

// exceedsOnlySeriesLimit reports whether max_series explains all rejections in acknowledgement but sharedCount.
func exceedsOnlySeriesLimit(
	acknowledgement client.Acknowledgement, sharedCount int64, batch client.Batch, options otlp.Options,
) bool {
	options.Source = batch.Source
	return seriesLimitExpression.MatchString(acknowledgement.RejectedMessage) &&
		countInvalidRecords(batch.Body, options) <= sharedCount
}

// countInvalidRecords returns zero if body cannot be decoded.
func countInvalidRecords(body []byte, options otlp.Options) int64 {
	payload, err := otlp.Decompress(nil, otlp.EncodingZstd, body, otlp.MaxPayloadBytes)
	if err != nil {
		return 0
	}
	batch, err := otlp.Decode(payload, options)
	if err != nil {
		return 0
	}
	defer batch.Release()
	return batch.RejectedCount
}
