package objstore

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/objsim"
)

func TestPutIfAbsentReplacesNoObject(t *testing.T) {
	for _, behavior := range []string{"refuses conditions", "ignores conditions", "hides the object"} {
		t.Run(behavior, func(t *testing.T) {
			simulator, url := startSimulator(t, objsim.Faults{})
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case behavior == "refuses conditions" && request.Header.Get("If-None-Match") != "":
					writer.WriteHeader(http.StatusNotImplemented)
					return
				case behavior == "ignores conditions":
					request.Header.Del("If-None-Match")
				case behavior == "hides the object" && request.Method == http.MethodGet &&
					request.URL.Path == "/epochstore/used":
					request.URL.Path += "-absent"
				}
				simulator.ServeHTTP(writer, request)
			}))
			defer server.Close()
			direct, client := createClient(t, Options{URL: url}), createClient(t, Options{URL: server.URL})
			if err := errors.Join(direct.Put(t.Context(), "used", []byte("first")),
				client.PutIfAbsent(t.Context(), "unused", []byte("second"))); err != nil {
				t.Fatal(err)
			}
			if err := client.PutIfAbsent(t.Context(), "used", []byte("second")); !errors.Is(err, ErrKeyExists) {
				t.Errorf("error=%v, expected ErrKeyExists", err)
			}
			if err := direct.Verify(t.Context(), "used", 5, xxh3.HashString("first")); err != nil {
				t.Error(err)
			}
		})
	}
}
