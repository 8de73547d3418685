package shard

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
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

func TestStreamStaysAnonymousOnceItsSenderStatesTheDerivedSource(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	for index := range uint64(2) {
		metadata := Metadata{IsAnonymous: index == 0, IsDeclared: true, Sequence: index + 1, DeliveryID: index + 1}
		cluster.mustSend(t, newTestBatch(metadata, "a", time.Duration(index)*time.Second))
	}
	leader := cluster.leader.replica
	history, err := DecodeHistory(History{Base: leader.base, Headers: leader.headers}.Encode())
	if err == nil {
		history, err = DecodeHistory(History{Base: history.Base.Advance(history.Headers, leader.table.Index)}.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	if stream := history.Base.Streams[testStream]; !stream.IsAnonymous {
		t.Errorf("stream=%+v, expected IsAnonymous", stream)
	}
}

func TestSpillMarksAnAnonymousStreamUnlessItIsClosed(t *testing.T) {
	stream := &Stream{Key: testStream, IsDeclared: true, IsAnonymous: true, Services: []ServiceProgress{{Name: "a"}}}
	table := &Table{Streams: map[model.StreamKey]*Stream{testStream: stream}}
	spills := []Spill{{BeforeTime: 1, BeforeTick: 1, IsPerSignal: true}}
	for _, stream.IsClosed = range []bool{false, true} {
		if transfers := table.markForgottenOrigins(spills, nil, 1, 1); (len(transfers) == 0) != stream.IsClosed {
			t.Errorf("is_closed=%t gives transfers=%+v", stream.IsClosed, transfers)
		}
	}
}

func TestSpillAwaitsANamedStreamUnlessAnAnonymousOneCarriesItsServices(t *testing.T) {
	for service, expected := range map[string]bool{"a": false, "b": true} {
		named := &Stream{Key: testStream, FirstIndex: 1, IsDeclared: true, Services: []ServiceProgress{{Name: "a"}}}
		anonymous := &Stream{
			Key: testStream, FirstIndex: 2, IsDeclared: true, IsAnonymous: true, Services: []ServiceProgress{{Name: service}},
		}
		anonymous.Key.Session = "later"
		table := &Table{Streams: map[model.StreamKey]*Stream{named.Key: named, anonymous.Key: anonymous}}
		if isAwaited := table.findAwaitedStreams(true); isAwaited[named] != expected || isAwaited[anonymous] {
			t.Errorf("service=%q gives is_awaited=%v, expected %t for the named stream", service, isAwaited, expected)
		}
	}
}

func TestHeaderlessBatchesTakeNoSequenceNumbers(t *testing.T) {
	// A number is a numbered batch, "h" one without headers, and "!" marks a gap. "=" marks the retry of the batch
	// with that number. The cluster is upgraded at "upgrade", or else at the start.
	for steps, expected := range map[string]string{
		"1 h !3 2 h 3":                `""=3 "@anonymous"=2`,
		"h h 1 h !3 2 flush 3 h":      `""=4 "@numbered"=3`,
		"h 1 2 spill 3 h 4":           `""=2 "@numbered"=4`,
		"h 1 spill h 2 flush spill 3": `"@numbered"=3`,
		"1 h spill h 2":               `""=2 "@anonymous"=2`,
		"1 spill h 2":                 `""=2 "@anonymous"=1`,
		"1 spill flush h 2":           `""=2 "@anonymous"=1`,
		"h spill 1 h":                 `""=2 "@numbered"=1`,
		"h spill h 1":                 `""=2 "@numbered"=1`,
		"1 spill 2":                   `""=2`,
		"1 2":                         `""=2`,

		"1 2 upgrade h =1 !4 3 h =2 4":                      `""=4 "@numbered"=4`,
		"1 2 upgrade h flush =2 3":                          `""=3 "@numbered"=3`,
		"1 2 spill upgrade h 3":                             `""=3 "@numbered"=3`,
		"1 2 upgrade h spill 3":                             `"@numbered"=3`,
		"1 2 upgrade h spill flush h spill h flush !4 3 =1": `""=5 "@numbered"=3`,
		"1 upgrade 2 h 3":                                   `""=3 "@anonymous"=1`,
		"h h h upgrade h !2 1 2 h":                          `""=5 "@numbered"=2`,
		"h h upgrade h":                                     `""=3`,
	} {
		cluster, numberedBatches := newTestCluster(t), map[uint64]testBatch{}
		if !strings.Contains(steps, "upgrade") {
			cluster.raiseVersion()
		}
		for index, step := range strings.Fields(steps) {
			switch step {
			case "upgrade":
				cluster.raiseVersion()
				continue
			case "flush":
				cluster.flushAndRelease(t)
				cluster.replaceLeader()
				continue
			case "spill":
				cluster.spillStreams(t)
				continue
			}
			sequence, _ := strconv.ParseUint(strings.TrimLeft(step, "!="), 10, 64)
			batch := newTestBatch(Metadata{Sequence: sequence, IsAnonymous: sequence == 0}, "a", time.Duration(index))
			if step[0] == '=' {
				batch = numberedBatches[sequence]
			}
			numberedBatches[sequence] = batch
			for _, isRetry := range []bool{step[0] == '=', true} {
				receipt, err := cluster.send(t, batch)
				if (err != nil) != (step[0] == '!') || err == nil && receipt.IsDuplicate != isRetry {
					t.Errorf("steps=%q index=%d: receipt=%+v error=%v", steps, index, receipt, err)
				}
			}
		}
		var words []string
		for key, stream := range cluster.leader.replica.table.Streams {
			words = append(words, fmt.Sprintf("%q=%d", key.Session, stream.Sequence))
		}
		if slices.Sort(words); strings.Join(words, " ") != expected {
			t.Errorf("steps=%q: sequences are %s, expected %s", steps, words, expected)
		}
	}
}
