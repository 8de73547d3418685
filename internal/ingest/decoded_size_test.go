package ingest

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestLeaderRefusesABatchThatItsFlushCouldNotHold(t *testing.T) {
	const resourceBytes = 16 << 20
	wrap := func(fieldNumber int, contents []byte) []byte {
		return wire.AppendDelimitedField(nil, fieldNumber, contents)
	}
	resource := wrap(1, block.AppendKeyValue(nil, 1, "dump", block.NewString(string(make([]byte, resourceBytes)))))
	for name, testCase := range map[string]struct {
		scopeCount, rowCount, dayCount int
		expectedCode                   model.Code
	}{
		"few origins":           {2, 1, 1, ""},
		"many origins":          {10, 1, 1, model.CodeTooLarge},
		"origin in many blocks": {1, 500_000, 1, model.CodeTooLarge},
		"origin on two days":    {1, 10, 2, ""},
		"origin on many days":   {1, 1, 20, model.CodeTooLarge},
	} {
		rows := wrap(2, nil)
		for day := 1; day < testCase.dayCount; day++ {
			recordTime := time.Now().Add(-time.Duration(day) * model.Day).UnixNano()
			rows = append(rows, wrap(2, wire.AppendFixed64Field(nil, 1, uint64(recordTime)))...)
		}
		scopes := bytes.Repeat(wrap(2, bytes.Repeat(rows, testCase.rowCount)), testCase.scopeCount)
		body := wrap(1, append(resource, scopes...))
		controller := admission.NewController(admission.Options{MemoryBytes: 400 << 20})
		service := NewService(Options{
			Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(), Admission: controller,
		})
		ctx, ticket := controller.Start(t.Context(), admission.Ingest, "tenant")
		stream := model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}
		batch, err := service.decode(ctx, ticket, &routedBatch{Metadata: shard.Metadata{Stream: stream}, Body: body})
		if err == nil {
			err = batch.RefusalIfNew
		} else {
			t.Errorf("%s: error=%v, expected a batch that can be a duplicate", name, err)
		}
		if ticket.Finish(); getCode(err) != testCase.expectedCode {
			t.Errorf("%s: error=%v, expected code=%q", name, err, testCase.expectedCode)
		}
		if _, err := otlp.Decode(body, otlp.Options{Signal: model.Logs, ReceiveTime: 1}); err != nil {
			t.Errorf("%s: the replay of an acknowledged batch has error=%v", name, err)
		}
	}
}
