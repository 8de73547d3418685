package incident

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate"
)

func TestAnomalyAlertEndsOnlyAfterChecksWithTimelyData(t *testing.T) {
	// A check finds an anomaly, late data or health. The alert is then firing, resolved or absent.
	const checks, expected = "hahhhallllllhhhhhhhha", "-ffffffffffffffrrrr-f"
	alerts, actual := anomalyAlerts{}, ""
	for index, check := range checks {
		var anomalies []investigate.Anomaly
		if check == 'a' {
			anomalies = []investigate.Anomaly{{Service: "cart"}}
		}
		switch sent := alerts.applyCheck(anomalies, map[string]bool{"cart": check == 'l'}, time.Unix(int64(index), 0)); {
		case len(sent) == 0:
			actual += "-"
		case sent[0].EndsAt.IsZero():
			actual += "f"
		case sent[0].StartsAt.Unix() == 1:
			actual += "r"
		}
	}
	if actual != expected {
		t.Errorf("states=%s, expected %s", actual, expected)
	}
}
