package shard

import (
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
)

func TestDigestYieldsTheSourceAndKeyOfVersion1(t *testing.T) {
	c := &fakeCluster{reporter: t}
	decodeBatch := func(source string) *Batch {
		return c.decodeBatch(testBatch{
			Metadata: Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: source, Signal: model.Logs}},
			body:     strings.Repeat("x", 40_000), recordTimes: []int64{testStartTime + 1}, receiveTime: testStartTime,
		})
	}
	original, retry := decodeBatch("@shared-1"), decodeBatch("@shared-2")
	if expected := xxh3.Hash(retry.entry.payload.Body); retry.digest.Lo != expected {
		t.Errorf("routing_hash=%x, expected %x", retry.digest.Lo, expected)
	}
	if key := retry.hashContentKey(original.entry.header.Stream); key != original.entry.contentKey {
		t.Errorf("content_key=%x, expected %x", key, original.entry.contentKey)
	}
}
