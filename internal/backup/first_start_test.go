package backup

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/redact"
)

// createCluster is newPointCluster with the check of the bucket that `admin init` makes.
func createCluster(ctx context.Context, t *testing.T, objects *objstore.Client, id uint64) pointCluster {
	c := newPointCluster(t, objects, id)
	c.state.Backups.AwaitsRestore = c.CanHaveBackup(ctx)
	return c
}

func (c pointCluster) expectWrites(isAccepted bool) {
	c.t.Helper()
	if err := c.state.CheckRestore(); (err == nil) != isAccepted {
		c.t.Fatalf("CheckRestore returned error=%v, expected is_accepted=%t", err, isAccepted)
	}
}

func (c pointCluster) backUpEntry() {
	c.uploadPart(c.flushEntry())
	_, err := c.WriteNow(c.t.Context())
	requireSuccess(c.t, err)
}

// startFilteredObjectStore passes a request to the simulator unless intercept returns true.
func startFilteredObjectStore(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) *objstore.Client {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			simulator.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	objects, err := objstore.New(objstore.Options{URL: server.URL, RetryTimeout: time.Second})
	requireSuccess(t, err)
	return objects
}

func TestNewClusterTakesWritesOnlyAfterItsRestore(t *testing.T) {
	objects := startReliableObjectStore(t)
	original := createCluster(t.Context(), t, objects, 1)
	original.expectWrites(true)
	original.backUpEntry()

	restored := createCluster(t.Context(), t, objects, 2)
	requireSuccess(t, restored.resolveFirstStart(t.Context()))
	restored.expectWrites(false)
	if _, err := restored.WriteNow(t.Context()); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("WriteNow before the restore returned error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	restored.syncLeaders = func() error {
		restored.expectWrites(false)
		return nil
	}
	_, err := restored.Restore(t.Context(), "")
	requireSuccess(t, err)
	restored.expectWrites(true)

	unrelated := createCluster(t.Context(), t, objects, 3)
	unrelated.expectWrites(false)
	requireSuccess(t, AcceptWrites(t.Context(), unrelated))
	unrelated.expectWrites(true)
}

func TestInterruptedRestoreEndsTheWaitByItself(t *testing.T) {
	objects := startReliableObjectStore(t)
	newPointCluster(t, objects, 1).backUpEntry()
	restored := createCluster(t.Context(), t, objects, 2)
	restored.expectWrites(false)
	ctx, cancel := context.WithCancel(t.Context())
	restored.afterImport = cancel
	if _, err := restored.Restore(ctx, ""); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	restored.expectWrites(false)
	requireSuccess(t, restored.resolveFirstStart(t.Context()))
	restored.expectWrites(true)
	if len(restored.restoredTables) != 1 {
		t.Errorf("tables=%q, expected those of the backup", restored.restoredTables)
	}
}

func TestNewClusterAwaitsABackupThatListingsLack(t *testing.T) {
	var isStale atomic.Bool
	objects := startFilteredObjectStore(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.Path, listingMarkerPrefix) {
			isStale.Store(false)
		}
		isHidden := isStale.Load() && request.URL.Query().Has("list-type")
		if isHidden {
			_, _ = writer.Write([]byte("<ListBucketResult></ListBucketResult>"))
		}
		return isHidden
	})
	original := newPointCluster(t, objects, 1)
	original.backUpEntry()
	isStale.Store(true)
	restored := createCluster(t.Context(), t, objects, 2)
	requireSuccess(t, restored.resolveFirstStart(t.Context()))
	restored.expectWrites(false)

	requireSuccess(t, objects.Delete(t.Context(), original.lastWritten.getKey()))
	requireSuccess(t, restored.resolveFirstStart(t.Context()))
	restored.expectWrites(true)
}

func TestNewClusterTakesWritesOnceAnEmptyBucketAnswers(t *testing.T) {
	var isUp atomic.Bool
	objects := startFilteredObjectStore(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		if isUp.Load() {
			return false
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	c := createCluster(t.Context(), t, objects, 1)
	if err := c.resolveFirstStart(t.Context()); err == nil {
		t.Error("the check of a bucket that is down succeeded")
	}
	c.expectWrites(false)
	isUp.Store(true)
	c.RunFirstStart(t.Context(), func() bool { return true }, slog.Default())
	c.expectWrites(true)
}

func (c pointCluster) addIncidents(tenant string) {
	entry, after := c.reservePart(), c.state.GetShard(0).FlushedIndex
	entry.Segments[0].Tenant = catalog.IncidentTenantPrefix + tenant
	requireSuccess(c.t, c.commit(catalog.Command{Flush: &catalog.FlushCommand{
		Log: model.LogRange{After: after, Through: after + 1}, Part: &entry,
	}}))
	c.uploadPart(c.state.FindCoveragePart(0, after))
}

func TestRestoreRefusesABackupThatOverlapsTheStateOfTheCluster(t *testing.T) {
	for name, addState := range map[string]func(c pointCluster, tenant string){
		"incidents": pointCluster.addIncidents,
		"redaction rules": func(c pointCluster, tenant string) {
			requireSuccess(t, c.commit(catalog.Command{SetRedaction: &catalog.SetRedactionCommand{
				Tenant: tenant, Rules: []redact.Rule{{Luhn: true}}, Key: redact.NewKey(),
			}}))
		},
		"rule file": func(c pointCluster, tenant string) {
			requireSuccess(t, c.commit(catalog.Command{SetRuleFile: &catalog.RuleFile{
				Tenant: tenant, Name: "alerts", Content: []byte{byte(c.state.GetCluster().ID)},
			}}))
		},
	} {
		objects := startReliableObjectStore(t)
		original := newPointCluster(t, objects, 1)
		addState(original, "payments")
		requireSuccess(t, original.Write(t.Context())) // Rules need a backup even without records.

		overlapping := newPointCluster(t, objects, 2)
		addState(overlapping, "payments")
		_, err := overlapping.Restore(t.Context(), "")
		if !model.HasCode(err, model.CodeConflict) || !strings.Contains(err.Error(), name) ||
			overlapping.state.CountImports() > 0 {
			t.Errorf("%s: error=%v, expected a conflict without an import", name, err)
		}
		requireSuccess(t, original.Write(t.Context())) // The refused restore has left no marker.

		disjoint := newPointCluster(t, objects, 3)
		addState(disjoint, "payroll")
		_, err = disjoint.Restore(t.Context(), "")
		requireSuccess(t, err)
	}
}
