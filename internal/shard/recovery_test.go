package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestSkippedSequencesSurviveTheEncodingOfHeadersAndTables(t *testing.T) {
	key, history := model.StreamKey{Tenant: "tenant", Source: "host"}, History{Base: NewTable()}
	for index, sequence := range []uint64{3, 4, 7} {
		history.Headers = append(history.Headers,
			&Header{Index: uint64(index + 1), Stream: key, Sequence: sequence, SkipsSequences: sequence != 4})
	}
	history, err := DecodeHistory(history.Encode())
	if err != nil {
		t.Fatal(err)
	}
	table, err := decodeTable(history.Base.Advance(history.Headers, 3).EncodeForBackup())
	if err != nil {
		t.Fatal(err)
	}
	for sequence, expected := range []bool{false, true, true, false, false, true, true, false, false} {
		if actual := table.Streams[key].hasSkipped(uint64(sequence)); actual != expected {
			t.Errorf("hasSkipped(%d) = %t, expected %t", sequence, actual, expected)
		}
	}
}
