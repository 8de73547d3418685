package node

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
)

func TestMemorySharesLeaveSlackAndMatchTheDocumentation(t *testing.T) {
	const minSlackPercent = 12
	shares := []int{
		poolPercent, memtablePercent, rollupPercent, partCachePercent + lookupPercent, queryCachePercent,
		coverageCachePercent + findingCachePercent + manifestCachePercent + batchIndexCachePercent,
	}
	slackPercent := runtimeMemoryPercent
	for _, percent := range shares {
		slackPercent -= percent
	}
	if slackPercent < minSlackPercent {
		t.Errorf("the shares leave slack_percent=%d of Go's memory limit, expected %d", slackPercent, minSlackPercent)
	}
	page, err := os.ReadFile("../../docs/overload.md")
	if err != nil {
		t.Fatal(err)
	}
	var documentedPercents []int
	for _, row := range regexp.MustCompile(`(?m)^\| (\d+)% \|`).FindAllSubmatch(page, -1) {
		percent, _ := strconv.Atoi(string(row[1]))
		documentedPercents = append(documentedPercents, percent)
	}
	shares = append(shares, slackPercent, 100-runtimeMemoryPercent)
	if !slices.Equal(documentedPercents, shares) {
		t.Errorf("docs/overload.md lists percents=%v, expected %v", documentedPercents, shares)
	}
}
