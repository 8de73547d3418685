package summary

import (
	"bytes"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// Combiner turns partials into pieces. The zero value is ready for use, by one goroutine at a time.
type Combiner struct {
	set        rowSet
	inputs     []pointInput // By input of set.
	contexts   []exportState
	healthKeys []uint32
	points     []listedPoint

	replicaPoints        []replicaPoint
	replicaCells         []MetricCell
	usedReplicaCellCount int

	health        accumulator
	healthSlots   []cellSlot
	healthOffsets codeMap
	metrics       rowEncoder
}

// pointInput is the dictionaries of the points of one Partial.
type pointInput struct {
	firstContext, contextCount int // In Combiner.contexts.
	healthKeys                 []uint32
}

// exportState is a pointContext, and the index in Streams of its last point so far.
type exportState struct {
	pointContext
	streamIndex uint32
}

type listedPoint struct {
	streamPoint
	contextIndex int
}

// AppendPieces appends the pieces of partials, which belong to the service of streams. They can alias the partials.
// Metrics has metricStepNanos, and the other tables BucketNanos.
func (c *Combiner) AppendPieces(
	pieces []Piece, partials []Partial, streams *Streams, metricStepNanos int64,
) ([]Piece, error) {
	defer c.set.reset()
	c.inputs, c.contexts = c.inputs[:0], c.contexts[:0]
	c.healthKeys, c.healthSlots = c.healthKeys[:0], c.healthSlots[:0]
	var pointTimes model.TimeRange
	for _, partial := range partials {
		reader := wire.NewReader(partial.Data)
		for len(reader.Remaining()) > 0 {
			tag, data := reader.ReadUvarint(), reader.ReadBytes()
			switch {
			case tag&(tag-1) != 0 || tag > uint64(AllTables):
				reader.Fail()
			case tag != pointsTag:
				pieces = append(pieces, Piece{Tables(tag), BucketNanos, partial.Times, data})
			case c.addPointInput(data) == nil:
				pointTimes = pointTimes.Union(partial.Times)
			default:
				reader.Fail()
			}
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	if len(c.inputs) == 0 {
		return pieces, nil
	}
	if err := c.computeReplicaCells(streams); err != nil {
		return nil, err
	}
	for key, rows := range c.set.groupByKey {
		if err := c.addSeries(key, rows, streams, metricStepNanos); err != nil {
			return nil, err
		}
	}
	addPiece := func(table Tables, stepNanos int64, data []byte) {
		if len(data) > 0 {
			pieces = append(pieces, Piece{table, stepNanos, AlignTimes(pointTimes, stepNanos), bytes.Clone(data)})
		}
	}
	c.health.sortKeys()
	c.health.encodeCells(c.healthSlots, func(table Tables, data []byte) { addPiece(table, BucketNanos, data) })
	addPiece(Metrics, metricStepNanos, c.metrics.encoded)
	return pieces, nil
}

func (c *Combiner) addPointInput(data []byte) error {
	if len(c.inputs) == 0 {
		c.health.reset()
		c.healthOffsets.reset()
		c.metrics.reset()
	}
	reader, firstContext, firstKey := wire.NewReader(data), len(c.contexts), len(c.healthKeys)
	for list := wire.NewReader(reader.ReadBytes()); len(list.Remaining()) > 0; {
		timeNanos, kind, argument := list.ReadUint64(), list.ReadUvarint(), list.ReadUvarint()
		c.contexts = append(c.contexts,
			exportState{pointContext{int64(timeNanos), pointKind(kind), argument, kind >> kindBitCount}, math.MaxUint32})
	}
	for list := wire.NewReader(reader.ReadBytes()); len(list.Remaining()) > 0; {
		c.healthKeys = append(c.healthKeys, c.health.addKey(list.ReadBytes()))
	}
	c.inputs = append(c.inputs, pointInput{firstContext, len(c.contexts) - firstContext, c.healthKeys[firstKey:]})
	if err := reader.Err(); err != nil {
		return err
	}
	return c.set.addInput(reader.Remaining())
}

// readPoints sets c.points to those of rows in time order. It returns their series header and the number of its key in
// c.health.
func (c *Combiner) readPoints(rows []row) (header uint64, healthKey uint32, err error) {
	c.points = c.points[:0]
	for index := range rows {
		input, data := &c.inputs[rows[index].inputIndex], c.set.getValue(&rows[index])
		var offset int
		header, offset = readUvarint(data, 0)
		if number := header >> healthKeyShift; number > uint64(len(input.healthKeys)) {
			return 0, 0, errMalformedPiece
		} else if number > 0 {
			healthKey = input.healthKeys[number-1]
		}
		for offset < len(data) {
			var number, observations uint64
			var value float64
			number, offset = readUvarint(data, offset)
			value, offset = readValue(data, offset)
			if semconv.Instrument(header&instrumentMask) == semconv.Distribution {
				observations, offset = readUvarint(data, offset)
			}
			if number >= uint64(input.contextCount) || offset > len(data) {
				return 0, 0, errMalformedPiece
			}
			contextIndex := input.firstContext + int(number)
			addedPoint := streamPoint{c.contexts[contextIndex].timeNanos, int64(observations), value}
			c.points = append(c.points, listedPoint{addedPoint, contextIndex})
		}
	}
	if len(c.points) > 1 {
		slices.SortFunc(c.points, func(left, right listedPoint) int {
			return compareStreamPoints(left.streamPoint, right.streamPoint)
		})
	}
	return header, healthKey, nil
}

func (c *Combiner) addSeries(key []byte, rows []row, streams *Streams, stepNanos int64) error {
	header, healthKey, err := c.readPoints(rows)
	if err != nil {
		return err
	}
	instrument, keyHash := semconv.Instrument(header&instrumentMask), xxh3.Hash(key)
	var cell MetricCell
	var replicaRank uint64
	if len(c.replicaCells) > 0 {
		_, replicaRank = hashReplicaKey(key)
	}
	for rest := c.points; len(rest) > 0; {
		var bucket MetricCell
		number := getCellNumber(rest[0].timeNanos, BucketNanos)
		for ; len(rest) > 0 && getCellNumber(rest[0].timeNanos, BucketNanos) == number; rest = rest[1:] {
			if replicaRank == 0 {
				bucket.addPoint(rest[0].streamPoint, &c.contexts[rest[0].contextIndex], instrument, keyHash, streams)
			} else {
				bucket.Add(&c.replicaCells[c.usedReplicaCellCount])
				c.usedReplicaCellCount++
			}
		}
		if header>>healthKeyShift != 0 {
			offset := c.healthOffsets.findSlot(uint64(healthKey)<<32 | uint64(uint32(number)))
			if *offset == 0 {
				*offset = c.health.addCell(&c.healthSlots, HealthMetrics, healthKey, number)
			}
			getCell[MetricCell](&c.health, *offset).Add(&bucket)
		}
		if header&metricsFlag == 0 {
			continue
		}
		cell.Add(&bucket)
		number = getCellNumber(number*BucketNanos, stepNanos)
		if len(rest) == 0 || rest[0].timeNanos >= (number+1)*stepNanos {
			c.metrics.addCell(number, Metrics.getSchema(), getFields(&cell))
			cell = MetricCell{}
		}
	}
	c.metrics.finishRow(key)
	return nil
}

func (c *MetricCell) addPoint(
	addedPoint streamPoint, export *exportState, instrument semconv.Instrument, keyHash uint64, streams *Streams,
) {
	switch export.kind {
	case gaugePoint:
		c.AddValue(addedPoint.value)
	case deltaPoint:
		c.AddIncrease(instrument, addedPoint.value, addedPoint.observations, int64(export.argument))
	default:
		export.streamIndex = streams.findState(keyHash^export.argument, export.streamIndex)
		previous, isKnown := streams.addPoint(export.streamIndex, addedPoint)
		if !isKnown {
			c.Count++
			return
		}
		// The sum of a distribution falls without a reset if observations are negative.
		if addedPoint.observations < previous.observations ||
			instrument == semconv.Counter && addedPoint.value < previous.value {
			previous.value, previous.observations = 0, 0
		}
		c.AddIncrease(instrument, addedPoint.value-previous.value, addedPoint.observations-previous.observations,
			(addedPoint.timeNanos-previous.timeNanos)/1e6)
	}
}
