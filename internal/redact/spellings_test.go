package redact_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func appendCheckDigit(prefix string) string {
	sum := 0
	for index := range len(prefix) {
		value := int(prefix[len(prefix)-1-index]-'0') << ((index + 1) & 1)
		sum += value/10 + value%10
	}
	return fmt.Sprint(prefix, (10-sum%10)%10)
}

func TestCardNumbersAreMaskedAsProgramsWriteThem(t *testing.T) {
	checkMasks(t, compileRules(t, cardRule),
		"key=cards.v2.«4111111111111111»", "key=customer.42.«378282246310005»", "/spool/batch1.«4111111111111111».xml",
		"map[pan:«4.111111111111111e+15»]", "{pan=«4.111111111111111E15»}", "pan=«5.1051051051051e%2B15»",
		"5a: «378282246310005»f",
		`{"pan": "«4111\u00a01111\u00A01111\\u00a01111»"}`, `"«4111\t1111\t1111\t1111»"`,
		"pan=«4111%C2%A01111%c2%a01111%C2%A01111»",
		"pan%3D«4111%2B1111%2B1111%2B1111»", "pan%253D«4111%25201111%25201111%25201111»", `\u00a0«4111111111111111»`,
		"%2522«4111111111111111»%2522", "%C2%A0«4111111111111111»",
		// Quantities and fractions.
		"4.111111111111112e+15", "4.111111111111111e-15", "4.111111111111111e+14", "4.2e+15", "14.111111111111111e+15",
		"ratio=3.4111111111111111", `a\n3.4111111111111111`, "x%203.4111111111111111", "\x1b[32m3.4111111111111111",
		"took0.4111111111111111", "wait...3.4111111111111111")
}

func TestEveryIssuedLengthIsMasked(t *testing.T) {
	masker := compileRules(t, cardRule)
	for prefix, expectedLengths := range map[string]string{
		"3612": "14 15 16 17 18 19", "3530": "16 17 18 19", "2200": "16 17 18 19", "2221": "16", "3782": "15",
		"5412": "16",
		"4012": "13 16 18 19", "6759": "13 14 15 16 17 18 19", "8100": "16 17 18 19", "1799": "", "2027": "",
	} {
		var lengths []string
		for length := 12; length <= 20; length++ {
			if masker.MaskString(appendCheckDigit((prefix + "5678901234567890")[:length-1])) == redact.Mask {
				lengths = append(lengths, fmt.Sprint(length))
			}
		}
		if actual := strings.Join(lengths, " "); actual != expectedLengths {
			t.Errorf("prefix=%s is masked with lengths=%q, expected %q", prefix, actual, expectedLengths)
		}
	}
}

func TestCardInBase64IsMasked(t *testing.T) {
	masker := compileRules(t, cardRule)
	for _, number := range []string{card, "4111 1111 1111 1111", "3782-822463-10005"} {
		for padding := range 6 {
			prefix, suffix := strings.Repeat("x", 150+padding), " declined by issuer"
			encoded := base64.StdEncoding.EncodeToString([]byte(prefix + number + suffix))
			start, end := len(prefix)/3*4, (len(prefix+number)+2)/3*4
			checkMasks(t, masker, "/p/"+encoded[:start]+"«"+encoded[start:end]+"»"+encoded[end:])
		}
	}
	checkMasks(t, masker, "pan=«NDExMTExMTExMTExMTExMQ==» x", "«NDExMTExMTExMTExMTExMQ» x", "NDExMTExMTExMTExMTExMg==")
	random := rand.NewChaCha8([32]byte{})
	data := make([]byte, 3<<20)
	_, _ = random.Read(data)
	if _, isChanged := masker.MaskText(base64.StdEncoding.AppendEncode(nil, data)); isChanged {
		t.Error("the base64 of random bytes has changed")
	}
}

func TestAttributeRuleFindsValuesInAnyEncoding(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "card.number"}, redact.Rule{Attribute: "cvv"}),
		`{"card":{"expiry":{"a":"}"},"number":"«1»"},"number":"2"}`,
		`{"r":"{\"card\":{\"number\":\"«1»\",\"b\":\"2\"}}"}`,
		`{"url":"/pay?amount=5\u0026cvv=«737»\u0026b=1"}`, `{"m":"amount=5\ncvv=«737»\nb=1"}`, `{"m":"cvv\u003d«737»"}`,
		`{"card":{"number":"«41111... (truncated)»`, `ard":1,"cvv":"«737»"}`, `5" disk {"cvv":"«737»"}`,
		`msg="got cvv="«737»" ok"`,
		`msg="got {"card":{"number":"«1»"}}"`, `body={\"card\":{\"number\":\"«1»\"}}`,
		`{'card': {'number': '«1»'}, 'b': '2'}`,
		`next=%2Fpay%3Fcvv%3D«737»%26b%3D1&c=2`, `d=%7B%22cvv%22%3A+%22«737»%22%7D`,
		`card%5Bnumber%5D=«1»&card[number]=«2»&b=3`,
		`Card(cvv=«737») ok`, `{"cvv"=>"«737»"}`, `cvv=«a\u0040b» c`, `cvv="«a\\»" b="c"`,
		`{"card":{"a":1},"number":"2","x":{"number":"3"},"giftcard":{"number":"4"}}`,
		`{"cvv2":"5","a":"cvv","b":"cvv=","c":"6"}`)
}

// drawJSON returns a document, and the one that is expected with the card rule and the attribute rule card.number.
func drawJSON(generator *rapid.T, parentKey string, depth int) (document, expected map[string]any) {
	document, expected = map[string]any{}, map[string]any{}
	keys := rapid.SampledFrom([]string{"card", "number", "card_number", "a", `"{`, "cards"})
	for _, key := range rapid.SliceOfNDistinct(keys, 0, 4, rapid.ID).Draw(generator, "keys") {
		switch kind := rapid.IntRange(0, min(3+3*depth, 6)).Draw(generator, "kind"); kind {
		case 0:
			document[key] = rapid.SampledFrom([]any{`a"}\`, "é&<\n", "it's", "100%25", 1.5, true, nil}).Draw(generator,
				"value")
			expected[key] = document[key]
		case 1:
			document[key] = json.RawMessage(rapid.SampledFrom([]string{card, card + ".0",
				"4.111111111111111e+15"}).Draw(generator, "pan"))
			expected[key] = redact.Mask
		case 2:
			document[key], expected[key] = []any{7, json.RawMessage(card), "]"}, []any{7, redact.Mask, "]"}
		case 3:
			document[key], expected[key] = "/p?a=1&card.number=x+y&b=2", "/p?a=1&card.number="+redact.Mask+"&b=2"
		default:
			child, expectedChild := drawJSON(generator, key, depth-1)
			if document[key], expected[key] = child, expectedChild; kind == 4 {
				text, _ := json.Marshal(child)
				expectedText, _ := json.Marshal(expectedChild)
				document[key], expected[key] = string(text), string(expectedText)
			}
		}
		if key == "card_number" || key == "number" && parentKey == "card" {
			expected[key] = redact.Mask
		}
	}
	return document, expected
}

func TestJSONLosesTheSelectedValuesAndKeepsAllOtherBytes(t *testing.T) {
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "card.number"})
	rapid.Check(t, func(generator *rapid.T) {
		document, expectedDocument := drawJSON(generator, "", 3)
		indent := rapid.SampledFrom([]string{"", " "}).Draw(generator, "indent")
		prefix := rapid.SampledFrom([]string{"", `INFO [a] it's 5" `}).Draw(generator, "prefix")
		text, _ := json.MarshalIndent(document, "", indent)
		expected, _ := json.MarshalIndent(expectedDocument, "", indent)
		if actual := masker.MaskString(prefix + string(text)); actual != prefix+string(expected) {
			generator.Fatalf("text=%s\nbecame %s\nexpected %s", text, actual, expected)
		}
	})
}

func TestMasksInAnEncodedURLKeepItsJSONValid(t *testing.T) {
	actual, err := url.QueryUnescape(compileRules(t,
		redact.Rule{Attribute: "cvv"}).MaskString(url.QueryEscape(`{"cvv": 737, "a": 1}`)))
	if expected := `{"cvv": "[REDACTED]", "a": 1}`; err != nil || actual != expected {
		t.Errorf("got %s and error=%v, expected %s", actual, err, expected)
	}
}

func TestAnyTextIsMaskedIdempotently(t *testing.T) {
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "a.b"},
		redact.Rule{Attribute: "c"}).WithQuotedValues([]string{"xyz"})
	words := append(strings.Split(`"'\{}[]():=,%&. abc7~<`+"`\n", ""), `"c":`, "c=", "%22", "%3D", `\"`, " in ",
		"filter=", "…", "xyz",
		`"value":`, `"field":"c"`, card, "NDEx", "e+15", "[REDACTED]", "\x1b[0m", "\x1b", "=>", "?", "|", ";", "--",
		"c='", `c="`, `\n`, `\u00`, "c[0]=")
	rapid.Check(t, func(generator *rapid.T) {
		text := strings.Join(rapid.SliceOf(rapid.SampledFrom(words)).Draw(generator, "words"), "")
		for _, mask := range []func(string) string{masker.MaskString, masker.MaskIdentifier, masker.MaskProse} {
			if maskedText := mask(text); mask(maskedText) != maskedText || strings.Contains(maskedText, " "+card+" ") {
				generator.Fatalf("%q became %q and then %q", text, maskedText, mask(maskedText))
			}
		}
	})
}

func checkProseMasks(t *testing.T, masker *redact.Masker, testCases ...string) {
	t.Helper()
	for _, testCase := range testCases {
		text := strings.NewReplacer("«", "", "»", "").Replace(testCase)
		if actual, expected := masker.MaskProse(text),
			regexp.MustCompile("«.*?»").ReplaceAllString(testCase, redact.Mask); actual != expected {
			t.Errorf("MaskProse(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestMaskOfAConditionEndsWithItsOperand(t *testing.T) {
	checkProseMasks(t, compileRules(t, redact.Rule{Attribute: "user.email"}, redact.Rule{Attribute: "name"}),
		"First seen for user.email=«a@b.c» at 10:02. Rolled back 1.4.2.", "For user.email: «a@b.c». Next",
		`m{user_email!=""} > 100`, `m{user_email=~".+",service_name="a"} > 100`,
		`m{"user.email" = "«a b»", z="1"} / on (user_email) n`,
		"m{user_email=~`«a|b»`}", `{app="a"} | json | request_user_email="«a»" | b="c"`, "user.email in logs is wrong",
		"name > 100",
		`{"filter":[{"field":"attr.user.email","op":"exists","value":true},{"field":"service","op":"=","value":"a"}]}`,
		"{\n \"value\": \"«a@b.c»\",\n \"op\": \"=\",\n \"field\": \"attr.user.email\"\n}",
		`{"field":"attr.user.email","value":"«a@b»`, `{"key":"user.email","value":"«a»"}`,
		`{"filter":["attr.user.email contains «asha rao»","service=a","attr.user.email in «(a, b)»"],"limit":1}`,
		"/api/v1/export?filter=attr.user.email=«asha rao»&filter=service=a", `{"query":"m{user_email=\"«a»\"} > 1"}`)
}

func TestProseLosesEachSpellingThatTheStoreWrites(t *testing.T) {
	const address = "asha@example.com"
	padding := strings.Repeat("x ", 40)
	for name, masker := range map[string]*redact.Masker{
		"value":   compileRules(t, redact.Rule{Value: address}, redact.Rule{Value: card}),
		"pattern": compileRules(t, redact.Rule{Pattern: `asha@\w+\.com`}, cardRule),
		"attribute": compileRules(t, redact.Rule{Attribute: "a.b"}).WithQuotedValues([]string{address, "asha@example",
			card}),
	} {
		t.Run(name, func(t *testing.T) {
			checkProseMasks(t, masker, `^GET /users/«asha@example\.com»/.+$`, `"^«asha@example\\.com»$"`,
				"pan=«4.111111111111111e+15» x",
				"body "+"dXNlcjog«YXNoYUBleGFtcGxlLmNvbQ==»", padding+"user «asha@exam»…",
				padding+"pan «41111111111»… and more",
				padding+"user ravi@exam…", padding+"at 2027-01-09…",
				"4.111111111111112e+15 dXNlcjogcmF2aUBleGFtcGxlLmNvbQ==")
		})
	}
}

func TestValuesInTextAndMapsAreMaskedWithoutTheirKey(t *testing.T) {
	var collector redact.ValueCollector
	masker := compileRules(t, redact.Rule{Attribute: "user.name"})
	masker.WithCollector(&collector).MaskString(
		`login user.name=asha.rao {"user":{"name":["Jos\u00e9 R", null]}} user_name=true`)
	rows := buildLogs(t, "user", map[string]any{"name": "ravi", "plan": "gold"})
	masker.WithCollector(&collector).MaskBlock(rows)
	var values []string
	for _, collected := range collector.Values {
		values = append(values, collected.Text)
	}
	checkProseMasks(t, masker.WithQuotedValues(values),
		"Called «asha.rao», «José R» and «Ravi» about ravioli, gold and true null.")
}

func buildLogs(t *testing.T, key string, value any) *block.Block {
	t.Helper()
	return blocktest.Build("tenant", model.Logs,
		blocktest.Row{"time": 1, "service": "a", block.AttributePrefix + key: value})
}

func TestValueRuleIgnoresInvisibleCharactersAndTheNormalForm(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Value: "\ufeff" + card},
		redact.Rule{Value: "\u202a+44 20 7946 0958\u202c"},
		redact.Rule{Value: "jane\u200b@example.org\u200b"}, redact.Rule{Value: "Zoe\u0308"},
		redact.Rule{Value: "Mu\u00f1oz"}),
		"«4111 1111 1111 1111»", "+«44 20 7946 0958»", "«jane@example.org»", "«Zo\u00eb» «Zoe\u0308» Zoe",
		"«Mun\u0303oz» Munoz")
}

func TestEscapedJSONOutsideAStringStaysValid(t *testing.T) {
	actual := compileRules(t, cardRule).MaskString(`body={\"pan\":` + card + `}`)
	if expected := `body={\"pan\":\"[REDACTED]\"}`; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}
