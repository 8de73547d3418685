package shard

import "context"

// visitRange is visitAll, but decodes only the entries (after, through] if most of the undecoded ones precede them.
// After the loss of a leader, the newest rows thus do not wait until its successor has decoded the whole memtable.
func (m *memtable) visitRange(ctx context.Context, after, through uint64, visit func([]Rows) error) error {
	indexes, isSeparate := m.listSeparateEntries(after, through)
	if !isSeparate {
		return m.visitAll(ctx, after, through, visit)
	}
	separate := memtable{log: m.log, spares: m.spares, manager: m.manager}
	separate.reset(after)
	for _, index := range indexes {
		separate.add(queuedEntry{index: index}, true)
	}
	return separate.visitAll(ctx, after, through, visit)
}

// listSeparateEntries returns the entries with rows in (after, through], if that range lies in one segment and follows
// more undecoded entries than it has.
func (m *memtable) listSeparateEntries(after, through uint64) (indexes []uint64, isSeparate bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments {
		first, end := s.countQueued(after), s.countQueued(through)
		if s.after <= after && through <= s.through && first > end-first && s.queued[end-first].records == nil {
			for _, queuedEntry := range s.queued[first:end] {
				indexes = append(indexes, queuedEntry.index)
			}
			return indexes, true
		}
	}
	return nil, false
}
