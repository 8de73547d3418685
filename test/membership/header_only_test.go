package membership

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

// formatMarker returns the text of a batch. An odd sequence has a body that followers can omit, and that is too small
// to be compressed. An even one has a body that all voters get.
func formatMarker(sequence uint64) string {
	return fmt.Sprintf("marker-%d-%s", sequence, strings.Repeat(".", int(sequence%2)*1024))
}

func (n *node) hasInLog(text string) bool {
	return slices.ContainsFunc(n.listFiles("raft/*.wal"), func(path string) bool {
		contents, _ := os.ReadFile(path) // The node can have renamed the file.
		return bytes.Contains(contents, []byte(text))
	})
}

// headerOnlyCluster has two flushed batches, and unflushed ones through lastSequence. Only holders have the payload of the
// batch before the last.
type headerOnlyCluster struct {
	*cluster
	observer             *node
	holders, headerNodes []*node
	start                time.Time
	lastSequence         uint64
}

func (c *headerOnlyCluster) send(sequence uint64) (isDuplicate bool) {
	return c.sendNumberedText(c.observer, sequence, c.start, formatMarker(sequence))
}

func startHeaderOnlyCluster(t *testing.T) *headerOnlyCluster {
	c := &headerOnlyCluster{start: time.Now().Add(-warmAge), lastSequence: 2, cluster: startCluster(t,
		"cluster: {flush_interval: 1h, replacement_delay: 1h}",
		append(slices.Repeat([]string{"catalog,warm"}, 3), slices.Repeat([]string{"hot"}, 5)...)...)}
	c.observer = c.nodes[0]
	voters := c.nodes[3:]
	c.waitForStatus(c.observer, func(status client.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(shard client.ShardStatus) bool { return len(shard.Voters) != 5 })
	})
	c.send(1)
	c.send(2)
	c.compact(c.observer)
	c.waitUntil("two voters have only the header of a batch", func() bool {
		c.lastSequence += 2
		c.send(c.lastSequence - 1)
		c.send(c.lastSequence)
		c.holders, c.headerNodes = nil, nil
		for _, voter := range voters {
			c.waitUntil("the voter has the last batch", func() bool { return voter.hasInLog(formatMarker(c.lastSequence)) })
			if voter.hasInLog(formatMarker(c.lastSequence - 1)) {
				c.holders = append(c.holders, voter)
			} else {
				c.headerNodes = append(c.headerNodes, voter)
			}
		}
		return len(c.headerNodes) == 2
	})
	return c
}

func TestBatchOutlastsAllItsHoldersIfEachLossIsRepaired(t *testing.T) {
	c := startHeaderOnlyCluster(t)
	for _, lost := range [][]*node{c.holders[:2], c.holders[2:]} {
		killNodes(lost...)
		c.waitForRowCount(c.observer, int(c.lastSequence))
		c.replaceNodes(lost...)
	}
	c.compact(c.observer)
	c.waitForRowCount(c.observer, int(c.lastSequence))
}

func TestResendOfABatchWhoseHeaderAloneSurvivesIsStored(t *testing.T) {
	c := startHeaderOnlyCluster(t)
	killNodes(c.holders...)
	c.waitUntilDown(c.observer, c.holders...)
	preview := c.recoverWithout(c.observer, c.holders...)
	if !slices.ContainsFunc(preview.Gaps, func(gap client.RecoveryGap) bool { return !gap.Start.After(c.start.Add(3)) }) {
		t.Errorf("gaps=%+v, expected one from time=%s", preview.Gaps, c.start)
	}
	c.waitForRowCount(c.observer, 2)
	for _, storedCount := range []uint64{2, c.lastSequence} {
		for sequence := uint64(1); sequence <= c.lastSequence; sequence++ {
			if isDuplicate := c.send(sequence); isDuplicate != (sequence <= storedCount) {
				t.Errorf("the resend of sequence=%d has is_duplicate=%t at stored_count=%d", sequence, isDuplicate, storedCount)
			}
		}
	}
	c.replaceNodes(c.holders...)
	c.compact(c.observer)
	c.waitForRowCount(c.observer, int(c.lastSequence))
}

func TestRecoveryBesideOneHolderKeepsTheLog(t *testing.T) {
	c := startHeaderOnlyCluster(t)
	lost := slices.Concat(c.holders[1:], c.headerNodes[:1])
	killNodes(lost...)
	c.waitUntilDown(c.observer, lost...)
	hasAllPayloads := true // The holders can have changed between the batches.
	for sequence := uint64(3); sequence < c.lastSequence; sequence += 2 {
		marker := formatMarker(sequence)
		hasAllPayloads = hasAllPayloads && (c.holders[0].hasInLog(marker) || c.headerNodes[1].hasInLog(marker))
	}
	c.recoverWithout(c.observer, lost...)
	if isDuplicate := c.send(3); isDuplicate != hasAllPayloads {
		t.Errorf("the resend has is_duplicate=%t, expected %t", isDuplicate, hasAllPayloads)
	}
	if hasAllPayloads {
		c.waitForRowCount(c.observer, int(c.lastSequence))
	}
}
