package consensus

import (
	"context"
	"fmt"
	"strings"
	"testing"
)

func TestLoopRunsWhileTheLogIsReadForALaggingFollower(t *testing.T) {
	c := startCluster(t, 3)
	_, follower, otherFollower := c.waitForRoles()
	c.waitForEntry(testGroup, "", follower, otherFollower)
	follower.stop()
	const entryBytes = maxMessageBytes / 8
	var data string
	for index := range 2 * maxInflightBytes / entryBytes {
		data = fmt.Sprint(index, strings.Repeat("x", entryBytes))
		c.commit(testGroup, data)
	}
	leader, _, _ := c.waitForRoles()
	loopErrors := make(chan error, 1)
	leader.disk.InterceptNextRead(func() {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout/3)
		defer cancel()
		_, err := callOnLoop(ctx, leader.host.Load(), func() bool { return true })
		loopErrors <- err
	})
	follower.start()
	c.waitForEntry(testGroup, data, follower)
	c.waitUntil("the leader has read its log", func() bool { return len(loopErrors) > 0 })
	if err := <-loopErrors; err != nil {
		t.Errorf("the loop ran no task during a read of the log: %v", err)
	}
}
