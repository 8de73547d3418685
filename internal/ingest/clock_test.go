package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestLogWithoutATimestampGetsTheClusterTime(t *testing.T) {
	logs := plog.NewLogs()
	logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr("body")
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		name          string
		clusterOffset time.Duration // From the leader's clock. Zero is an unknown cluster time.
		expectedCode  model.Code
		spoolDuration time.Duration // Since an agent received the batch.
	}{
		{"slow leader", 500 * model.Day, "", 0},
		{"fast leader", -3 * time.Hour, "", 0},
		{"unknown cluster time", 0, model.CodeUnavailable, 0},
		{"cluster time past retention", -500 * model.Day, model.CodeUnavailable, 0},
		{"delivered late by an agent", time.Hour, "", 5 * time.Hour},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			state, clock := catalog.NewState(), new(model.ClusterClock)
			state.Apply(1, catalog.EncodeCommand(catalog.Command{Initialize: &catalog.InitializeCommand{
				Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: time.Now().UnixNano(),
			}}))
			if testCase.clusterOffset != 0 {
				clock.SetTime(time.Now().Add(testCase.clusterOffset).UnixNano())
			}
			service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state, Clock: clock})
			metadata := shard.Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}}
			ctx, ticket := admission.Start(t.Context(), admission.Ingest, "tenant")
			defer ticket.Finish()
			sentBatch := &routedBatch{Metadata: metadata, Body: body}
			if testCase.spoolDuration != 0 {
				sentBatch.ReceiveTime = clock.GetTime().Add(-testCase.spoolDuration).UnixNano()
			}
			forwardedBatch, err := decodeRoutedBatch(appendRoutedBatch(nil, sentBatch))
			if err != nil {
				t.Fatal(err)
			}
			batch, err := service.decode(ctx, ticket, forwardedBatch)
			if getCode(err) != testCase.expectedCode {
				t.Fatalf("error=%v, expected code=%q", err, testCase.expectedCode)
			}
			if err != nil {
				return
			}
			offset := time.Until(time.Unix(0, batch.GetBlock().GetTimes()[0])).Round(time.Hour)
			if expected := testCase.clusterOffset - testCase.spoolDuration; offset != expected {
				t.Errorf("the record has time offset=%s, expected %s", offset, expected)
			}
		})
	}
}

// decodeLogAt decodes one log record of tenant on a leader whose catalog has its clocks at catalogTime.
func decodeLogAt(t *testing.T, tenant string, recordTime, catalogTime time.Time, clock *model.ClusterClock) error {
	state := catalog.NewState()
	for index, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{
			Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: catalogTime.UnixNano(),
		}},
		{SetRetention: &catalog.RetentionPolicy{Default: 400 * model.Day}},
	} {
		if result := state.Apply(uint64(index+1), catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state, Clock: clock})
	body := wire.AppendFixed64Field(nil, 1, uint64(recordTime.UnixNano()))
	for _, fieldNumber := range []int{2, 2, 1} {
		body = wire.AppendDelimitedField(nil, fieldNumber, body)
	}
	ctx, ticket := admission.Start(t.Context(), admission.Ingest, tenant)
	defer ticket.Finish()
	stream := model.StreamKey{Tenant: tenant, Source: "host", Signal: model.Logs}
	batch, err := service.decode(ctx, ticket, &routedBatch{Metadata: shard.Metadata{Stream: stream}, Body: body})
	if err == nil && batch.Counts.RejectedCount > 0 {
		return model.Errorf(model.CodeInvalidArgument, "%s", batch.Counts.RejectedMessage)
	}
	return err
}

func TestSlowLeaderRejectsNoCurrentRecordAfterDowntime(t *testing.T) {
	shutdownTime, clock := time.Now(), &model.ClusterClock{}
	currentTime := shutdownTime.Add(3 * time.Hour)
	if err := decodeLogAt(t, "tenant", currentTime, shutdownTime, clock); getCode(err) != model.CodeUnavailable {
		t.Errorf("without the cluster time, error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	clock.SetTime(currentTime.UnixNano())
	if err := decodeLogAt(t, "tenant", currentTime, shutdownTime, clock); err != nil {
		t.Errorf("with the cluster time, error=%v", err)
	}
}

func TestBatchThatRetentionWouldDeleteIsNotAcknowledged(t *testing.T) {
	now, clock := time.Now(), &model.ClusterClock{}
	clock.SetTime(now.UnixNano())
	for _, tenant := range []string{InternalTenantPrefix + "results", "tenant"} {
		for lag, expected := range map[time.Duration]model.Code{300 * model.Day: "", 500 * model.Day: model.CodeUnavailable} {
			if err := decodeLogAt(t, tenant, now, now.Add(lag), clock); getCode(err) != expected {
				t.Errorf("tenant=%q lag=%s: error=%v, expected code=%q", tenant, lag, err, expected)
			}
		}
	}
}

func TestFastLeaderRejectsARecordThatIsOverAnHourAhead(t *testing.T) {
	clusterTime, clock := time.Now().Add(-3*time.Hour), &model.ClusterClock{}
	clock.SetTime(clusterTime.UnixNano())
	for offset, expected := range map[time.Duration]model.Code{
		50 * time.Minute: "", 3 * time.Hour: model.CodeInvalidArgument,
	} {
		if err := decodeLogAt(t, "tenant", clusterTime.Add(offset), clusterTime, clock); getCode(err) != expected {
			t.Errorf("offset=%s: error=%v, expected code=%q", offset, err, expected)
		}
	}
}

func TestSteppedClockCountsUntilALaterReadingContradictsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 3 * time.Hour
		clock := &model.ClusterClock{}
		clock.SetTime(time.Now().UnixNano())
		clock.SetTime(time.Now().Add(-step).UnixNano()) // From before the step.
		time.Sleep(time.Minute)
		if offset := time.Until(time.Unix(0, clock.GetUpperBound())); offset != 0 {
			t.Errorf("before a second reading, the upper bound has offset=%s, expected 0", offset)
		}
		clock.SetTime(time.Now().Add(-step).UnixNano()) // Only this node's clock has stepped.
		if offset := time.Until(time.Unix(0, clock.GetUpperBound())); offset != -step {
			t.Errorf("after a second reading, the upper bound has offset=%s, expected %s", offset, -step)
		}
	})
}
