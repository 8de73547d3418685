package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"

	"github.com/epochstore/epochstore/internal/model"
)

var errNotEncrypted = errors.New("the store has not confirmed the requested encryption")

// parseEncryption also accepts the names of the S3 API.
func (o *Options) parseEncryption() (encrypt.ServerSide, error) {
	switch name := strings.ReplaceAll(strings.ToLower(strings.TrimSpace(o.Encryption)), "_", "-"); {
	case name == "sse-kms" || name == "aws:kms":
		return encrypt.NewSSEKMS(strings.TrimSpace(o.KMSKeyID), nil)
	case o.KMSKeyID != "":
		return nil, model.Errorf(model.CodeInvalidArgument, "object_store.kms_key_id needs encryption=sse-kms, not %q", o.Encryption)
	case name == "sse-s3" || name == "aes256":
		return encrypt.NewSSE(), nil
	case name != "":
		return nil, model.Errorf(model.CodeInvalidArgument, "object_store.encryption=%q is neither sse-s3 nor sse-kms", o.Encryption)
	}
	return nil, nil
}

// encryptionFilter fails an upload whose response does not repeat the requested encryption. A store without that feature
// can ignore the header, and would keep plain text.
type encryptionFilter struct{ next http.RoundTripper }

func (f encryptionFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := f.next.RoundTrip(request)
	requested := request.Header.Get(encrypt.SseGenericHeader)
	if err != nil || requested == "" || response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotImplemented {
		return response, err
	}
	if actual := response.Header.Get(encrypt.SseGenericHeader); actual != requested {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%w=%s: its response has status=%d and encryption=%q", errNotEncrypted, requested, response.StatusCode, actual)
	}
	return response, nil
}

// isEncryptionError reports whether the store lacks the encryption, or its KMS key is unknown or disabled.
func isEncryptionError(err error) bool {
	response := minio.ToErrorResponse(err)
	code := strings.ToLower(response.Code)
	return errors.Is(err, errNotEncrypted) || response.StatusCode/100 == 4 && response.StatusCode != http.StatusTooManyRequests &&
		(strings.HasPrefix(code, "kms.") || strings.HasPrefix(code, "kms:")) && !strings.Contains(code, "throttl")
}
