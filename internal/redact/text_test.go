package redact_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	card      = "4111111111111111"
	otherCard = "5500005555555559"
)

var cardRule = redact.Rule{Luhn: true}

func compileRules(tb testing.TB, rules ...redact.Rule) *redact.Masker {
	tb.Helper()
	masker, err := redact.Compile(rules, []byte("key"))
	if err != nil {
		tb.Fatal(err)
	}
	return masker
}

// In each case, « and » enclose what is expected to be masked.
func checkMasks(t *testing.T, masker *redact.Masker, testCases ...string) {
	t.Helper()
	for _, testCase := range testCases {
		text := strings.NewReplacer("«", "", "»", "").Replace(testCase)
		expected := regexp.MustCompile("«.*?»").ReplaceAllString(testCase, redact.Mask)
		for padding := range 4 { // The scan reads every fourth byte.
			prefix := strings.Repeat(" ", padding)
			if actual := masker.MaskString(prefix + text); actual != prefix+expected {
				t.Errorf("MaskString(%q) = %q, expected %q", prefix+text, actual, prefix+expected)
			}
		}
	}
}

func TestCardNumbersAreMaskedAsPeopleWriteThem(t *testing.T) {
	checkMasks(t, compileRules(t, cardRule),
		"«4111111111111111»", "«4222222222222»", "«378282246310005»", "«6011000990139424»", "«30569309025904»",
		"«2223003122003222»", "«6200000000000000000»", "«5081596521478907»",
		"card «4111 1111 1111 1111» 12 27", "12 «4111-1111-1111-1111».", "«3782 822463 10005»", "«4111.1111.1111.1111»",
		"«4111 - 1111 - 1111 - 1111»", "«4111  1111\u00a01111\u20131111»", "«4111_1111_1111_1111»", "2027 «4111 1111 1111 1111»",
		"/pay?pan=«4111%201111%201111%201111»&x", "pan=«4111+1111+1111+1111»", "%22«4111111111111111»%22",
		"%3A«4111111111111111»", "%20«4111 1111 1111 1111»", `\u0022«4111111111111111»\u0022`, `\u003c«4111111111111111»`,
		"card«4111111111111111»declined", "%B«4111111111111111»^DOE/J^2712", "«4111111111111111»D271210112345678",
		"%B«378282246310005»^", "card«378282246310005»", "«4111111111111111».0", "order 1234.«4111111111111111»", "«4111111111111111»,«5500005555555559»",
		"«4111111111111111» «5500005555555559»", `{"pan":"«4111111111111111»"}`, "\x1b[32m«4111111111111111»\x1b[0m",
	)
}

func TestOtherNumbersSurviveTheCardRule(t *testing.T) {
	checkMasks(t, compileRules(t, cardRule),
		"4111111111111112", "1799524800000004", "1799524800006", "20270109200326", "41111111111111110000",
		"took 0.4111111111111111 s", "4111.111111111111", "trace_id=abcdef4111111111111111abcdef0123",
		"pay_a378282246310005", "378282246310005c", "41111111-1111-1111-abcd-0123456789ab", "2027-01-09 20:03:25.411111111", "4111 11 11 11 11 11 11",
	)
	random, masker, maskedCount := rand.New(rand.NewPCG(1, 2)), compileRules(t, cardRule), 0
	for range 100000 {
		line := fmt.Sprintf("%016x%016x %d %d %d %v", random.Uint64(), random.Uint64(), 1.8e12+random.Int64N(1e10),
			1.8e15+random.Int64N(1e13), 1.8e18+random.Int64N(1e16), random.Float64())
		if masker.MaskString(line) != line {
			maskedCount++
		}
	}
	if maskedCount > 1 {
		t.Errorf("masked line_count=%d with only trace IDs, times and fractions, expected at most 1", maskedCount)
	}
}

func TestMaskedJSONStaysValid(t *testing.T) {
	actual := compileRules(t, cardRule).MaskString(`{"a\"":"x ` + card + `","pan":` + card + `,"b":[` + card + `]}`)
	if expected := `{"a\"":"x [REDACTED]","pan":"[REDACTED]","b":["[REDACTED]"]}`; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestPatternAndValueRules(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Pattern: `cvv=(?P<value>\S+)`}, redact.Rule{Pattern: `(\d{3}-){2}\d{4}`},
		redact.Rule{Pattern: `SIN \d{9}`, Luhn: true}),
		"cvv=«123» ok", "call «555-123-4567»", "«SIN 046454286», SIN 046454287", "cvv=[REDACTED]«x»")
	checkMasks(t, compileRules(t, redact.Rule{Value: " Asha+1@example.com\r\n"}, redact.Rule{Value: "4111 1111 1111 1112"},
		redact.Rule{Value: "10.120.130.14"}),
		"to «asha+1@EXAMPLE.com»", "?to=«Asha%2B1%40example.com»", "asha1@example.com", "«4111111111111112»",
		"«4111-1111-1111-1112»", `«4111\u00a01111%25201111%C2%A01112»`,
		"«10.120.130.14» 101.20.130.14")
}

func TestMaskingIsIdempotent(t *testing.T) {
	patterns := []string{`[A-Z]+`, `\w+`, `^.`, `.$`, `\b\d`, `x(?P<value>.{12})`, `\]\w`, `[a-p]{4}`, `"`, `\W`}
	words := []string{card, "4111 ", "1111", "x", "[REDACTED", "]", ":abcdefghijklmnop", `{"`, `"`, " ", "0.", "é"}
	rapid.Check(t, func(generator *rapid.T) {
		masker := compileRules(t, cardRule, redact.Rule{Pattern: rapid.SampledFrom(patterns).Draw(generator, "pattern")})
		text := strings.Join(rapid.SliceOf(rapid.SampledFrom(words)).Draw(generator, "words"), "")
		for _, maskedText := range []string{masker.MaskString(text), masker.MaskIdentifier(text)} {
			if again := masker.MaskString(maskedText); again != maskedText {
				generator.Fatalf("%q became %q and then %q", text, maskedText, again)
			}
		}
	})
}

func TestInvalidRulesAreRefusedWithoutTheirText(t *testing.T) {
	for index, rules := range [][]redact.Rule{
		{{}}, {{Pattern: "(" + card}}, {{Pattern: "(" + card + ")?"}}, {{Pattern: card, Attribute: "a"}},
		{{Value: card, Luhn: true}}, {{Value: strings.Repeat(card, 100)}}, {{Pattern: "(" + strings.Repeat(card, 4) + "){1000}"}},
		{{Value: card + "\xff"}}, make([]redact.Rule, redact.MaxRuleCount+1),
	} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			_, err := redact.Compile(rules, nil)
			if !model.HasCode(err, model.CodeInvalidArgument) || strings.Contains(err.Error(), card) {
				t.Errorf("Compile returned %v, expected invalid_argument without the value", err)
			}
		})
	}
}

func TestValueRuleMasksEscapedSpellings(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Value: `José "O'Neil" a\b/😀`}),
		`«José "O'Neil" a\b/😀»`, `{"q":"«Jos\u00e9 \"O'Neil\" a\\b\/\ud83d\ude00»"}`, `«JOS\\u00C9 \\\"O\u0027Neil\\\" a\\\\b/😀»`,
		`?q=«Jos%C3%A9+%22O%27Neil%22%20a%5Cb%2F%F0%9F%98%80»`, `Jose "O'Neil" a\b/😀`)
}

func TestAttributeRuleMasksFieldsOfText(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "card.pan"})
	checkMasks(t, masker, `{"Card_Pan": "«a\"b»","x":1}`, `{"card": {"a":1, "pan":"«x»"}}`, `{"m":"{\"card.pan\":\"«x»\"}"}`,
		`GET /?card_pan=«41-1»&b=2`, `card.pan="«a b»" card-pan='«c»'`, `discard.pan=1 card.pan: unknown {"pan":"1"} card_pan=""`)
	for _, value := range []string{"4111", "-1.5", "[1, 2]", `{"a":[{"b":1},2]}`} {
		if actual := masker.MaskString(`{"card_pan": ` + value + `,"b":2}`); actual != `{"card_pan": "[REDACTED]","b":2}` {
			t.Errorf("value=%s gives %s, expected a masked string", value, actual)
		}
	}
}
