package tier

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/member"
)

type emptyCatalog struct{ member.Catalog }

func (emptyCatalog) State() *catalog.State { return catalog.NewState() }

func TestSearchForStoredRowsIsRefusedBesideTooManyOthers(t *testing.T) {
	store := &Store{Node: &member.Node{Catalog: emptyCatalog{}}, rowSearchSlots: newRowSearchSlots()}
	if err := store.rowSearchSlots.Acquire(t.Context(), "b", maxRowSearchCount); err != nil {
		t.Fatal(err)
	}
	_, err := store.FindStoredRows(t.Context(), blocktest.Build("a", model.Logs, blocktest.Row{"time": time.Unix(1, 0), "service": "a"}), RowQuery{})
	if err == nil || !model.AsError(err).IsRetryable() {
		t.Errorf("a search beside %d others has error=%v, expected a retryable one", maxRowSearchCount, err)
	}
}
