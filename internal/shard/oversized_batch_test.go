package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOversizedBatchIsADuplicateOrRefused(t *testing.T) {
	refusal := model.Errorf(model.CodeTooLarge, "the decoded batch is too large")
	for name, metadata := range map[string]Metadata{"content": {}, "ID": {BatchID: "a"}, "number": {Sequence: 1}} {
		cluster := newTestCluster(t)
		source := newTestBatch(metadata, strings.Repeat("a", discardedChunkBytes), time.Second, 2*time.Second)
		sendOversized := func(source testBatch) (Receipt, error) {
			payload := cluster.decodeBatch(source).entry.payload
			return cluster.leader.replica.manager.Append(t.Context(), 0, func() (*Batch, error) {
				return DecodeOversizedBatch(&source.Metadata, payload, payload.Body, refusal)
			})
		}
		if _, err := sendOversized(source); !model.HasCode(err, model.CodeTooLarge) {
			t.Errorf("%s: the first attempt has error=%v, expected code=%s", name, err, model.CodeTooLarge)
		}
		if cluster.mustSend(t, source).IsDuplicate {
			t.Errorf("%s: a refused batch makes a later attempt a duplicate", name)
		}
		for range 2 {
			if receipt, err := sendOversized(source); err != nil || !receipt.IsDuplicate {
				t.Errorf("%s: the retry has receipt=%+v error=%v, expected a duplicate", name, receipt, err)
			}
			cluster.flushAndRelease(t)
		}
		source.body += "b"
		if _, err := sendOversized(source); !model.HasCode(err, model.CodeTooLarge) {
			t.Errorf("%s: another payload has error=%v, expected code=%s", name, err, model.CodeTooLarge)
		}
	}
}
