package objstore

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochstore/epochstore/internal/auth/certificates"
	"github.com/epochstore/epochstore/internal/model"
)

// awsVirtualHostPattern captures the bucket and the service host of an Amazon S3 virtual host.
var awsVirtualHostPattern = regexp.MustCompile(
	`^(.+)\.(s3(?:-fips)?(?:\.dualstack)?(?:[.-][a-z0-9-]+)?\.amazonaws\.com(?:\.cn)?)$`)

var schemePattern = regexp.MustCompile(`^\s*[a-zA-Z0-9]+://`)

// location is a parsed element of Options.URL.
type location struct {
	host          string // Without the bucket.
	isSecure      bool
	isVirtualHost bool
	region        string
	bucket        string
	prefix        string // Empty, or ends with a slash.
}

type endpoint struct {
	location

	core         *minio.Core
	outage       outageDetector
	queryTimeout queryTimeout
	lastError    atomic.Pointer[error] // Of the last request that has counted toward an outage.
	isProbing    atomic.Bool           // See probeDuringOutage.
}

// redactURL hides the credentials and the query of a URL, also of one that cannot be parsed.
func redactURL(rawURL string) string {
	if index := strings.LastIndex(rawURL, "@"); index >= 0 {
		rawURL = schemePattern.FindString(rawURL) + "xxxxx" + rawURL[index:]
	}
	if address, _, hasQuery := strings.Cut(rawURL, "?"); hasQuery {
		return address + "?xxxxx"
	}
	return rawURL
}

func (o *Options) parseLocation(rawURL string) (location, error) {
	parsedURL, err := url.Parse(strings.TrimSpace(rawURL))
	if err == nil && parsedURL.Scheme == "s3" && parsedURL.Host != "" {
		parsedURL = &url.URL{Scheme: "https", Host: "s3.amazonaws.com", Path: parsedURL.Host + parsedURL.Path}
	}
	if err != nil || (parsedURL.Scheme != "http" && parsedURL.Scheme != "https") || parsedURL.Host == "" {
		return location{}, model.Errorf(model.CodeInvalidArgument,
			"object store url=%q is neither http[s]://host[:port][/bucket[/prefix]] nor s3://bucket[/prefix]",
			redactURL(rawURL))
	}
	result := location{
		host: parsedURL.Host, isSecure: parsedURL.Scheme == "https", prefix: strings.Trim(parsedURL.Path, "/"),
	}
	if match := awsVirtualHostPattern.FindStringSubmatch(parsedURL.Host); match != nil {
		result.bucket, result.host = match[1], match[2]
	} else if o.VirtualHosted && !s3utils.IsAmazonEndpoint(*parsedURL) {
		result.bucket, result.host, result.isVirtualHost = strings.Cut(parsedURL.Host, ".")
	} else {
		result.bucket, result.prefix, _ = strings.Cut(result.prefix, "/")
	}
	if result.prefix != "" {
		result.prefix += "/"
	}
	result.bucket = cmp.Or(result.bucket, "epochstore")
	result.region = cmp.Or(o.Region, s3utils.GetRegionFromURL(url.URL{Host: result.host}),
		os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	return result, nil
}

func (o *Options) newEndpoint(
	rawURL string, authorities *certificates.Source, requests *prometheus.CounterVec,
) (*endpoint, error) {
	parsedURL, err := o.parseLocation(rawURL)
	if err != nil {
		return nil, err
	}
	if authorities != nil && !parsedURL.isSecure {
		return nil, model.Errorf(model.CodeInvalidArgument, "object_store.ca_file is set, but url=%q is not https", redactURL(rawURL))
	}
	transport, err := minio.DefaultTransport(parsedURL.isSecure)
	if err != nil {
		return nil, fmt.Errorf("create transport for url=%q: %w", redactURL(rawURL), err)
	}
	if o.Dial != nil {
		transport.DialContext, transport.Proxy = o.Dial, nil
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 1024, 1024
	options := minio.Options{
		Creds: o.getCredentials(), Secure: parsedURL.isSecure, Region: parsedURL.region,
		Transport: encryptionFilter{notFoundFilter{
			promhttp.InstrumentRoundTripperCounter(requests, authorities.WrapTransport(transport)),
		}},
		// One attempt: this package retries, because it must also retry 404 and truncated bodies.
		MaxRetries: 1,
	}
	if parsedURL.isVirtualHost {
		options.BucketLookup = minio.BucketLookupDNS
	}
	core, err := minio.NewCore(parsedURL.host, &options)
	if err != nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "object store url=%q: %v", redactURL(rawURL), err)
	}
	return &endpoint{location: parsedURL, core: core}, nil
}

func (o *Options) getCredentials() *credentials.Credentials {
	switch {
	case o.AccessKeyID != "":
		return credentials.NewStaticV4(o.AccessKeyID, o.SecretAccessKey, "")
	case o.UseInstanceRole:
		return credentials.NewIAM("")
	default:
		return credentials.NewEnvAWS()
	}
}
