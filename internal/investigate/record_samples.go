package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// breakdownSampleSize is about the number of records in each window of a breakdown, and half of the most.
const breakdownSampleSize = 2000

// breakdownQuestion selects the function of package breakdown that a breakdownTask runs.
type breakdownQuestion uint8

const (
	questionSender breakdownQuestion = iota
	questionSize
	questionWork // questionSize or, without a segment, the duration.
	questionCache
	questionBadValues
	questionSegments
)

// breakdownTask asks a question of the first records that Filters select in each of Times.
type breakdownTask struct {
	Question  breakdownQuestion     `cbor:"1,keyasint"`
	Service   string                `cbor:"2,keyasint"`
	Request   json.RawMessage       `cbor:"3,keyasint"` // A query.Request with the signal and the filters.
	Times     [2]model.TimeRange    `cbor:"4,keyasint"`
	Peers     []string              `cbor:"5,keyasint,omitempty"` // For questionCache.
	BadValues []breakdown.Condition `cbor:"6,keyasint,omitempty"` // For questionSegments.
}

// breakdownResult has the segments that answer a question, and the field with the size or the name of the cache.
type breakdownResult struct {
	Segment breakdown.Segment `cbor:"1,keyasint,omitempty"`
	Name    string            `cbor:"2,keyasint,omitempty"`
	IsRare  bool              `cbor:"5,keyasint,omitempty"` // In the baseline, for questionSender.
	// Segments, their Evidence and MixShare answer questionSegments.
	Segments []breakdown.Segment `cbor:"3,keyasint,omitempty"`
	Evidence float64             `cbor:"6,keyasint,omitempty"`
	MixShare float64             `cbor:"4,keyasint,omitempty"`
}

var breakdownRead = ownedRead[breakdownTask, breakdownResult]{"investigate.breakdown.1", reader.answerBreakdown}

// breakDown runs task on a sample of group, which has about rate records a second, and sets group.Segment.
func (r reader) breakDown(
	ctx context.Context, group *attribution.RecordGroup, rate float64, task breakdownTask,
) (result breakdownResult, err error) {
	task.Service, task.Times = group.Service, [2]model.TimeRange{group.Windows.Baseline, group.Windows.Current}
	if task.Times[0].IsEmpty() || task.Times[1].IsEmpty() {
		return result, nil
	}
	request := query.Request{Signal: group.Signal, Filter: slices.Clip(group.Filters)}
	share := breakdownSampleSize / (rate * time.Duration(task.Times[1].End-task.Times[1].Start).Seconds())
	if share < 0.5 && group.Signal == model.Traces {
		request.Filter = append(request.Filter,
			query.Filter{Field: "trace_id", Op: query.OpSample, Value: localize.RoundToPowerOfTwo(share)})
	}
	if task.Request, err = json.Marshal(request); err == nil {
		result, err = breakdownRead.runOnOwner(ctx, r, group.Service, task)
	}
	group.Segment = result.Segment
	return result, err
}

func (r reader) answerBreakdown(ctx context.Context, task breakdownTask) (_ cbor.RawMessage, err error) {
	var request query.Request
	if err := request.UnmarshalJSON(task.Request); err != nil {
		return nil, err
	}
	key := readKey{request: xxh3.Hash128(wire.Marshal(task))}
	for window, times := range task.Times {
		if key.rows[window], err = r.identifyRows(ctx, request.Signal, []string{task.Service}, times); err != nil {
			return nil, err
		}
	}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (_ any, err error) {
		var windows breakdown.Windows
		var seconds [2]float64
		var result breakdownResult
		err = admission.ForEach(ctx, len(windows), len(windows), func(ctx context.Context, window int) (err error) {
			windows[window], seconds[window], err = r.readRecords(ctx, request, task.Times[window], key.rows[window].rowCount)
			return err
		})
		if err != nil {
			return nil, err
		}
		err = admission.Run(ctx, func(context.Context) error {
			switch task.Question {
			case questionSender:
				result.Segment = windows.FindSender(seconds)
				result.IsRare = result.Segment != nil && windows.IsRare(result.Segment)
			case questionSize, questionWork:
				result.Name, result.Segment = windows.FindLargerRequests()
				if task.Question == questionWork && result.Segment == nil {
					if result.Segment = windows.FindLongerRequests(); result.Segment != nil {
						result.Name = breakdown.DurationField
					}
				}
			case questionCache:
				result.Name, result.Segment = windows.FindCache(task.Peers), windows.FindMisses()
			case questionBadValues:
				result.Segment = windows.FindBadOutcomes()
			case questionSegments:
				result = findSegments(windows.MarkBad(task.BadValues), [2]float64{})
			}
			return nil
		})
		return result, err
	})
}

// scannedRow is a row of a scanned block.
type scannedRow struct {
	source    *block.Block
	index     int
	timeNanos int64
}

// convertRows returns the record of each of rows.
func convertRows(rows []scannedRow) []breakdown.Record {
	records, recordsByBlock := make([]breakdown.Record, len(rows)), map[*block.Block][]breakdown.Record{}
	for index, row := range rows {
		if recordsByBlock[row.source] == nil {
			recordsByBlock[row.source] = breakdown.NewRecords(row.source)
		}
		records[index] = recordsByBlock[row.source][row.index]
	}
	return records
}

// scanFirstRows returns the oldest request.Limit rows and those that tie with them, with their attributes and body.
// If hasFewRows, it reads all rows at once, which saves the round trip that finds the time of the last.
func (r reader) scanFirstRows(ctx context.Context, request query.ScanRequest, hasFewRows bool) (rows []scannedRow, _ error) {
	limit := request.Limit
	if hasFewRows {
		request.Limit = 0
	}
	request.Columns = []string{block.AttributePrefix + "*", block.ColumnBody, block.ColumnDuration}
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	err := r.Queries.Scan(ctx, r.snapshot, request, func(source *block.Block) error {
		for index := range source.RowCount {
			rows = append(rows, scannedRow{source, index, source.GetTimes()[index]})
		}
		return memory.Reserve(int64(source.SizeBytes()))
	})
	slices.SortFunc(rows, func(left, right scannedRow) int { return cmp.Compare(left.timeNanos, right.timeNanos) })
	for len(rows) > limit && rows[len(rows)-1].timeNanos > rows[limit-1].timeNanos {
		rows = rows[:len(rows)-1]
	}
	return rows, err
}

// readRecords returns the first records of request in times, and the seconds that those cover. serviceRowCount is the
// number of all records of its service in times, or 0 if that is unknown.
func (r reader) readRecords(
	ctx context.Context, request query.Request, times model.TimeRange, serviceRowCount int64,
) (records []breakdown.Record, seconds float64, _ error) {
	const limit, maxSampledCount = 2 * breakdownSampleSize, 32 * breakdownSampleSize
	// The filter of spans samples about breakdownSampleSize.
	hasFewRows := serviceRowCount > 0 && (serviceRowCount <= limit || request.Signal == model.Traces && serviceRowCount <= maxSampledCount)
	rows, err := r.scanFirstRows(ctx,
		query.ScanRequest{Signal: request.Signal, Times: times, Filter: request.Filter, Limit: limit}, hasFewRows)
	if err != nil {
		return nil, 0, err
	}
	if len(rows) >= limit {
		times.End = rows[len(rows)-1].timeNanos + 1
	}
	err = admission.Run(ctx, func(context.Context) error {
		records = convertRows(rows)
		return nil
	})
	return records, time.Duration(times.End - times.Start).Seconds(), err
}
