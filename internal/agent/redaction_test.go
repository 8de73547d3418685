package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestRequestsThatAreRefusedWithoutTheCurrentRules(t *testing.T) {
	for _, testCase := range []struct {
		name, savedTenant            string
		revisions                    []uint64 // Of acknowledgements. No fetch follows them.
		isRequired                   bool
		acceptsCard, acceptsOtherLog bool
	}{
		{name: "first start", acceptsCard: true, acceptsOtherLog: true},
		{name: "rules under an earlier key", savedTenant: `{"redaction": {"rules": [{"luhn": true}]}}`, acceptsOtherLog: true},
		{name: "first start with required rules", isRequired: true},
		{name: "tenant without rules", revisions: []uint64{0}, isRequired: true, acceptsCard: true, acceptsOtherLog: true},
		{name: "rules that are not fetched yet", revisions: []uint64{0, 7, 0}, acceptsOtherLog: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			directory := t.TempDir()
			if err := os.WriteFile(filepath.Join(directory, tenantFileName), []byte(testCase.savedTenant), 0o600); err != nil {
				t.Fatal(err)
			}
			rules := loadStoreTenant(directory, client.Options{}).rules
			rules.isRequired = testCase.isRequired
			for _, revision := range testCase.revisions {
				if err := rules.observeRevision(revision); err != nil {
					t.Fatal(err)
				}
			}
			for body, isExpected := range map[string]bool{"4111111111111111": testCase.acceptsCard, "other": testCase.acceptsOtherLog} {
				payload, _ := otlp.ConvertJSON(model.Logs,
					[]byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"`+body+`"}}]}]}]}`))
				if _, _, err := rules.maskPayload(model.Logs, payload); (err == nil) != isExpected {
					t.Errorf("body=%s has error=%v, expected is_accepted=%v", body, err, isExpected)
				}
			}
		})
	}
}
