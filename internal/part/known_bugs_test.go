package part

import (
	"fmt"
	"os"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// Release 0.2.0 wrote the file by merging the two lines "line of service a" and a structured line of service b, out of
// blocks whose other rows were in a later time partition.
func TestBodiesThatRelease020ReplacedAreRestored(t *testing.T) {
	const expected = "line of service a"
	data, err := os.ReadFile("testdata/merged-by-0.2.0.part")
	checkNoError(t, err)
	rows := readBlocks(t, mergeFiles(t, MergeOptions{}, File{Data: data})...)[0]
	if template := rows.FindColumn(block.ColumnTemplate, block.String).GetRowBytes(0); string(template) != expected {
		t.Fatalf("template=%q, expected %q", template, expected)
	}
	var violation error
	if body := rows.FindColumn(block.ColumnBody, block.String).GetRowBytes(0); string(body) != expected {
		violation = fmt.Errorf("body=%q, expected %q", body, expected)
	}
	knownbugtest.ExpectFailure(t, "bodies_replaced_by_0_2_0", violation)
}
