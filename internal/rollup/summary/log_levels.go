package summary

import (
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
)

// From cluster version 5, Activity also has a key for each level of log records, which only count queries decode. Cells
// of earlier versions lack them, so the levels of a cell are complete only if they add up to its LogCount.

// WithLogLevels, in the tables of Build, adds the keys of levels. It is no table.
const WithLogLevels Tables = 1 << 15

// criticalLevel follows the values of semconv.Level. See semconv.IsCritical.
const criticalLevel = semconv.LevelFatal + 1

// LogLevel is the log records of one level.
type LogLevel struct {
	Name             string // That of a semconv.Level, or semconv.CriticalLevelName.
	Cells            []LogLevelCell
	IsRecordedPoints bool // It counts the points of rules instead, and has no name.
}

// LogLevelCell has the size of an ActivityCell.
type LogLevelCell struct {
	Count int64
	// alignedCounts has, for each of storedSteps, the number of records whose time is a multiple of it.
	alignedCounts [len(storedSteps)]int64
	_             int64
}

var storedSteps = [...]int64{BucketNanos, MinuteNanos, FiveMinuteNanos, HourNanos}

// GetStartCount returns the number of records in the first nanosecond of a cell of stepNanos, which must be a stored
// step. Windows that include their end instead of their start count those in the preceding one.
func (c *LogLevelCell) GetStartCount(stepNanos int64) int64 {
	return c.alignedCounts[slices.Index(storedSteps[:], stepNanos)]
}

// addLogLevel counts a log record under the key of its level.
func (b *builder) addLogLevel(at *position, timeNanos, severityNumber int64, severityText []byte) {
	level := semconv.GetLevel(severityNumber, severityText)
	if level == semconv.LevelFatal && semconv.IsCritical(severityNumber, severityText) {
		level = criticalLevel
	}
	offset := b.levelOffsets.findSlot(uint64(at.activityOffset)<<32 | uint64(level))
	if *offset == 0 {
		key := b.addBufferedKey(appendRoleKey(b.buffer, semconv.Role(1+level)))
		*offset = b.addCell(&b.services[at.serviceIndex].slots, Activity, key, at.number)
	}
	cell := getCell[LogLevelCell](&b.accumulator, *offset)
	if cell.Count++; timeNanos == at.number*BucketNanos {
		for index, stepNanos := range storedSteps {
			cell.alignedCounts[index] += countIf(timeNanos%stepNanos == 0)
		}
	}
}

// isLogLevelKey tells the keys of levels in Activity from that of the totals, which precedes them.
func isLogLevelKey(key []byte) bool { return len(key) > 0 && key[0] != numberOffset }

func parseLogLevel(logLevel *LogLevel, key *parsedKey, fields []int64) {
	*logLevel = LogLevel{Name: semconv.CriticalLevelName, Cells: getCells[LogLevelCell](fields)}
	if level := semconv.Level(cutNumber(new(key.class)) - 1); level < criticalLevel {
		logLevel.Name = level.String()
	} else if level == recordedPointsLevel {
		logLevel.Name, logLevel.IsRecordedPoints = "", true
	}
}
