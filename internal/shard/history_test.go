package shard

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	decodedData, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		t.Fatal(err)
	}
	return decodedData
}

func formatOrigins(origins *RunList) (words []string) {
	for run := range origins.merge().RunsAfter(0) {
		for origin := range run.Origins() {
			words = append(words, fmt.Sprintf("%s/%s@%d", origin.Service, origin.Instance, origin.NewestTime))
		}
	}
	return words
}

func TestDecodeReleasedHistories(t *testing.T) {
	testCases := []struct {
		encoded  string
		expected []string
	}{
		{
			"013854010100000101740173017801040106020026880efeff0d01011d3201002402016114050162140500",
			[]string{"s 6 0 [a/@0 b/@0]"},
		},
		{`0295037401040000040174077370696c6c65640000010101008080a0bbd29df1fa3119090ca8f6f4d932120000003e010080
			01016180b8f09aad9df1fa31000174056167656e7400000102010080a0debce79e013e15090cc8b4f6ee3212003a4e000950
			10d8ae9cc29e09004004686f737400000003010080b0bdfdb19f013d15090cd893b7b93212000142320400019f10e88ddd8c
			9f09005009407368617265642d3000000404010080c09cbefc0554150910e8f2f783a02e120000003e0100015410f8ec9dd7
			9f2e26000402051dae7000000080f8d1b8cea0f1fa31ffef85da2c82c8afa02501ffcffbfec6a0013600d00d093001016101
			8090fffb9c9ef1fa31`, []string{
			"@shared-0 1 1800000040000000000 [a/@1800000040000000000]",
			"agent 1 1800000020000000000 []",
			"host 2 1800000050000000000 [a/host@1800000050000000000]",
		}},
	}
	for _, testCase := range testCases {
		history, err := DecodeHistory(decodeHex(t, testCase.encoded))
		if err == nil { // A flush writes the headers of old log entries in the current version.
			history, err = DecodeHistory(history.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
		var actual []string
		table := history.Base.Advance(history.Headers, math.MaxUint64)
		for _, stream := range slices.SortedFunc(maps.Values(table.Streams), CompareStreams) {
			actual = append(
				actual,
				fmt.Sprintf(
					"%s %d %d %s",
					stream.Key.Source,
					stream.Sequence,
					stream.Watermark,
					formatOrigins(stream.Origins),
				),
			)
		}
		if difference := cmp.Diff(testCase.expected, actual); difference != "" {
			t.Errorf("the streams of version=%s differ:\n%s", testCase.encoded[:2], difference)
		}
	}
}

func TestDecodeEntryVersion1(t *testing.T) {
	actual, err := decodeEntry(decodeHex(t, `
		0104626f64790308000174017301780105070502880ef30d14d6ffffffffffffffff01e5ffffffffffffffff011d02016101
		62010000000000000000000200000000000000000004040202d00f080c`))
	if err != nil {
		t.Fatal(err)
	}
	if origins := formatOrigins(newRunList(1, actual.header.Origins)); len(origins) != 2 {
		t.Errorf("origins=%q, expected one for each of 2 services", origins)
	}
	expected := newTestEntry()
	expected.header.Delivery, expected.header.Origins = 0, actual.header.Origins
	if difference := cmp.Diff(expected, actual, cmp.AllowUnexported(entry{})); difference != "" {
		t.Errorf("the entry differs:\n%s", difference)
	}
}

func TestConvertedOriginHasNoPause(t *testing.T) {
	origin := newSourceOrigin(testStream, false, "ledger", testStartTime, testStartTime+int64(7*time.Minute))
	if !origin.IsContinuous(origin.NewestTime) {
		t.Errorf("origin=%+v has a pause, expected the bound of an origin without any", origin)
	}
}

// A replica that stopped early replays the old batches that the others have in their old table.
func TestConversionIsIndependentOfTheFlushedIndex(t *testing.T) {
	var headers []*Header
	for index, service := range []string{"a", "b", "a", "a"} {
		start := testStartTime + int64(index)*int64(time.Minute)
		builder, times := progress.NewBuilder(), model.TimeRange{Start: start, End: start + int64(time.Second)}
		builder.Add(newSourceOrigin(testStream, false, service, times.Start, times.End-1))
		headers = append(headers, &Header{
			Index: uint64(index + 1), Stream: testStream, Times: times, ReceiveTime: times.End,
			Services: []string{service}, Origins: builder.Finish(),
		})
	}
	stream := NewTable().Advance(headers, uint64(len(headers))).Streams[testStream]
	for run := range stream.Origins.merge().RunsAfter(0) {
		for origin := range run.Origins() {
			service := stream.FindService(string(origin.Service))
			expected := newSourceOrigin(testStream, false, service.Name, service.FirstTime, stream.Watermark)
			if origin.Progress != expected.Progress {
				t.Errorf("service=%s has progress=%+v, expected %+v", service.Name, origin.Progress, expected.Progress)
			}
		}
	}
}
