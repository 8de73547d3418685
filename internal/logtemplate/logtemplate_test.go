package logtemplate

import (
	"strings"
	"testing"
	"unicode/utf8"
)

var templateCases = []struct{ name, body, expected string }{
	{"empty", "", ""},
	{"constant", "connection pool exhausted", "connection pool exhausted"},
	{"numbers and IDs", "charged 12.50 to pay_9f3a in 31ms", "charged <*> to <*> in <*>"},
	{"outcome after variables", "payment 1 for merchant 2 failed: timeout",
		"payment <*> for merchant <*> failed: timeout"},
	{"adjacent variables", "2027-01-07 10:00:00,123 retry [1, 2, 3]", "<*> retry [<*>]"},
	{"list of words", "stations: [pune, agra, goa] found", "stations: [<*>] found"},
	{"padding", "took     5 ms", "took <*> ms"},
	{"hexadecimal without digits", "object deadbeef missing", "object <*> missing"},
	{"variables among plain words", "the old deadbeef of  the new user=bob is in region eu1 now",
		"the old <*> of  the new user=<*> is in region <*> now"},
	{"base62 without digits", "customer NffrFeUfNVxQ getOrderById", "customer <*> getOrderById"},
	{"path and address", "GET /users/alice from bob@example.com", "<*> from <*>"},
	{"capitals", "ERROR TLS handshake for currency INR, retrying", "ERROR TLS handshake for currency <*>, retrying"},
	{"quoted word", "user 'alice' not found", "user '<*>' not found"},
	{"field values", `login user=alice agent="curl on linux" [role: admin]`, `login user=<*> agent="<*>" [role: <*>]`},
	{"syslog date", "Jan  7 10:00:00 gateway sshd[42]: session opened", "<*> gateway sshd[<*>]: session opened"},
	{"first line only", "\nquery failed\r\n\tat Main.run(Main.java:7)", "query failed"},
	{"word limit", "a b c d e f g h i j k l m n", "a b c d e f g h i j k l"},
	{"word limit within 64 bytes", strings.Repeat("ab ", 30), strings.Repeat("ab ", 11) + "ab"},
	{
		"long prefix", "10:00:00 INFO a=1 b=2 c=3 d=4 e=5 f=6 g=7 TraceID: 7b SpanID: 5f cache refresh failed",
		"<*> INFO a=<*> b=<*> c=<*> d=<*> e=<*> f=<*> g=<*> TraceID: <*> SpanID: <*> cache refresh failed",
	},
	{"JSON", `{"ts":1,"user":"bob","message": "charged 5 for \"units\" now\nstack","x":2}`,
		`charged <*> for \"<*>\" now`},
	{"JSON error", `{"msg":"request failed","error":"dial 10.0.0.1: refused"}`, "request failed: dial <*>: refused"},
	{"JSON without message", `{"method":"GET","status":200,"tags":{"7f":1,"8f":2}}`, "{method,status,tags,<*>}"},
	{"truncated JSON", `{"msg":"cut 12`, "cut <*>"},
	{"braces without JSON", "{worker 3} stopped", "{worker <*>} stopped"},
	{"logfmt", `ts=1 level=warn msg="retry 3 of 5" user=bob err="no route"`, "retry <*> of <*>: no route"},
	{"logfmt after a prefix", `10:00:00 web msg="disk full" user=bob`, "disk full"},
	{"logfmt without message", "method=GET status=200", "method=<*> status=<*>"},
	{"msg in free text", "got Response(status=1, msg=Success)", "got Response(status=<*>, msg=<*>)"},
	{"non-ASCII", "订单123支付失败", "订单<*>支付失败"},
	{"invalid UTF-8", "bad \xff\xfe byte", "bad <*> byte"},
}

func TestAppend(t *testing.T) {
	for _, testCase := range templateCases {
		t.Run(testCase.name, func(t *testing.T) {
			if actual := string(Append(nil, []byte(testCase.body))); actual != testCase.expected {
				t.Errorf("Append(%q) = %q, expected %q", testCase.body, actual, testCase.expected)
			}
		})
	}
}

func FuzzAppend(f *testing.F) {
	for _, testCase := range templateCases {
		f.Add([]byte(testCase.body))
	}
	f.Add([]byte(strings.Repeat("支", 300)))
	f.Add([]byte(strings.Repeat("key=1 ", 300)))
	f.Fuzz(func(t *testing.T, body []byte) {
		template, hasPrefix := strings.CutPrefix(string(Append([]byte("prefix  "), body)), "prefix  ")
		if !hasPrefix || !utf8.ValidString(template) || len(template) >= 1024 {
			t.Errorf("Append(%q) = %q, expected the prefix and valid UTF-8 below 1024 bytes", body, template)
		}
	})
}
