package shard

import (
	"encoding/hex"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestDecodeHistoryVersion1(t *testing.T) {
	// The table after the header of newTestEntry at index 1.
	encoded, err := hex.DecodeString("013854010100000101740173017801040106020026880efeff0d01011d3201002402016114050162140500")
	if err != nil {
		t.Fatal(err)
	}
	history, err := DecodeHistory(encoded)
	if err != nil {
		t.Fatal(err)
	}
	header := newTestEntry().header
	header.Index = 1
	if difference := cmp.Diff(NewTable().Advance([]*Header{header}, 1), history.Base, cmp.AllowUnexported(Table{}, Stream{})); difference != "" {
		t.Errorf("the table differs from the expected one:\n%s", difference)
	}
}
