package summary

import "sync/atomic"

// keyTable shares the text of keys between decoded summaries. Every minute and host of a service repeats the same keys,
// which would otherwise be half of the memory of a summary and most of the time to decode it.
//
// It is a two-way set-associative cache without locks, and holds at most 80 MB.
type keyTable [1 << 18]atomic.Pointer[internedKey]

const maxInternedKeyBytes = 256

type internedKey struct {
	id   uint64
	text string
}

var internedKeys keyTable

func (t *keyTable) find(id uint64) *internedKey {
	for way := range uint64(2) {
		if found := t[(id^way)%uint64(len(t))].Load(); found != nil && found.id == id {
			return found
		}
	}
	return nil
}

func (t *keyTable) contains(id uint64) bool { return t.find(id) != nil }

// intern returns key as a string. id is its hash.
func (t *keyTable) intern(id uint64, key []byte) string {
	// The table is shared by all tenants, so equal hashes are not enough.
	if found := t.find(id); found != nil && found.text == string(key) {
		return found.text
	}
	text := string(key)
	if len(text) <= maxInternedKeyBytes {
		slot := id % uint64(len(t))
		if t[slot].Load() != nil && t[slot^1].Load() == nil {
			slot ^= 1
		}
		t[slot].Store(&internedKey{id, text})
	}
	return text
}
