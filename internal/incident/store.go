package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/recordlog"
)

const (
	maxQueuedCount = 4096
	// maxActiveCount bounds the incidents of a tenant that are in memory, and that alerts can join.
	maxActiveCount = 256
	commitTimeout  = 15 * time.Second
	// validationInterval bounds the time for which a node that missed a change of the owner serves an old version.
	validationInterval = 500 * time.Millisecond
)

// index is the record of a tenant's stream. The incidents that a commit changes are its attachments.
type index struct {
	LastID        int
	ActiveIDs     []int
	EvictionCount int   // While it stays the same, so does every incident that is not active.
	ChangedAt     int64 `json:",omitempty"` // Unix nanoseconds, if the record only repeats an earlier one.
}

// version is a tenant's incidents after one commit. It is immutable.
type version struct {
	index
	cursor recordlog.Cursor
	active map[int]*state
}

// transaction is the next version while operations build it.
type transaction struct {
	version
	now         time.Time
	isChanged   map[int]bool
	isRefreshed bool // See refreshIndex.
}

// edit returns a copy of current that the commit stores.
func (t *transaction) edit(current *state) *state {
	if !t.isChanged[current.ID] {
		t.isChanged[current.ID], t.active[current.ID] = true, current.clone()
	}
	t.active[current.ID].UpdatedAt = t.now
	return t.active[current.ID]
}

func (t *transaction) createIncident() *state {
	t.LastID++
	return t.edit(&state{ID: t.LastID, CreatedAt: t.now})
}

// listActive returns the active incidents that have not been merged, the newest first.
func (v *version) listActive() []*state {
	incidents := slices.SortedFunc(maps.Values(v.active), func(a, b *state) int { return b.ID - a.ID })
	return slices.DeleteFunc(incidents, func(current *state) bool { return current.MergedInto != 0 })
}

// evictIncidents removes those that no alert can join any more, and then the least recently changed.
func (t *transaction) evictIncidents() {
	for position, current := range slices.SortedFunc(maps.Values(t.active), func(a, b *state) int { return b.UpdatedAt.Compare(a.UpdatedAt) }) {
		isIdle := t.now.Sub(current.UpdatedAt) > joinWindow && current.DueAt.IsZero() &&
			!slices.ContainsFunc(current.Alerts, func(alert alertState) bool { return alert.isRecent(t.now) })
		if isIdle || position >= maxActiveCount {
			delete(t.active, current.ID)
			t.EvictionCount++
		}
	}
	t.ActiveIDs = slices.Sorted(maps.Keys(t.active))
}

// operation is a change that waits for a commit. If apply fails, it has changed nothing.
type operation struct {
	apply  func(context.Context, *transaction) error
	done   chan struct{} // Closed once the following fields are set.
	result *version
	err    error
}

// tenantStore has the incidents of one tenant on its owner. Concurrent operations share commits.
type tenantStore struct {
	*Service
	tenant         string
	tenantJobSlots *semaphore.Weighted

	mutex       sync.Mutex
	queue       []*operation
	isDraining  bool
	current     *version // Nil if the record log can have a newer one.
	validatedAt time.Time
	jobs        map[int]*job // By incident.
}

func (s *tenantStore) getStream() recordlog.Stream {
	return recordlog.Stream{Tenant: catalog.IncidentTenantPrefix + s.tenant, Name: "index"}
}

func formatRecordName(id int) string { return fmt.Sprintf("incident-%010d", id) }

// getVersion returns a version with every acknowledged change.
func (s *tenantStore) getVersion(ctx context.Context) (*version, error) {
	s.mutex.Lock()
	current, age := s.current, time.Since(s.validatedAt)
	s.mutex.Unlock()
	if current != nil && age < validationInterval {
		return current, nil
	}
	return s.commit(ctx, func(context.Context, *transaction) error { return nil })
}

// commit runs apply after all earlier operations, and returns a durable version with its changes.
func (s *tenantStore) commit(ctx context.Context, apply func(context.Context, *transaction) error) (*version, error) {
	queued := &operation{apply: apply, done: make(chan struct{})}
	s.mutex.Lock()
	if len(s.queue) == maxQueuedCount {
		s.mutex.Unlock()
		return nil, model.Errorf(model.CodeRateLimited, "the tenant has %d queued changes of incidents", maxQueuedCount)
	}
	if s.queue = append(s.queue, queued); !s.isDraining {
		s.isDraining = true
		go s.drainQueue()
	}
	s.mutex.Unlock()
	if err := admission.WaitForClose(ctx, queued.done); err != nil {
		return nil, err
	}
	return queued.result, queued.err
}

func (s *tenantStore) drainQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		batch, base, startTime := s.queue, s.current, time.Now()
		needsValidation := startTime.Sub(s.validatedAt) >= validationInterval
		s.queue = nil
		s.mutex.Unlock()
		next, err := s.applyBatch(batch, base, needsValidation)
		s.mutex.Lock()
		if s.current = next; needsValidation || next != base {
			s.validatedAt = startTime
		}
		for _, queued := range batch {
			queued.result, queued.err = next, cmp.Or(err, queued.err)
			close(queued.done)
		}
	}
	s.isDraining = false
}

// applyBatch returns nil with an error.
func (s *tenantStore) applyBatch(batch []*operation, base *version, needsValidation bool) (_ *version, err error) {
	defer admission.RecoverPanic(&err)
	ctx, finish := s.startWork(s.tenant, commitTimeout)
	defer finish()
	if base == nil || needsValidation {
		if base, err = s.loadVersion(ctx, base); err != nil {
			return nil, err
		}
	}
	t := &transaction{version: *base, now: s.getTime(), isChanged: map[int]bool{}}
	t.active = maps.Clone(base.active)
	for _, queued := range batch {
		queued.err = queued.apply(ctx, t)
	}
	if len(t.isChanged) == 0 && !t.isRefreshed {
		return base, nil
	}
	stored := map[int]*state{}
	for id := range t.isChanged {
		stored[id], t.ChangedAt = t.active[id], 0
	}
	if t.evictIncidents(); t.isRefreshed {
		maps.Copy(stored, t.active)
	}
	attachments := map[string][]byte{}
	for id, current := range stored {
		if attachments[formatRecordName(id)], err = json.Marshal(current); err != nil {
			return nil, err
		}
	}
	body, _ := json.Marshal(t.index) // It has only integers.
	t.cursor, err = s.options.Log.Append(ctx, s.getStream(), base.cursor, body, attachments)
	if err == nil && t.EvictionCount != base.EvictionCount { // Those are read from the newest epoch.
		err = s.options.Log.Sync(ctx, s.getStream())
	}
	if err != nil {
		return nil, model.Errorf(model.CodeUnavailable, "store the incident: %v", err)
	}
	return &t.version, nil
}

// loadVersion returns known, unless that is nil or the record log has a newer version.
func (s *tenantStore) loadVersion(ctx context.Context, known *version) (*version, error) {
	log, stream := s.options.Log, s.getStream()
	if known != nil {
		if last, err := log.ReadLast(ctx, stream); err != nil || last.Time <= known.cursor.Time {
			return known, err
		}
	}
	if err := log.Sync(ctx, stream); err != nil {
		return nil, err
	}
	last, err := log.ReadLast(ctx, stream)
	loaded := &version{cursor: last.Cursor, active: map[int]*state{}}
	if err != nil || last.Body == nil {
		return loaded, err
	}
	if err := json.Unmarshal(last.Body, &loaded.index); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return loaded, admission.ForEach(ctx, len(loaded.ActiveIDs), readConcurrency, func(ctx context.Context, position int) error {
		current, _, err := s.readRecord(ctx, loaded.ActiveIDs[position])
		mutex.Lock()
		defer mutex.Unlock()
		if current != nil {
			loaded.active[current.ID] = current
		}
		return err
	})
}

const readConcurrency = 8

// readRecord returns nil for an incident that has expired.
func (s *tenantStore) readRecord(ctx context.Context, id int) (result *state, sizeBytes int64, _ error) {
	const overheadBytes = 256
	record, err := s.options.Log.ReadLast(ctx, recordlog.Stream{Tenant: s.getStream().Tenant, Name: formatRecordName(id)})
	if err == nil && record.Body != nil {
		err = json.Unmarshal(record.Body, &result)
	}
	return result, int64(len(record.Body) + overheadBytes), err
}

type inactiveKey struct {
	tenant            string
	id, evictionCount int
}

// readIncident returns nil if source has no such incident.
func (s *tenantStore) readIncident(ctx context.Context, source *version, id int) (*state, error) {
	if current := source.active[id]; current != nil || id < 1 || id > source.LastID {
		return current, nil
	}
	return s.inactive.GetOrCompute(ctx, inactiveKey{s.tenant, id, source.EvictionCount},
		func(ctx context.Context) (*state, int64, error) { return s.readRecord(ctx, id) })
}

// resolveIncident follows merges.
func (s *tenantStore) resolveIncident(ctx context.Context, source *version, id int) (*state, error) {
	current, err := s.readIncident(ctx, source, id)
	switch {
	case err != nil:
		return nil, err
	case current == nil:
		return nil, model.Errorf(model.CodeNotFound, "incident id=%d does not exist", id)
	case current.MergedInto != 0:
		return s.resolveIncident(ctx, source, current.MergedInto)
	default:
		return current, nil
	}
}
