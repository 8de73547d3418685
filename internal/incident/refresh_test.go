package incident

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestIndexIsRefreshedUntilItsIncidentsExpire(t *testing.T) {
	changes, refreshCount := newTransaction(), 0
	changes.LastID, changes.cursor.Time = 1, changes.now.UnixNano()
	for range 100 {
		changes.advanceTime(model.Day)
		if changes.refreshIndex(3*model.Day, 31*model.Day); changes.isRefreshed {
			refreshCount, changes.cursor.Time, changes.isRefreshed = refreshCount+1, changes.now.UnixNano(), false
		}
	}
	if refreshCount != 10 {
		t.Errorf("refresh_count=%d, expected one in 3 days for 30 days", refreshCount)
	}
}
