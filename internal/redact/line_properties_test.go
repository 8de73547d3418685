package redact_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// checkEncodedLine compares the masks of line at several depths of JSON strings.
func checkEncodedLine(generator *rapid.T, mask func(string) string, line, expected string) {
	for range rapid.IntRange(0, 2).Draw(generator, "depth") {
		encodedLine, _ := json.Marshal(map[string]string{"msg": line, "z": "kept"})
		encodedExpected, _ := json.Marshal(map[string]string{"msg": expected, "z": "kept"})
		line, expected = string(encodedLine), string(encodedExpected)
	}
	if actual := mask(line); actual != expected {
		generator.Fatalf("line=%s\nbecame %s\nexpected %s", line, actual, expected)
	}
}

func TestFieldAtTheEndOfAQuotationKeepsTheRestOfItsLine(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "token"})
	rapid.Check(t, func(generator *rapid.T) {
		drawText := func(texts ...string) string { return rapid.SampledFrom(texts).Draw(generator, "text") }
		quote, value := drawText(`"`, `'`), drawText("", "abc", "b")
		prefix := drawText("", "Get ", `1 "GET /" 502 `, `it's 5" `, `{app="a"} |= `, "url=", "f(") + quote +
			drawText("", "https://shop/?", "/p?a=1&", "no ") + "token="
		suffix := quote + drawText("", " rt=1", ": timeout", ` "curl" 'x' kept`, "&limit=1", ",500,kept", "/> kept",
			").\nNext \"line\"")
		expected := prefix + suffix
		if value != "" {
			expected = prefix + redact.Mask + suffix
		}
		checkEncodedLine(generator, masker.MaskString, prefix+value+suffix, expected)
		checkEncodedLine(generator, masker.MaskNote, prefix+value+suffix, expected)
	})
}

func TestLogfmtLosesTheWholeValueAndKeepsItsNeighbors(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "token"})
	rapid.Check(t, func(generator *rapid.T) {
		value := rapid.StringMatching(`[a-z~!$][a-z0-9]([,;&|~/+.]?[a-z0-9]){0,5}`).Draw(generator, "value")
		format := rapid.SampledFrom([]string{
			"level=info token=%s n=1", "a=1,2 token=%s", `a=" " token=" %s" n="1"`, `it's 5" token=' %s' n='1'`,
		}).Draw(generator, "format")
		checkEncodedLine(generator, masker.MaskString, fmt.Sprintf(format, value),
			fmt.Sprintf(strings.Replace(format, " %s", "%s", 1), redact.Mask))
	})
}

func TestAttributeRuleReadsTheSyntaxOfPrograms(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "token"}),
		"GET /p?token=«a,b»&n=1", "app --token=«a» -v", `{:token=>"«a»", :n=>1}`, `{ token => '«a»' }`,
		"Card(token=b'«a b»', n=1)", "token=«Secret('a b)')» n=1", "/p?token%5B0%5D=«a»&token[x][y]=«b»&tokens[0]=1",
		"\x1b[36mtoken\x1b[0m=«a» n=1", "\x1b[1;36mtoken=\x1b[0m«a»\x1b[0m n=1", `msg="got token="«/a»" ok"`,
		// The separator belongs to the line.
		"10:00,login token=«a»,500,kept", "x;token=«a»;kept", "token=«a»,n=1", "token=«a»|n=1", "a=1 token=«a», kept",
		"f(token=«a»,5)", "token=«a»&flag", "GET,/p?token=«a»,500", `if token==nil`, `m{token=~"a"}`,
		"csrf-token=1 _token=2", "map(token => token.id)")
	actual := compileRules(t, redact.Rule{Attribute: "token"}).MaskString(`{'token': ('a', 'b'), 'n': 1}`)
	if expected := `{'token': "[REDACTED]", 'n': 1}`; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestMatchOfAPatternDividesNoEscape(t *testing.T) {
	masker := compileRules(t, redact.Rule{Pattern: `[\w.+-]+@[\w.-]+`}, redact.Rule{Pattern: `\d{4}`},
		redact.Rule{Pattern: `pin (?P<value>[^"]+)`})
	rapid.Check(t, func(generator *rapid.T) {
		neighbors := rapid.StringOfN(rapid.SampledFrom([]rune("<>\n\t\"\\ \u2028\x01")), 0, 3, -1)
		prefix, suffix := neighbors.Draw(generator, "prefix"), neighbors.Draw(generator, "suffix")
		line, _ := json.Marshal([]string{prefix + "asha@example.com" + suffix})
		expected, _ := json.Marshal([]string{prefix + redact.Mask + suffix})
		checkEncodedLine(generator, masker.MaskString, string(line), string(expected))
	})
	checkMasks(t, masker, `{"m":"pin «a»\"b"}`, `CORP\«nancy@example.com»`)
}

func TestNeighboringNumbersAreNoCard(t *testing.T) {
	random, masker := rand.New(rand.NewPCG(1, 2)), compileRules(t, cardRule)
	for _, format := range []string{
		"02:40:05.%09[1]d +0000 UTC", "02:40:05.%09[1]d-0700", "02:40:05,%09[1]d-0700", "02:40:41.%06[2]d 1%06[2]d a.go",
		"port %[3]d 192.168.1%02[4]d.211", "POINT(37.%07[5]d 147.%07[5]d)", "%[6]d.%[6]d %[6]d.12%02[4]d",
		"dd.trace_id=%[7]d", `{"dd.span_id": "%[7]d"}`, "%[1]d %[5]d",
	} {
		for range 2000 {
			line := fmt.Sprintf(format, 1e8+random.IntN(9e8), random.IntN(1e6), 32768+random.IntN(28000),
				random.IntN(100), 1e6+random.IntN(9e6), 1000+random.IntN(9000), 1e16+random.Int64N(9e18))
			if actual := masker.MaskString(line); actual != line {
				t.Errorf("line=%q became %q", line, actual)
				break
			}
		}
	}
	checkMasks(t, masker, "«41111111 11111111»", "«411111-1111111111»", "«4222 222 222 222»",
		"12.«4111 1111 1111 1111»", "trace_id=«4111111111111111»", "order_id=«6200000000000000000»")
}

func TestDecimalTraceIDOfAnAttributeIsNoCard(t *testing.T) {
	const number = "6200000000000000000"
	payload := convertJSON(t, model.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1",`+
		`"attributes":[{"key":"dd.trace_id","value":{"stringValue":"`+number+`"}},`+
		`{"key":"pan","value":{"stringValue":"`+number+`"}}]}]}]}]}`)
	_, rows := maskBothWays(t, compileRules(t, cardRule), model.Logs, payload)
	for column, expected := range map[string]string{"attr.dd.trace_id": number, "attr.pan": redact.Mask} {
		if value, _ := rows.FindValue(column, 0); value.String() != expected {
			t.Errorf("column=%s has value=%s, expected %s", column, value, expected)
		}
	}
}
