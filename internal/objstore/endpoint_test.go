package objstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
)

func TestParseLocation(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-west-1")
	const mumbai = "s3.ap-south-1.amazonaws.com"
	testCases := []struct {
		options  Options
		expected location
	}{
		{Options{URL: "http://store:9000"}, location{"store:9000", false, false, "eu-west-1", "epochstore", ""}},
		{Options{URL: "http://a.s3.example/b/p/", Region: "r"}, location{"a.s3.example", false, false, "r", "b", "p/"}},
		{Options{URL: "https://" + mumbai + "/b/p/q"}, location{mumbai, true, false, "ap-south-1", "b", "p/q/"}},
		{Options{URL: "https://a.b." + mumbai + "/p"}, location{mumbai, true, false, "ap-south-1", "a.b", "p/"}},
		{Options{URL: "https://b.s3.amazonaws.com"}, location{"s3.amazonaws.com", true, false, "eu-west-1", "b", ""}},
		{Options{URL: "s3://b/p"}, location{"s3.amazonaws.com", true, false, "eu-west-1", "b", "p/"}},
		{
			Options{URL: "https://b.objects.example/p", VirtualHosted: true},
			location{"objects.example", true, true, "eu-west-1", "b", "p/"},
		},
	}
	for _, testCase := range testCases {
		actual, err := testCase.options.parseLocation(testCase.options.URL)
		if err != nil || actual != testCase.expected {
			t.Errorf("url=%s: location=%+v, error=%v, expected %+v",
				testCase.options.URL, actual, err, testCase.expected)
		}
	}
}

func TestPermanentRefusalsGetOneRequestAndFailTheProbes(t *testing.T) {
	for code, status := range map[string]int{
		"SignatureDoesNotMatch": 403, "NoSuchBucket": 404, "PermanentRedirect": 301,
	} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(status)
			fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>refused</Message></Error>", code)
		}))
		t.Cleanup(server.Close)
		client := createClient(t, Options{URL: server.URL})
		_, err := client.ReadRange(t.Context(), "key", 0, 1)
		if !model.HasCode(err, model.CodeMisconfigured) || requestCount.Load() > maxHedgedRequests {
			t.Errorf("code=%s: error=%v after request_count=%d", code, err, requestCount.Load())
		}
		ctx, cancel := context.WithCancel(t.Context())
		monitor := Monitor{Client: client}
		monitor.Run(ctx, func(error) { cancel() })
		for _, err := range []error{client.CheckAccess(t.Context()), monitor.GetFailure()} {
			if err == nil || !strings.Contains(err.Error(), code) {
				t.Errorf("probe error=%v, expected code=%s", err, code)
			}
		}
	}
}

func TestUploadsHaveAChecksumAndProbesLeaveNoObject(t *testing.T) {
	simulator, _ := startSimulator(t, objsim.Faults{})
	var uploadCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		digest := md5.Sum([]byte(strings.TrimPrefix(request.URL.Path, "/epochstore/"))) // A probe's body is its key.
		if request.Method == http.MethodPut &&
			request.Header.Get("Content-Md5") == base64.StdEncoding.EncodeToString(digest[:]) {
			uploadCount.Add(1)
		}
		simulator.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	client := createClient(t, Options{URL: server.URL})
	err := client.probeEndpoints(t.Context(), client.Put)
	if keys := listKeys(t, client, ""); err != nil || uploadCount.Load() != 1 || len(keys) > 0 {
		t.Errorf("error=%v, upload_count=%d, keys=%v; expected one upload and no key", err, uploadCount.Load(), keys)
	}
}

func TestDeniedListingFailsTheProbes(t *testing.T) {
	simulator, _ := startSimulator(t, objsim.Faults{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			simulator.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	monitor := Monitor{Client: createClient(t, Options{URL: server.URL})}
	if err := monitor.probe(t.Context()); !model.HasCode(err, model.CodeMisconfigured) {
		t.Errorf("probe error=%v, expected code=%s", err, model.CodeMisconfigured)
	}
}

func TestErrorOfAMalformedURLHasNoSecret(t *testing.T) {
	for _, url := range []string{
		"http://user:SECRET/SECRET@host/bucket", "user:SECRET@host", "ftp://user:SECRET@host", "host?key=SECRET",
		"http://user:SECRET,SECRET@host", "http://user:SECRET?SECRET@host", "http://a,http://user:SECRET%@host",
	} {
		if _, err := New(Options{URL: url}); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("url=%s: error=%v, expected one without the secret", url, err)
		}
	}
}
