package changes

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func newRow(timeNanos int64, body string) query.Row {
	data, _ := json.Marshal(map[string]string{"service": "tool", "host": "host-1", "body": body})
	return query.Row{JSON: data, Time: model.Time(timeNanos)}
}

// bodyCases has the expected kind and ID of each body.
var bodyCases = map[string]string{
	"configuration reloaded: statement_timeout changed from 5s to 5ms":       "configuration",
	`{"level": "info", "msg": "config applied", "config": {"version": 58}}`:  "configuration 58",
	"config version changed from 99 to 100":                                  "configuration 100",
	"settings updated: revision 0c1d2e3 -> 3fa9c1d":                          "configuration 3fa9c1d",
	"published revision r57 to 12 pods":                                      "configuration r57",
	`level=info msg="Completed loading of configuration file" file=/etc/a.y`: "configuration",
	`LOG: parameter "work_mem" changed to "64kB"`:                            "configuration",
	"rate limit of checkout lowered from 500 to 50 by priya":                 "configuration",
	"config unchanged, nothing to reload":                                    "message",
	"Feature flag new-checkout enabled for 100% of users":                    "flag new-checkout",
	"flag 'newCheckout' turned on":                                           "flag newCheckout",
	`Migrating schema "public" to version "42 - drop index"`:                 "migration 42",
	"Running upgrade 1975ea83b712 -> ae1027a6acf, add a column [alembic]":    "migration",
	"statement: DROP INDEX entries_by_account":                               "migration",
	"Rotated secret ledger-db-credentials to version 14":                     "credential 14",
	"Rolled back ledger to v2.4.0":                                           "release v2.4.0",
	"promoted standby db-2 to primary":                                       "infrastructure",
	"shifted 100% of the traffic from zone-a to zone-b":                      "infrastructure",
	"received SIGTERM, draining connections":                                 "restart",
	"payment 8731 authorized":                                                "message",
}

func TestParseRecord(t *testing.T) {
	for body, expected := range bodyCases {
		record := ParseRecord(newRow(1, body))
		if actual := strings.TrimSpace(fmt.Sprint(record.Kind, " ", record.ID)); actual != expected {
			t.Errorf("body=%q has kind and ID %q, expected %q", body, actual, expected)
		}
	}
}

func listToolChanges(rows []query.Row) []Change {
	lookup := Lookup{Times: model.TimeRange{Start: 1, End: int64(24 * time.Hour)}, Extent: AllServices}
	search := NewSearch(lookup, Directory{Services: []string{"ledger", "tool"}}, []ServiceIndex{{Service: "tool", IsTool: true}})
	read := &Read{Service: "tool"}
	search.SetRows(read, rows)
	return search.ListChanges([]*Read{read})
}

func FuzzListChanges(f *testing.F) {
	for body := range bodyCases {
		f.Add(body)
	}
	f.Add(`{"apiVersion": "v1", "kind": "Event", "lastTimestamp": "9999-01-01T00:00:00Z"}`)
	f.Add("version from " + strings.Repeat("é-", 5000))
	f.Fuzz(func(t *testing.T, body string) {
		for _, change := range listToolChanges([]query.Row{newRow(1, body), newRow(2, body)}) {
			if text := change.GetText(); len(text) > 2*maxTextBytes || !utf8.ValidString(text+change.ID) {
				t.Errorf("body=%q has text=%q", body, text)
			}
		}
	})
}

// BenchmarkListChanges measures a search whose records are all new, and distinct changes.
func BenchmarkListChanges(b *testing.B) {
	for _, rowCount := range []int{100, maxRowCount} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			rows := make([]query.Row, rowCount)
			for round := 0; b.Loop(); round++ {
				for index := range rows {
					rows[index] = newRow(int64(1+index)*int64(time.Second),
						fmt.Sprintf("published revision r%d for ledger by deployer", 10_001+round*rowCount+index))
				}
				if changeCount := len(listToolChanges(rows)); changeCount != rowCount {
					b.Fatalf("change_count=%d, expected %d", changeCount, rowCount)
				}
			}
		})
	}
}
