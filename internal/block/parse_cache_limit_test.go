package block

import (
	"fmt"
	"testing"
)

func TestParseCachesShareABudget(t *testing.T) {
	const budgetBytes = 1 << 20
	LimitParseCaches(budgetBytes)
	defer LimitParseCaches(0)
	lengths := NewParseCache(64<<20, func(data []byte) int { return len(data) })
	for number := range 100_000 {
		lengths.Get(fmt.Append(nil, number))
	}
	if lengths.sizeBytes == 0 || lengths.sizeBytes > budgetBytes/2 {
		t.Errorf("size_bytes=%d, expected a share of budget_bytes=%d", lengths.sizeBytes, budgetBytes)
	}
}
