package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"time"
)

// exportRange exceeds the tier ages of a test cluster, so that an export reads every tier.
const exportRange = 90 * time.Second

// readExport exports one stream twice in a random format. The JSON Lines format also gives the stream's totals.
func (w *workload) readExport(send sender, pinnedSnapshot *snapshot) {
	signal, format := pickRandom(signals), pickRandom([]string{"jsonl", "csv", "parquet"})
	streamName, from := pinnedSnapshot.sampledSource+"/"+signal, pinnedSnapshot.SealedAt.Add(-exportRange).UnixNano()
	exportRequest := buildRead(pinnedSnapshot, "export", http.MethodPost, "/api/v1/export?format="+format,
		encodeJSON(object{
			"signal": signal, "start": formatTime(from),
			"end":    formatTime(pinnedSnapshot.SealedAt.Add(time.Hour).UnixNano()),
			"filter": []object{{"field": "source", "op": "=", "value": pinnedSnapshot.sampledSource}},
		}))
	exportRequest.parse = func(historyEvent *event, _ http.Header, body []byte) error {
		if format != "jsonl" {
			return nil
		}
		var exportedTotals totals
		for line := range bytes.Lines(body) {
			var row object
			if err := json.Unmarshal(line, &row); err != nil {
				return err
			}
			serial, _ := row[getSerialField(signal)].(float64)
			exportedTotals = totals{exportedTotals.Count + 1, exportedTotals.SerialSum + int64(serial)}
		}
		historyEvent.Observation = &observation{
			Suffix: streamName, From: from, Totals: map[string]totals{streamName: exportedTotals},
		}
		return nil
	}
	send(exportRequest)
	send(exportRequest)
}
