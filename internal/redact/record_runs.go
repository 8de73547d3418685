package redact

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// Records share their resource, scope and metric. To mask only those in a Scope, a resource group is divided into runs
// of consecutive records, each with a copy of what they share. The records keep their order.

// The field numbers in the groups of OTLP. A request has the resource groups in resourceNumber too.
const resourceNumber, childNumber = 1, 2

// recordPaths has, for each level below a resource group, the numbers of the fields that lead to the records.
var recordPaths = [model.SignalCount][][]uint64{
	model.Logs:    {{childNumber}, {childNumber}},
	model.Traces:  {{childNumber}, {childNumber}},
	model.Metrics: {{childNumber}, {childNumber}, {5, 7, 9, 10, 11}, {1}},
}

// run is a message whose records are all inside or all outside the scope.
type run struct {
	isSelected bool
	data       []byte
}

// runSplitter divides the resource groups of one payload.
type runSplitter struct {
	scope  *Scope
	signal model.Signal
	// copiedBytes counts the copies of shared fields. Above otlp.MaxPayloadBytes, the runs are no longer valid.
	copiedBytes int
	resource    []byte // Of the current group.
	service     []byte
}

func (s *runSplitter) splitGroup(group []byte) []run {
	s.resource = readResource(group)
	s.service = block.ParseIdentity(s.resource).Service
	return s.split(group, recordPaths[s.signal])
}

func readResource(group []byte) (resource []byte) {
	for message := wire.NewMessage(group); message.Next(); {
		if message.Tag == resourceNumber<<3|wire.Delimited {
			resource = append(resource, message.Bytes()...)
		}
	}
	return resource
}

func (s *runSplitter) split(data []byte, path [][]uint64) (runs []run) {
	if len(path) == 0 {
		return []run{{s.scope.hasTime(s.readTime(data)) && s.hasService(data), data}}
	}
	var sharedFields []byte
	message := wire.NewMessage(data)
	for message.Next() {
		if message.Tag&7 != wire.Delimited || !slices.Contains(path[0], message.Tag>>3) {
			sharedFields = append(sharedFields, message.Raw()...)
			continue
		}
		for _, child := range s.split(message.Bytes(), path[1:]) {
			if len(runs) == 0 || runs[len(runs)-1].isSelected != child.isSelected {
				runs = append(runs, run{isSelected: child.isSelected})
			}
			last := &runs[len(runs)-1]
			last.data = wire.AppendDelimitedField(last.data, int(message.Tag>>3), child.data)
		}
	}
	if message.IsMalformed() || len(runs) < 2 { // A decoder rejects the records of a malformed message.
		return []run{{message.IsMalformed() || len(runs) == 1 && runs[0].isSelected, data}}
	}
	if s.copiedBytes += (len(runs) - 1) * len(sharedFields); s.copiedBytes <= otlp.MaxPayloadBytes {
		for index := range runs {
			runs[index].data = slices.Concat(sharedFields, runs[index].data)
		}
	}
	return runs
}

// readScalar returns the last value of the field with tag, or zero.
func readScalar(data []byte, tag uint64) (value int64) {
	for message := wire.NewMessage(data); message.Next(); {
		if message.Tag == tag {
			value = int64(message.Scalar)
		}
	}
	return value
}

// readTime returns the time of the row of record.
func (s *runSplitter) readTime(record []byte) int64 {
	const logTime, logObservedTime, spanEndTime, pointTime = 1, 11, 8, 3
	switch s.signal {
	case model.Logs:
		return cmp.Or(readScalar(record, logTime<<3|wire.Fixed64), readScalar(record, logObservedTime<<3|wire.Fixed64),
			s.scope.receiveTime)
	case model.Traces:
		return readScalar(record, spanEndTime<<3|wire.Fixed64)
	default:
		return readScalar(record, pointTime<<3|wire.Fixed64)
	}
}

// hasService decodes a log record whose resource names no service, because a forwarded one names its own.
func (s *runSplitter) hasService(record []byte) bool {
	if len(s.scope.Services) == 0 || s.signal != model.Logs ||
		!bytes.HasPrefix(s.service, []byte(semconv.UnknownService)) {
		return s.scope.hasService(s.service)
	}
	const decodedBytesPerCopiedByte = 16
	if s.copiedBytes += len(s.resource) / decodedBytesPerCopiedByte; s.copiedBytes > otlp.MaxPayloadBytes {
		return true
	}
	group := wire.AppendDelimitedField(wire.AppendDelimitedField(nil, resourceNumber, s.resource), childNumber,
		wire.AppendDelimitedField(nil, childNumber, record))
	batch, err := otlp.Decode(wire.AppendDelimitedField(nil, resourceNumber, group), otlp.Options{Signal: model.Logs})
	if err != nil {
		return true
	}
	defer batch.Release()
	return batch.RejectedCount > 0 || slices.ContainsFunc(batch.Services, func(service string) bool {
		return s.scope.hasService([]byte(service))
	})
}

// The numbers of the fields of a TimeSeries with a time, and of that time in each, by remote write version.
var timeNumbers = map[otlp.Format]map[uint64]uint64{
	otlp.FormatRemoteWrite1: {2: 2, 3: 3, 4: 15},
	otlp.FormatRemoteWrite2: {2: 2, 3: 15, 4: 3},
}

// splitSeries returns a TimeSeries with the samples outside the scope, and one with the others. It omits an empty one.
func (s *Scope) splitSeries(format otlp.Format, series, job []byte) []run {
	if isSelected := s.hasJob(job); !isSelected || s.hasAllTimes() {
		return []run{{isSelected, series}}
	}
	var sharedFields, inside, outside []byte
	message := wire.NewMessage(series)
	for message.Next() {
		switch timeNumber := timeNumbers[format][message.Tag>>3]; {
		case timeNumber == 0 || message.Tag&7 != wire.Delimited:
			sharedFields = append(sharedFields, message.Raw()...)
		case s.hasTime(readScalar(message.Bytes(), timeNumber<<3|wire.Varint) * 1e6):
			inside = append(inside, message.Raw()...)
		default:
			outside = append(outside, message.Raw()...)
		}
	}
	if message.IsMalformed() || inside == nil || outside == nil {
		return []run{{message.IsMalformed() || inside != nil, series}}
	}
	return []run{{false, slices.Concat(sharedFields, outside)}, {true, slices.Concat(sharedFields, inside)}}
}

// maskRuns returns the fields with number for runs, and whether mask has changed one of the selected.
func maskRuns(runs []run, number uint64, mask func([]byte) ([]byte, bool)) (fields []byte, isChanged bool) {
	for _, current := range runs {
		if current.isSelected {
			var isRunChanged bool
			current.data, isRunChanged = mask(current.data)
			isChanged = isChanged || isRunChanged
		}
		fields = wire.AppendDelimitedField(fields, int(number), current.data)
	}
	return fields, isChanged
}
