package investigate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeMergesADependencyWithItsExporterInOneZone(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 4) {
		hop := data.drawHop("payments", 4, selectValue(seconds > -300, 0.03, 0))
		call := newHTTPSpan("SELECT", semconv.KindClient, hop.status)
		call["attr.db.system"] = "postgresql"
		data.addSpan(hop.testInstance, data.addRequest(seconds, hop), call, seconds+0.001, seconds+0.005)
	}
	for index := range 2 {
		zone := blocktest.Row{"resource.cloud.availability_zone": fmt.Sprint("zone-", index)}
		for seconds := -1200.0; seconds < 0; seconds += 15 {
			data.addRow(model.Metrics, testInstance{service: "postgres-exporter", index: index, resource: zone},
				seconds,
				blocktest.Row{"name": "pg_up", "value": selectValue(index == 0 && seconds > -300, 0.0, 1)})
		}
	}
	if result := data.analyze(t, Request{}); result.Verdict != report.VerdictCauseFound {
		t.Errorf("verdict=%s summary=%q, expected a cause", result.Verdict, result.Summary)
	}
}

// pinCounter pins a snapshot without an epoch, which makes an investigation panic.
type pinCounter struct {
	Snapshots
	pinCount int
}

func (p *pinCounter) RunPinned(
	ctx context.Context, _ string, read func(context.Context, catalog.Snapshot) error,
) (pinID string, err error) {
	defer admission.RecoverPanic(&err)
	p.pinCount++
	pinID = "pin" // It is also the result after a panic.
	return pinID, read(ctx, catalog.Snapshot{})
}

func (p *pinCounter) Release(context.Context, string, string) error {
	p.pinCount--
	return nil
}

func TestInvestigateReleasesItsPinAfterAPanic(t *testing.T) {
	snapshots := &pinCounter{}
	service := NewService(ServiceOptions{Engine: newTelemetry().newEngine(), Snapshots: snapshots})
	if _, err := service.Investigate(t.Context(), testTenant, Request{}); err == nil || snapshots.pinCount != 0 {
		t.Errorf("err=%v pin_count=%d, expected an error and no pin", err, snapshots.pinCount)
	}
}

func TestAnalyzeUsesTheSameCopyOfAResentSpanInAnyRowOrder(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-600, 0, 6) {
		hop := data.drawHop("checkout", 6, selectValue(seconds > -240, 0.6, 0))
		hop.status = selectValue(hop.index%3 == 0, hop.status, 200)
		hop.resource = blocktest.Row{"resource.cloud.availability_zone": fmt.Sprint("zone-", hop.index%3)}
		resentSpan := maps.Clone(data.addRequest(seconds, hop))
		delete(resentSpan, "resource.cloud.availability_zone")
		data.rows[model.Traces] = append(data.rows[model.Traces], resentSpan)
	}
	for range 2 {
		checkCauses(t, data.analyze(t, Request{}), "checkout attribute map[cloud.availability_zone:zone-0]")
		slices.Reverse(data.rows[model.Traces])
	}
}
