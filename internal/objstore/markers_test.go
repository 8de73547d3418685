package objstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestLookupThatGets403ConsultsTheListing(t *testing.T) {
	for _, test := range []struct{ name, listedKey, expectedMessage string }{
		{name: "missing", listedKey: "marker-with-suffix"},
		{name: "unreadable", listedKey: "marker", expectedMessage: "refused the lookup"},
		{name: "denied listing", expectedMessage: "s3:ListBucket"},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("list-type") && test.listedKey != "" {
					_, _ = fmt.Fprintf(writer,
						"<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", test.listedKey)
					return
				}
				writer.WriteHeader(http.StatusForbidden)
				_, _ = fmt.Fprint(writer, "<Error><Code>AccessDenied</Code></Error>")
			}))
			defer server.Close()
			client := createClient(t, Options{URL: server.URL})
			if data, err := client.ReadSmallObject(t.Context(), "marker"); data != nil ||
				(err == nil) != (test.expectedMessage == "") {
				t.Errorf("data=%q, error=%v, expected no data and message=%q", data, err, test.expectedMessage)
			}
			hasKey, err := client.HasKeyPerURL(t.Context(), []string{"marker"})
			isExpected := err == nil
			if test.expectedMessage != "" {
				isExpected = model.HasCode(err, model.CodeMisconfigured) &&
					strings.Contains(err.Error(), test.expectedMessage)
			}
			if hasKey || !isExpected {
				t.Errorf("has_key=%t, error=%v, expected false and message=%q", hasKey, err, test.expectedMessage)
			}
		})
	}
}
