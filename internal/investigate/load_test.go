package investigate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
)

func TestAnalyzeFollowsLoadToItsSource(t *testing.T) {
	for name, test := range map[string]struct {
		caller, merchant, expected string
		isHarmless                 bool
	}{
		"one of 50,000 merchants": {caller: "web", merchant: "m-7", expected: "web traffic map[merchant.id:m-7]"},
		"a sale":                  {caller: "web", expected: "web traffic map[]"},
		"a job outside the scope": {caller: "backfill", expected: "backfill traffic map[]"},
		"a harmless flood":        {caller: "web", merchant: "m-7", isHarmless: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			addRequest := func(seconds float64, caller, merchant string) {
				entry, ledger := data.drawHop(caller, 2, 0), data.drawHop("ledger", 2, 0)
				if merchant == "" {
					merchant = fmt.Sprint("m-", data.IntN(50_000))
				}
				if entry.attributes = (blocktest.Row{"attr.merchant.id": merchant}); seconds > -300 && !test.isHarmless {
					ledger.ownMillis = 300
				}
				data.addRequest(seconds, entry, data.drawHop("orders", 2, 0), ledger)
			}
			for seconds := range data.generateTimes(-900, 0, 2) {
				addRequest(seconds, "web", "")
			}
			for seconds := range data.generateTimes(-305, 0, 5) {
				addRequest(seconds, test.caller, test.merchant)
			}
			result := data.analyze(t, Request{Service: "web"})
			if checkCauses(t, result, test.expected); t.Failed() || test.isHarmless {
				return
			}
			expectedRoles := []string{"trigger in " + test.caller, "mechanism in ledger", "mechanism in ledger", "impact in web"}
			if cause := result.Causes[0]; !slices.Equal(listRoles(cause), expectedRoles) ||
				!strings.Contains(cause.Summary, "so that ledger is slow") {
				t.Errorf("summary=%q roles=%v, expected ledger and %v", cause.Summary, listRoles(cause), expectedRoles)
			}
		})
	}
}

func TestAnalyzeBreaksDeclinesDownByAPairWithoutAHint(t *testing.T) {
	t.Parallel()
	data, declinedCount := newTelemetry(), int64(0)
	for seconds := range data.generateTimes(-1200, 0, 5) {
		issuer, network, hop := data.IntN(5), data.IntN(3), data.drawHop("authorizer", 2, 0)
		hop.attributes = blocktest.Row{
			"attr.issuer": fmt.Sprint("bank-", issuer), "attr.network": fmt.Sprint("net-", network), "attr.auth.result": "00",
		}
		if data.IntN(20) == 0 || seconds > -400 && issuer == 1 && network == 2 {
			if hop.attributes["attr.auth.result"] = "91"; seconds > -400 {
				declinedCount++
			}
		}
		data.addRequest(seconds, data.drawHop("web", 2, 0), hop)
	}
	result := data.analyze(t, Request{Service: "web"})
	if checkCauses(t, result, "authorizer attribute map[issuer:bank-1 network:net-2]"); t.Failed() {
		return
	}
	chain := result.Causes[0].Chain
	if requests := chain[len(chain)-1].Requests; requests == nil || requests.Rejected < declinedCount*9/10 ||
		requests.Rejected > declinedCount*11/10 {
		t.Errorf("requests=%+v, expected about rejected=%d", requests, declinedCount)
	}
}
