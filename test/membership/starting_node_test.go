package membership

import (
	"net/http"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
)

// The last node keeps its copy of the catalog, and routes the batches to shard leaders that have none.
func TestLeaderWithoutTheCatalogContinuesANumberedStream(t *testing.T) {
	c := startCluster(t, "", "catalog", "catalog", "catalog", "hot", "hot", "hot", "warm")
	catalogNodes, hotNodes, receiver := c.nodes[:3], c.nodes[3:6], c.nodes[6]
	connection := receiver.connect()
	const headerlessCount, sequenceCount = 2, 4
	sources := []string{"host-with-sdk", "host-without-sdk"}
	for range headerlessCount {
		body := formatLog(sources[0], time.Now())
		c.waitForSuccess(func() error {
			_, err := connection.Call(t.Context(), http.MethodPost, "/v1/logs", body, nil)
			return err
		})
	}
	sendBatches := func(sequence uint64) {
		for _, source := range sources {
			recordTime := time.Now()
			batch := client.Batch{
				StreamKey: client.StreamKey{Signal: client.Logs, Source: source}, Sequence: sequence,
				Payload: client.Payload{Body: convertLogsToProtobuf(t, formatLog(source, recordTime)), Watermark: recordTime},
			}
			c.waitForSuccess(func() error {
				_, err := connection.SendBatch(t.Context(), batch)
				if client.HasStatus(err, http.StatusConflict) {
					t.Fatalf("source=%s sequence=%d: %v", source, sequence, err)
				}
				return err
			})
		}
	}
	sendBatches(1)
	killNodes(catalogNodes...)
	killNodes(hotNodes...)
	for _, member := range hotNodes {
		member.start()
	}
	sendBatches(2)
	sendBatches(3)
	for _, member := range catalogNodes {
		member.start()
	}
	c.waitUntilReady(c.nodes...)
	sendBatches(sequenceCount)
	c.waitForRowCount(receiver, headerlessCount+sequenceCount*len(sources))
}

func convertLogsToProtobuf(t *testing.T, body []byte) []byte {
	logs, err := new(plog.JSONUnmarshaler).UnmarshalLogs(body)
	requireSuccess(t, err)
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	requireSuccess(t, err)
	return encoded
}
