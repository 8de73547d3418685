// Package replay is a load of senders that keep their batches, with the checks of a cluster that is restored under it.
package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// MaxLostTime is the longest time by which a restore point may precede the loss of a healthy cluster.
	MaxLostTime = 5 * time.Minute

	batchInterval  = 100 * time.Millisecond
	reportInterval = 3 * time.Second
	retryTimeout   = 2 * time.Minute
	maxGroupCount  = 10_000
	reportTenant   = "numbered"
)

// Load has one sender of each kind, and stores reports. A violation fails its test.
type Load struct {
	Transport http.RoundTripper // Default: TCP.

	t       *testing.T
	senders []*sender
	reports []storedReport
}

type storedReport struct {
	client.Investigation
	acknowledgedAt time.Time
}

// NewLoad returns a Load that has sent nothing.
func NewLoad(t *testing.T) *Load {
	load := &Load{t: t}
	for _, kind := range senderKinds {
		load.senders = append(load.senders, &sender{senderKind: kind})
	}
	return load
}

// useTenant fails the test if use fails.
func (l *Load) useTenant(urls []string, tenant string, use func(*client.Client) error) {
	connection, err := client.New(client.Options{
		URLs: urls, Tenant: tenant, RetryTimeout: retryTimeout, MaxBackoff: time.Second, Transport: l.Transport,
	})
	if err == nil {
		defer connection.Close()
		err = use(connection)
	}
	if err != nil {
		l.t.Errorf("tenant=%s: %v", tenant, err)
	}
}

func (l *Load) visitSenders(urls []string, visit func(*sender, *client.Client) error) {
	var group sync.WaitGroup
	for _, s := range l.senders {
		group.Go(func() {
			l.useTenant(urls, s.name, func(connection *client.Client) error { return visit(s, connection) })
		})
	}
	group.Wait()
}

// Start sends new batches and stores reports until stop is called.
func (l *Load) Start(urls []string) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	repeat := func(interval time.Duration, step func() error) error {
		for admission.Sleep(ctx, interval) == nil {
			if err := step(); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	}
	var group sync.WaitGroup
	group.Go(func() {
		l.visitSenders(urls, func(s *sender, connection *client.Client) error {
			return repeat(batchInterval, func() error { return s.sendNewBatch(ctx, connection) })
		})
	})
	group.Go(func() {
		l.useTenant(urls, reportTenant, func(connection *client.Client) error {
			return repeat(reportInterval, func() error {
				result, err := connection.Investigate(ctx, client.InvestigationRequest{})
				if err == nil {
					l.reports = append(l.reports, storedReport{result, time.Now()})
				}
				return err
			})
		})
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

func (s *sender) sendNewBatch(ctx context.Context, connection *client.Client) error {
	if s.maxBatchCount != 0 && len(s.batches) == s.maxBatchCount {
		return nil
	}
	if err := s.addBatch(); err != nil {
		return err
	}
	_, err := connection.SendBatch(ctx, s.batches[len(s.batches)-1])
	if err == nil {
		s.acknowledgedAt = append(s.acknowledgedAt, time.Now())
	}
	return err
}

// Restore restores the empty cluster at urls from one whose backups succeeded until lossTime. It checks that the
// result has a prefix of each sender, resends all batches, and checks that each is then stored once.
func (l *Load) Restore(urls []string, lossTime time.Time) {
	ctx := l.t.Context()
	var result client.RestoreResult
	l.useTenant(urls, reportTenant, func(connection *client.Client) (err error) {
		if result, err = connection.RestoreCatalog(ctx, ""); err != nil {
			return err
		}
		return l.checkReports(connection, result.RestorePoint)
	})
	lostTime := lossTime.Sub(result.RestorePoint)
	if l.t.Logf("restored file_count=%d with lost_time=%s", result.Files, lostTime); lostTime > MaxLostTime {
		l.t.Fatalf("expected lost_time to be at most %s", MaxLostTime)
	}
	l.visitSenders(urls, func(s *sender, connection *client.Client) error {
		restoredCount, err := s.readPrefix(ctx, connection)
		if err != nil {
			return err
		}
		minCount := sort.Search(len(s.acknowledgedAt), func(index int) bool {
			return !s.acknowledgedAt[index].Before(result.RestorePoint)
		})
		l.t.Logf("tenant=%s has restored_count=%d of batch_count=%d", s.name, restoredCount, len(s.batches))
		if restoredCount < minCount {
			return fmt.Errorf("batch_count=%d were acknowledged before the restore point", minCount)
		}
		return s.resendBatches(ctx, connection, restoredCount)
	})
}

// checkReports forgets the reports from pointTime on.
func (l *Load) checkReports(connection *client.Client, pointTime time.Time) error {
	for index, expected := range l.reports {
		if !expected.acknowledgedAt.Before(pointTime) {
			l.reports = l.reports[:index]
			break
		}
		actual, err := connection.GetInvestigation(l.t.Context(), expected.ID)
		if err != nil || string(actual.Body) != string(expected.Body) {
			return fmt.Errorf("report id=%s has body=%s, expected %s: %w", expected.ID, actual.Body, expected.Body, err)
		}
	}
	l.t.Logf("restored report_count=%d", len(l.reports))
	return nil
}

func (s *sender) resendBatches(ctx context.Context, connection *client.Client, restoredCount int) error {
	var commitTokens []string
	s.acknowledgedAt = nil
	for index, batch := range s.batches {
		acknowledgement, err := connection.SendBatch(ctx, batch)
		if err != nil {
			return fmt.Errorf("resend batch=%d: %w", index+1, err)
		}
		// A first attempt can be a duplicate too, after a failover. The count of rows shows whether it was stored.
		if index < restoredCount && !acknowledgement.IsDuplicate || acknowledgement.RejectedCount != 0 {
			return fmt.Errorf("the resend of batch=%d has acknowledgement=%+v", index+1, acknowledgement)
		}
		s.acknowledgedAt, commitTokens = append(s.acknowledgedAt, time.Now()), append(commitTokens,
			acknowledgement.CommitToken)
	}
	storedCount, err := s.readPrefix(ctx, connection, commitTokens[max(len(commitTokens)-1, 0):]...)
	if err == nil && storedCount != len(s.batches) {
		return fmt.Errorf("stored_count=%d after the resends, expected %d", storedCount, len(s.batches))
	}
	return err
}

// readPrefix returns the number of batches in a new snapshot. It fails unless those are the first ones, each is whole
// and stored once, and the stream has the sequence and the watermark of the last.
func (s *sender) readPrefix(ctx context.Context, connection *client.Client, commitTokens ...string) (int, error) {
	snapshot, err := connection.CreateSnapshot(ctx, commitTokens...)
	if err != nil {
		return 0, err
	}
	result, err := connection.Query(ctx, client.QueryRequest{
		Snapshot: snapshot.ID, Signal: client.Logs, GroupBy: []string{"attr." + numberAttribute},
		Aggregates: []client.Aggregate{{Op: "count"}}, Limit: maxGroupCount,
	})
	if err != nil {
		return 0, err
	}
	recordCounts := map[string]string{}
	for _, data := range result.Rows {
		var row client.AggregateRow
		if err := json.Unmarshal(data, &row); err != nil {
			return 0, err
		}
		for _, number := range row.Group {
			recordCounts[fmt.Sprint(number)] = fmt.Sprint(row.Values[0])
		}
	}
	batchCount := len(result.Rows)
	for number := 1; number <= batchCount; number++ {
		if count := recordCounts[fmt.Sprint(number)]; count != fmt.Sprint(recordsPerBatch) {
			return 0, fmt.Errorf("batch=%d of %d has record_count=%q, expected %d", number, batchCount, count, recordsPerBatch)
		}
	}
	if !s.isNumbered || batchCount == 0 {
		return batchCount, nil
	}
	streams, err := connection.ListCoverage(ctx, snapshot.ID, client.CoverageFilter{})
	if last := s.batches[batchCount-1]; err == nil &&
		(len(streams) != 1 || streams[0].Sequence != last.Sequence || !streams[0].Watermark.Equal(last.Watermark)) {
		return 0, fmt.Errorf("streams=%+v, expected sequence=%d and watermark=%s", streams, last.Sequence, last.Watermark)
	}
	return batchCount, err
}
