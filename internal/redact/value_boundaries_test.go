package redact_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

func compileValues(t *testing.T, values ...string) *redact.Masker {
	var rules []redact.Rule
	for _, value := range values {
		rules = append(rules, redact.Rule{Value: value})
	}
	return compileRules(t, rules...)
}

func TestValueIsNotMaskedInsideAnotherValue(t *testing.T) {
	checkMasks(t, compileValues(t, "ravi@example.com", "10.0.0.1", "cus_1234", "9876543210", "4821", "a a", "王伟", card),
		"bhairavi@example.com ravi@example.community", "10.0.0.17 110.0.0.1 1.10.0.0.1", "cus_12345 cus_1234a",
		"1799876543210 98765432100", "14821 48210 0.4821",
		"to «ravi@example.com».", "session_«ravi@example.com»", "«10.0.0.1»:443", "pin«4821»x", "ba «a a»", "客户«王伟»已付款",
		"+91«9876543210» +971«9876543210» 0«9876543210» 91«9876543210» 0091«9876543210» %2B91«9876543210»", "«"+card+"»1227",
		"%22«cus_1234»%22 %2522«cus_1234» %20«4821»", `\n«cus_1234» \u0022«cus_1234» \x22«4821»`, "\x1b[32m«cus_1234»",
		"\x12\x30«cus_1234»B\x01")
}

func TestValueIsMaskedAfterAnyEscapeOrDialingPrefix(t *testing.T) {
	checkMasks(t, compileValues(t, "ravi@example.com", "612345678", "Иван", "Ren"),
		"to:#012«ravi@example.com»", `"\n\020«ravi@example.com»\022"`, "email=3D«ravi@example.com»", "\x1b[K«ravi@example.com»",
		"+34«612345678» 0«612345678» 0034«612345678» %2B34«612345678»", "34612345678 10612345678",
		"«Иван» Иванов «Ren» René")
}

func TestAttributeMaskEndsWithItsQuotedValue(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "email"}),
		"ユーザー email='«x»'、注文 'A1' を処理", "email='«x»'のユーザーは 'A1'", "email='«x»'… failed with 'y'", "{'email': '«x»'，'state': 'ok'}",
		"WHERE email='«x»'AND note LIKE 'y'", `msg=""hi"" email="" state=ok b="c"`, "email='«L'École d'Arcy»' b='c'",
		"SET email = '«a''1b»' WHERE n = '1'", "SET email = '«''=b»' WHERE n = '1'", "msg='got email='«x»'' b='c'",
		`WHERE "users"."email" = '«x»' LIMIT 1`, "WHERE `users`.`email` = '«x»'", "WHERE email = N'«x y»' AND n = 1")
}

func TestValueIsMaskedInEachEncoding(t *testing.T) {
	checkMasks(t, compileValues(t, "ravi@example.com", "Maria D'Souza", `A "B" & C`),
		"hint%3D«ravi%2540example.com»", "('«Maria D''Souza»')", "<td>«Maria D&#39;Souza»</td>", "«Maria D&#x27;Souza»",
		"«Maria D&#039;Souza»", "«Maria D&apos;Souza»", "«A &quot;B&quot; &amp; C»", `"«A ""B"" & C»"`, "«ravi&#64;example.com»",
		"ravi%2541example.com Maria D&#38;Souza")
}

func TestAttributeIsMaskedInSQLRecordsAndCSV(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "surname"}, redact.Rule{Attribute: "email"}, redact.Rule{Attribute: "cvv"}),
		"Customer{id=7, surname='«D'Souza»', n='1'}", "SET surname='«D''Souza»' WHERE id='7'", "surname='' a='b'",
		"surname='«Rao»'s card", "WHERE email = '«a@b.c»' AND cvv = «737» AND n = 1", `email = "«a@b.c»"`,
		"Customer { Id = 7, Email = «a@b.c», N = 1 }", "Customer { Surname = «Devi Rao», Email = «a b» } ok",
		"[user]\nemail = «a@b.c»\nplan = gold",
		`7,"{""email"": ""«a@b.c»"", ""n"": ""1""}",ok`, `"{""n"": 1, ""email"":""«a@b.c»""}","{""cvv"":""«737»""}"`,
		"WHERE email = ? AND cvv = $1 AND surname = :surname", "SET email = excluded.email, cvv = NULL", "if (email == other)",
		"SET\nemail = $1,\ncvv = ?", "(email) => { send(email) }", "{ email => email }")
	const expected = `7,"{""cvv"": ""[REDACTED]"", ""n"": 1}"`
	if actual := compileRules(t, redact.Rule{Attribute: "cvv"}).MaskString(`7,"{""cvv"": 737, ""n"": 1}"`); actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestProseLosesValuesInLinks(t *testing.T) {
	masker := compileRules(t, redact.Rule{Attribute: "customer"}, redact.Rule{Pattern: `token=(?P<value>\w+)`}).
		WithQuotedValues([]string{"cus9f3k", "asha@example.com", "Asha Rao"})
	checkProseMasks(t, masker, "See /logs?q=%22«cus9f3k»%22&n=1", "?q=«asha%40example.com»", "?next=%3Fq%3D«asha%2540example.com»",
		"?q=«Asha+Rao»", `{"url":"?a=1\u0026q=token%3D«abc»%26b"}`, "?q=%22cus9f3kx%22 100% of ravi%40example.com")
}

func TestAddressThatEndsWithAValueIsKept(t *testing.T) {
	const text = "k.ravi@example.com"
	var err error
	if maskedText := compileValues(t, "ravi@example.com").MaskString(text); maskedText != text {
		err = fmt.Errorf("text=%q became %q", text, maskedText)
	}
	knownbugtest.ExpectFailure(t, "value_after_punctuation_is_masked", err)
}
