package project_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"
	"go.yaml.in/yaml/v3"
)

func TestAlertsFireWhileTheirConditionsHold(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	if err := yaml.Unmarshal([]byte(readFile(t, filepath.Join(rootDirectory, "deploy/alerts.yaml"))), &file); err != nil {
		t.Fatal(err)
	}
	expressions := map[string]string{}
	for _, rule := range file.Groups[0].Rules {
		expressions[rule.Alert] = rule.Expr
	}
	const firstNode, secondNode = `{job="store",instance="a"}`, `{job="store",instance="b"}`
	const catalogUp = "epochstore_catalog_up" + firstNode + " 1x120\n epochstore_catalog_up" + secondNode + " 1x120\n "
	// Each case has the series of a faulty and of a healthy node, for 2 hours.
	for alert, series := range map[string][2]string{
		"EpochstoreIngestRefused": {
			`epochstore_ingest_refusals_total{code="unavailable"} 0+60x120`,
			"epochstore_ingest_refusals_total 0+1x120\n epochstore_ingest_batches_total 0+1000x120",
		},
		"EpochstoreDamagedObjects":       {"epochstore_damaged_objects 1x120", "epochstore_damaged_objects 1 0x120"},
		"EpochstoreCredentialsFailing":   {"epochstore_credentials_failing 1x120", "epochstore_credentials_failing 0x120"},
		"EpochstoreAuditFailing":         {"epochstore_audit_failing 1x120", "epochstore_audit_failing 0x120"},
		"EpochstoreIdentityProviderDown": {"epochstore_identity_provider_up 0x120", "epochstore_identity_provider_up 1x120"},
		"EpochstoreScrapeFailing": {
			"epochstore_catalog_up" + firstNode + " 1x120\n up" + secondNode + " 0x120",
			catalogUp + "up" + secondNode + " 1x120\n " + `up{job="other",instance="b"} 0x120`,
		},
		"EpochstoreObjectStoreUnset": {
			catalogUp + "epochstore_object_store_up" + firstNode + " 1x120",
			catalogUp + `epochstore_tier_files{job="store",instance="a",tier="cold"} 0x120`,
		},
	} {
		for index, expected := range []string{"{} 1", ""} {
			t.Run(fmt.Sprint(alert, index), func(t *testing.T) {
				promqltest.RunTest(t, fmt.Sprintf("load 1m\n %s\n\neval instant at 2h count(%s)\n %s\n",
					series[index], expressions[alert], expected), promqltest.NewTestEngine(t, false, 0, 10_000))
			})
		}
	}
}
