package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAnonymousBatchSpeaksOnlyForItself(t *testing.T) {
	anonymous, declaring := Metadata{IsAnonymous: true}, Metadata{IsDeclared: true, Watermark: testStartTime + 1e12}
	anonymousDeclaring := declaring
	anonymousDeclaring.IsAnonymous = true
	for _, testCase := range []struct {
		name     string
		batches  []Metadata
		expected string // Of each stream: its session, IsDeclared, IsClosed, and IsClosed of each origin.
	}{
		{"watermark", []Metadata{anonymous, anonymousDeclaring}, `"" false false [false]`},
		{"closure", []Metadata{anonymous, {IsAnonymous: true, IsClosed: true}}, `"" false false [true]`},
		{"closure of a gateway", []Metadata{{IsAnonymous: true, IsShared: true, IsClosed: true}}, `"" false true [false]`},
		{
			"beside a named sender's watermark", []Metadata{declaring, anonymous},
			`"" true false [], "@anonymous" false false [false]`,
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newTestCluster(t)
			for index, metadata := range testCase.batches {
				if metadata.IsShared {
					metadata.Stream = testStream
					metadata.Stream.Source = SelectSharedSource(0, 1)
				}
				metadata.DeliveryID = uint64(index + 1)
				cluster.mustSend(t, newTestBatch(metadata, "a", time.Duration(index)*time.Second))
			}
			leader := cluster.leader.replica
			table := leader.base.Advance(leader.headers, leader.table.Index)
			var words []string
			for _, stream := range slices.SortedFunc(maps.Values(table.Streams), CompareStreams) {
				var closures []bool
				for run := range stream.Origins.merge().RunsAfter(0) {
					for origin := range run.Origins() {
						closures = append(closures, origin.IsClosed)
					}
				}
				words = append(words,
					fmt.Sprintf("%q %t %t %v", stream.Key.Session, stream.IsDeclared, stream.IsClosed, closures))
			}
			if actual := strings.Join(words, ", "); actual != testCase.expected {
				t.Errorf("streams are %s, expected %s", actual, testCase.expected)
			}
		})
	}
}
