package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
)

// After eight worse faults, the sample that the delay of fees selects has too few slow requests of notification.
func TestAnalyzeFindsASmallDelayThatASharedSampleOmits(t *testing.T) {
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 12) {
		hop, seller := data.drawHop("notification", 2, 0), data.IntN(100)
		hop.attributes = blocktest.Row{"attr.seller.id": fmt.Sprint("seller-", seller)}
		if seconds > -330 && seller == 0 {
			hop.ownMillis += 100
		}
		data.addRequest(seconds, data.drawHop("fees", 4, 0), hop)
	}
	var expectedCauses []string
	for index := range 8 {
		service := fmt.Sprint("failing-", index)
		for seconds := range data.generateTimes(-900, 0, 2) {
			data.addRequest(seconds, data.drawHop(service, 4, selectValue(seconds > -300, 0.5, 0)))
		}
		expectedCauses = append(expectedCauses, service+" service map[]")
	}
	expectedCauses = append(expectedCauses, "notification attribute map[seller.id:seller-0]")
	checkCauses(t, data.analyze(t, Request{}), strings.Join(expectedCauses, "; "))
}
