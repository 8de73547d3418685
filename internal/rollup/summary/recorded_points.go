package summary

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The points that rules record are no activity of their service: they arrive after its coverage, and start and stop with
// their rule. Only count queries need them, so they have a key of Activity that is decoded with those of the log levels.
const recordedPointsLevel = criticalLevel + 1

func isRecordedByRule(encodedOrigin []byte) bool {
	_, source, _ := block.SplitOriginAtSource(encodedOrigin)
	return bytes.HasPrefix(source, []byte(model.RuleSourcePrefix))
}

func (b *builder) addRecordedPoint(row int) {
	if !ValidTimes.Contains(b.times[row]) {
		return
	}
	serviceIndex, number := b.findOrigin(b.originColumn.Codes[row]).serviceIndex, getCellNumber(b.times[row], BucketNanos)
	offset := b.levelOffsets.findSlot(uint64(serviceIndex)<<32 | uint64(uint32(number)))
	if service := &b.services[serviceIndex]; *offset == 0 {
		key := b.addBufferedKey(appendRoleKey(b.buffer, semconv.Role(1+recordedPointsLevel)))
		*offset = b.addCell(&service.slots, Activity, key, number)
		service.times = service.times.Union(model.TimeRange{Start: number * BucketNanos, End: (number + 1) * BucketNanos})
	}
	getCell[LogLevelCell](&b.accumulator, *offset).Count++
}
