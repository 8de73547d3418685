package otlpapi

import (
	"cmp"
	"mime"
	"net/http"
	"strconv"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// remoteWriteFormats maps the proto parameter of Content-Type to a format.
var remoteWriteFormats = map[string]otlp.Format{
	"":                               otlp.FormatRemoteWrite1,
	"prometheus.WriteRequest":        otlp.FormatRemoteWrite1,
	"io.prometheus.write.v2.Request": otlp.FormatRemoteWrite2,
}

func (h *handler) serveRemoteWrite(writer http.ResponseWriter, request *http.Request) error {
	contentType := cmp.Or(request.Header.Get("Content-Type"), mediaTypeProtobuf)
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	format, isKnown := remoteWriteFormats[parameters["proto"]]
	if err != nil || mediaType != mediaTypeProtobuf || !isKnown {
		return model.Errorf(model.CodeUnsupportedMediaType,
			"Content-Type=%.200q is not %s with proto=prometheus.WriteRequest or proto=io.prometheus.write.v2.Request",
			contentType, mediaTypeProtobuf)
	}
	batch := ingest.Request{Signal: model.Metrics, Format: format}
	batch.Encoding, err = otlp.ParseEncoding(cmp.Or(request.Header.Get("Content-Encoding"), "snappy"))
	if err != nil {
		return err
	}
	result, err := h.storeBatch(writer, request, batch, request.ContentLength)
	if err != nil {
		return err
	}
	setWrittenHeaders(writer.Header(), result)
	if result.RejectedCount > 0 {
		return model.Errorf(model.CodeInvalidArgument,
			"stored sample_count=%d, histogram_count=%d and exemplar_count=%d; %s",
			result.SampleCount, result.HistogramCount, result.ExemplarCount, describeRejection(result))
	}
	writer.WriteHeader(http.StatusOK)
	return nil
}

const samplesWrittenHeader = "X-Prometheus-Remote-Write-Samples-Written"

func setWrittenHeaders(header http.Header, result ingest.Result) {
	header.Set(samplesWrittenHeader, strconv.FormatInt(result.SampleCount, 10))
	header.Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.FormatInt(result.HistogramCount, 10))
	header.Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.FormatInt(result.ExemplarCount, 10))
}

// writeRemoteWriteError answers 503 in place of 429, which Prometheus does not retry by default.
func writeRemoteWriteError(writer http.ResponseWriter, request *http.Request, err error) {
	discardBody(writer, request)
	api.SetErrorHeaders(writer.Header(), err)
	if writer.Header().Get(samplesWrittenHeader) == "" {
		setWrittenHeaders(writer.Header(), ingest.Result{})
	}
	statusCode := api.GetHTTPStatus(err)
	if statusCode == http.StatusTooManyRequests {
		statusCode = http.StatusServiceUnavailable
	}
	http.Error(writer, err.Error(), statusCode)
}
