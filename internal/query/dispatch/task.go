package dispatch

import (
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// TaskMethod includes the version of the task and response formats, which docs/formats/query-tasks.md describes.
const TaskMethod = "query.task.v2"

// Kind selects the operation of a Task.
type Kind uint8

// The task kinds. The values are sent between nodes.
const (
	KindAggregate Kind = iota
	KindFindFirstTimes
	KindListRecords
	KindScan
	KindListServices
	KindReadSlice
)

// Task is the work of one node for one request.
type Task struct {
	Kind   Kind              `cbor:"1,keyasint"`
	Tenant string            `cbor:"2,keyasint"`
	Units  UnitList          `cbor:"3,keyasint"`
	Ranges []model.TimeRange `cbor:"4,keyasint"` // Sorted and disjoint. Only KindAggregate has more than one.
	Shape  []byte            `cbor:"5,keyasint"`
	Page   kernel.Page       `cbor:"6,keyasint"`
	// The options of a scan.
	ResponseBytes int64 `cbor:"7,keyasint,omitempty"` // If positive, the size at which it starts no further chunk.
	IsSerial      bool  `cbor:"8,keyasint,omitempty"` // It reads one chunk at a time.
}

// Response is the result of a task for some of its units.
type Response struct {
	Units   []Unit
	Payload []byte
}
