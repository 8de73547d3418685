package upgrade_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestOvertakingBatchOfAContainerStaysOutOfTheUnnamedStream(t *testing.T) {
	lockFixturePorts(t)
	directory := t.TempDir()
	runTar(t, "-xzf", "testdata/0.2.0-gateway.tar.gz", "-C", directory)
	cluster, _ := devclustertest.Start(t, devcluster.Options{Directory: directory}, configuration)
	store, err := client.New(client.Options{URLs: cluster.ListURLs(), SequenceGapTimeout: time.Nanosecond})
	requireSuccess(t, err)
	defer store.Close()
	sendBatch := func(session, resourceKey string, sequence uint64, recordTime int64) error {
		body, err := otlp.ConvertJSON(model.Logs, fmt.Appendf(nil, `{"resourceLogs":[{"resource":{"attributes":[`+
			`{"key":%q,"value":{"stringValue":"a"}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d"}]}]}]}`,
			resourceKey, recordTime))
		requireSuccess(t, err)
		_, err = store.SendBatch(t.Context(), client.Batch{
			StreamKey: client.StreamKey{Signal: client.Logs, Session: session}, Payload: client.Payload{Body: body},
			Sequence: sequence,
		})
		return err
	}
	requireSuccess(t, sendBatch("new", "service.name", 1, 0))
	if err := sendBatch("new", "container.id", 2, 0); !client.IsSequenceGap(err) {
		t.Errorf("sequence=2 of another sender has error=%v before its first batch, expected a gap", err)
	}
	// The last epoch of the fixture is from 07:22. A sender of release 0.2.0 whose clock was ahead can have had this time.
	oldTime := time.Date(2027, time.January, 8, 7, 50, 0, 0, time.UTC)
	requireSuccess(t, sendBatch("old", "service.name", 1, oldTime.UnixNano()))
	if err := sendBatch("old", "container.id", 2, 0); !client.IsSequenceGap(err) {
		t.Errorf("sequence=2 of another sender has error=%v beside an old stream, expected a gap", err)
	}
}
