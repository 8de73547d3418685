package summary

import (
	"iter"
	"math/bits"

	"github.com/epochstore/epochstore/internal/model"
)

// Tables is a set of tables. The values are stored on disk.
type Tables uint16

// The tables, named after their fields in Summary.
const (
	Activity Tables = 1 << iota
	Spans           // Summary.Requests and Summary.Calls.
	Peers
	HealthMetrics
	Operations
	Templates
	Instances
	Metrics
	TableCount = iota

	// Health is the tables that are small enough to read for every service.
	Health = Activity | Spans | Peers | HealthMetrics
	// AllTables is every table.
	AllTables Tables = 1<<TableCount - 1
	// MetricTables is the tables whose cells also depend on the points of the preceding LookbackNanos.
	MetricTables = HealthMetrics | Metrics
)

// WithSentPoints, in the tables of Build, selects the rules of release 0.5.0: every row of metrics is a point, each
// order of the attributes of a resource or scope is another process, and semconv.DescribeMetricIn050 applies. It is no table.
const WithSentPoints Tables = 1 << 14

// All yields each table of the set, in ascending order.
func (t Tables) All() iter.Seq[Tables] {
	return func(yield func(Tables) bool) {
		for rest := t; rest != 0 && yield(rest&-rest); {
			rest &= rest - 1
		}
	}
}

// GetIndex returns the number, below TableCount, of a single table.
func (t Tables) GetIndex() int { return bits.TrailingZeros16(uint16(t)) }

// GetSignalTables returns the tables to which the records of signal contribute.
func GetSignalTables(signal model.Signal) Tables {
	switch signal {
	case model.Traces:
		return Activity | Instances | Spans | Peers | Operations
	case model.Logs:
		return Activity | Instances | Templates
	default:
		return Activity | Instances | MetricTables
	}
}

// schema describes the cells and limits of a table. keys.go defines the classes and groups of its keys.
type schema struct {
	fieldCount int
	isMetric   bool // The cell is a MetricCell.
	maxGroups  int  // In one class.
	maxKeys    int  // In one group.
}

func newSchema[Cell any](maxGroups, maxKeys int) schema {
	_, isMetric := any(new(Cell)).(*MetricCell)
	return schema{len(getFields(new(Cell))), isMetric, maxGroups, maxKeys}
}

// schemas is indexed by Tables.GetIndex.
var schemas = [TableCount]schema{
	newSchema[ActivityCell](1, 1),
	newSchema[SpanCell](1, 1),
	newSchema[int64](1000, 16),
	newSchema[MetricCell](200, 200),
	newSchema[SpanCell](500, 500),
	newSchema[int64](200, 100),
	newSchema[InstanceCell](200, 2000),
	newSchema[MetricCell](1000, 500),
}

func (t Tables) getSchema() *schema { return &schemas[t.GetIndex()] }
