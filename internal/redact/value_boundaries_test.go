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
		"to «ravi@example.com».", "session:«ravi@example.com»", "session_«cus_1234»", "«10.0.0.1»:443", "pin«4821»x", "ba «a a»", "客户«王伟»已付款",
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

func TestDigitsAfterAnOperatorAreNoEscape(t *testing.T) {
	checkMasks(t, compileValues(t, "345678", "ravi@example.com", "2.16.1.5"),
		"order_id=12345678 amount=20345678 ref=AB1345678", "/pay?order=99345678&n=1", "order #012345678", "to=99ravi@example.com",
		"to=ABravi@example.com", "client=172.16.1.5", "user_id=«345678» client=«2.16.1.5»", "pin:#012«345678»", "to: #012«ravi@example.com»",
		"id=3D«345678»", "=E2=80=98«ravi@example.com»=E2=80=99", "a=0A«ravi@example.com»", "=?utf-8?Q?to=20«ravi@example.com»?=")
}

func TestWordOfAnyScriptOrEscapingContinuesAValue(t *testing.T) {
	checkMasks(t, compileValues(t, "राम", "علي", "Иван", "Ren", "ravi@example.com", "홍길동", "สมชาย"),
		"«राम» रामेश सीताराम आराम «राम»।", "«علي» عليكم", `"\u0418\u0432\u0430\u043d\u043e\u0432" "«\u0418\u0432\u0430\u043d»\n"`,
		`\u00c9ren Ren\u00e9 Ren\\u00e9 Ren%C3%A9 %C3%89ren Ren&eacute; `+"Ren\u0301", `\u201c«Ren»\u201d %E2%80%9C«Ren»%E2%80%9D «Ren»&nbsp;a`,
		"ईमेल«ravi@example.com»पर", "✔️«ravi@example.com»", "«홍길동»님", "คุณ«สมชาย»ครับ")
}

func TestAddressInsideALongerOneIsKeptAndReported(t *testing.T) {
	for text, isLonger := range map[string]bool{
		"k.ravi@example.com": true, "k_ravi@example.com": true, "shop+ravi@example.com": true, "anna-ravi%40example.com": true,
		"ravi@example.com.au": true, "bhairavi@example.com": false, "to «ravi@example.com». Next": false, "...«ravi@example.com»": false,
		`list:\n-«ravi@example.com»`: false, "?q=to+«ravi%40example.com»": false, "<«ravi@example.com»>,user:«ravi@example.com»/a": false,
	} {
		var collector redact.ValueCollector
		if checkMasks(t, compileValues(t, "ravi@example.com").WithCollector(&collector), text); collector.HasLongerAddresses != isLonger {
			t.Errorf("text=%q has has_longer_addresses=%v, expected %v", text, collector.HasLongerAddresses, isLonger)
		}
	}
}

func TestLongerAddressInTheAlertOfAnotherServiceIsNotReported(t *testing.T) {
	var collector redact.ValueCollector
	masker := compileValues(t, "ravi@example.com").WithScope(redact.Scope{Services: []string{"checkout"}}).WithCollector(&collector)
	if _, isChanged := masker.MaskJSON([]byte(`{"Alerts":[{"service":"ledger","summary":"k.ravi@example.com"}]}`)); isChanged ||
		collector.HasLongerAddresses {
		t.Errorf("is_changed=%v and has_longer_addresses=%v, expected neither", isChanged, collector.HasLongerAddresses)
	}
}

func TestValueIsMaskedBesideWhatOnlyResemblesAnEscapedLetter(t *testing.T) {
	checkMasks(t, compileValues(t, "asha"),
		"user=«asha»&ethnicity=x", "user=«asha»&micro=1", `C:\Users\«asha»\x64\a`, "Dear=20«asha»=2C", "=22«asha»=22", "To:=20«asha» a",
		`\U0001F600«asha»`, "user=22asha n=1", "asha&eth;")
}

func TestNameThatEndsWithAValueIsKept(t *testing.T) {
	const text = "k.ravi"
	var err error
	if maskedText := compileValues(t, "ravi").MaskString(text); maskedText != text {
		err = fmt.Errorf("text=%q became %q", text, maskedText)
	}
	knownbugtest.ExpectFailure(t, "value_after_punctuation_is_masked", err)
}
