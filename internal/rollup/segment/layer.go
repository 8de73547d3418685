package segment

import (
	"iter"
	"math/bits"

	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// ResolutionCount is the number of steps at which a table can be stored.
const ResolutionCount = 4

// A file has one entry for each service, layer and chunk, so a chunk trades repeated keys against bytes read in vain.
var resolutions = [ResolutionCount]struct{ stepNanos, chunkNanos int64 }{
	{summary.BucketNanos, summary.FiveMinuteNanos},
	{summary.MinuteNanos, 20 * summary.MinuteNanos},
	{summary.FiveMinuteNanos, 2 * summary.HourNanos},
	{summary.HourNanos, 24 * summary.HourNanos},
}

// Layer is one table at one resolution. The values are stored on disk.
type Layer uint8

// LayerCount exceeds every Layer.
const LayerCount = summary.TableCount * ResolutionCount

// GetTable returns the table of l.
func (l Layer) GetTable() summary.Tables { return 1 << (l / ResolutionCount) }

// GetStepNanos returns the length of a cell of l.
func (l Layer) GetStepNanos() int64 { return resolutions[l%ResolutionCount].stepNanos }

func (l Layer) getChunkNanos() int64 { return resolutions[l%ResolutionCount].chunkNanos }

// GetChunkCellCount returns the number of cells in a chunk of the layer that SelectLayers selects for stepNanos.
func GetChunkCellCount(stepNanos int64) int64 {
	resolution := resolutions[bits.TrailingZeros64(uint64(SelectLayers(summary.Activity, stepNanos)))]
	return resolution.chunkNanos / resolution.stepNanos
}

// Layers is a set of layers.
type Layers uint64

var (
	// StoredLayers is the layers that segments hold. The others are derived from rows on each read.
	StoredLayers = GetLayers(summary.AllTables &^ summary.Metrics)
	// FinestLayers has the finest stored layer of each table. Each other stored layer l is the sum of l-1.
	FinestLayers = SelectLayers(summary.AllTables, summary.BucketNanos) & StoredLayers
	// FileLayers lists the layers that share files. Without the fine ones, days of the coarse ones fit in one file.
	FileLayers = [...]Layers{
		FinestLayers,
		SelectLayers(summary.AllTables, summary.MinuteNanos) & StoredLayers,
		(SelectLayers(summary.AllTables, summary.FiveMinuteNanos) |
			SelectLayers(summary.AllTables, summary.HourNanos)) & StoredLayers,
	}
)

// GetLayers returns all layers of tables.
func GetLayers(tables summary.Tables) Layers {
	return SelectLayers(tables, summary.BucketNanos) * (1<<ResolutionCount - 1)
}

// SelectLayers returns the coarsest layer of each of tables whose step divides stepNanos.
func SelectLayers(tables summary.Tables, stepNanos int64) (layers Layers) {
	resolution := ResolutionCount - 1
	for resolution > 0 && stepNanos%resolutions[resolution].stepNanos != 0 {
		resolution--
	}
	for table := range tables.All() {
		layers |= 1 << (table.GetIndex()*ResolutionCount + resolution)
	}
	return layers
}

// GetFinestLayer returns the element of FinestLayers of a single stored table.
func GetFinestLayer(table summary.Tables) Layer { return Layer(table.GetIndex() * ResolutionCount) }

// Has reports whether l contains layer.
func (l Layers) Has(layer Layer) bool { return l>>layer&1 != 0 }

// All yields each layer of the set, in ascending order.
func (l Layers) All() iter.Seq[Layer] {
	return func(yield func(Layer) bool) {
		for rest := uint64(l) & (1<<LayerCount - 1); rest != 0 && yield(Layer(bits.TrailingZeros64(rest))); {
			rest &= rest - 1
		}
	}
}
