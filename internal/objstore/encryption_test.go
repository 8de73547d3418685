package objstore

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/encrypt"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestUploadsAreEncryptedOrFail(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch encryption := request.Header.Get(encrypt.SseGenericHeader); {
		case request.Header.Get(encrypt.SseKmsKeyID) == "disabled":
			http.Error(writer, "<Error><Code>KMS.DisabledException</Code></Error>", http.StatusBadRequest)
		case strings.HasSuffix(request.URL.Path, "/ignored"):
		case strings.HasSuffix(request.URL.Path, "/"+encryption+request.Header.Get(encrypt.SseKmsKeyID)):
			writer.Header().Set(encrypt.SseGenericHeader, encryption)
		default:
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
	}))
	defer server.Close()
	for _, testCase := range []struct {
		encryption, keyID, objectKey string
		isAccepted                   bool
	}{
		{"SSE-S3", "", "AES256", true}, {"sse-kms", "", "aws:kms", true}, {"aws:kms", "key-1", "aws:kmskey-1", true},
		{"", "", "ignored", true}, {"sse-s3", "", "ignored", false}, {"sse-kms", "disabled", "key", false},
	} {
		client := createClient(t, Options{URL: server.URL, Encryption: testCase.encryption, KMSKeyID: testCase.keyID})
		err := client.upload(t.Context(), testCase.objectKey, []byte("data"))
		if testCase.isAccepted != (err == nil) ||
			err != nil && (!model.HasCode(err, model.CodeMisconfigured) || !strings.Contains(err.Error(), "object_store.encryption")) {
			t.Errorf("%+v: got error=%v", testCase, err)
		}
	}
	for _, options := range []Options{{Encryption: "sse-c"}, {KMSKeyID: "key-1"}, {Encryption: "sse-s3", KMSKeyID: "key-1"}} {
		options.URL = server.URL
		if _, err := New(options); !model.HasCode(err, model.CodeInvalidArgument) {
			t.Errorf("%+v: got error=%v, expected CodeInvalidArgument", options, err)
		}
	}
}

func TestPrivateAuthorityIsTrustedAndReloaded(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	path, otherAuthority := filepath.Join(t.TempDir(), "ca.pem"), append([]byte(nil), server.Certificate().Raw...)
	modulus := server.Certificate().RawSubjectPublicKeyInfo
	otherAuthority[strings.Index(string(otherAuthority), string(modulus))+len(modulus)/2]++ // Another public key.
	writeAuthority := func(certificate []byte) {
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeAuthority(otherAuthority)
	client := createClient(t, Options{URL: server.URL, CAFile: path})
	if _, err := client.HasObject(t.Context(), "key", 0); !model.HasCode(err, model.CodeMisconfigured) ||
		!strings.Contains(err.Error(), "x509") || strings.Contains(err.Error(), "credentials") {
		t.Errorf("error=%v, expected only the certificate's cause", err)
	}
	writeAuthority(server.Certificate().Raw)
	waittest.WaitForSuccess(t, time.Minute, func() error { return client.upload(t.Context(), "key", nil) })
}
