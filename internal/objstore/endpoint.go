package objstore

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/epochstore/epochstore/internal/model"
)

// awsVirtualHostPattern captures the bucket and the service host of an Amazon S3 virtual host.
var awsVirtualHostPattern = regexp.MustCompile(
	`^(.+)\.(s3(?:-fips)?(?:\.dualstack)?(?:[.-][a-z0-9-]+)?\.amazonaws\.com(?:\.cn)?)$`)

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

	core   *minio.Core
	outage outageDetector
}

func (o *Options) parseLocation(rawURL string) (location, error) {
	parsed, err := url.Parse(strings.TrimSpace(rawURL))
	if err == nil && parsed.Scheme == "s3" && parsed.Host != "" {
		parsed = &url.URL{Scheme: "https", Host: "s3.amazonaws.com", Path: parsed.Host + parsed.Path}
	}
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return location{}, model.Errorf(model.CodeInvalidArgument,
			"object store url=%q is neither http[s]://host[:port][/bucket[/prefix]] nor s3://bucket[/prefix]", rawURL)
	}
	result := location{host: parsed.Host, isSecure: parsed.Scheme == "https", prefix: strings.Trim(parsed.Path, "/")}
	if match := awsVirtualHostPattern.FindStringSubmatch(parsed.Host); match != nil {
		result.bucket, result.host = match[1], match[2]
	} else if o.VirtualHosted && !s3utils.IsAmazonEndpoint(*parsed) {
		result.bucket, result.host, result.isVirtualHost = strings.Cut(parsed.Host, ".")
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

func (o *Options) newEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := o.parseLocation(rawURL)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(parsed.isSecure)
	if err != nil {
		return nil, fmt.Errorf("create transport for url=%q: %w", rawURL, err)
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 1024, 1024
	options := minio.Options{
		Creds: o.getCredentials(), Secure: parsed.isSecure, Transport: transport, Region: parsed.region,
		// One attempt: this package retries, because it must also retry 404 and truncated bodies.
		MaxRetries: 1,
	}
	if parsed.isVirtualHost {
		options.BucketLookup = minio.BucketLookupDNS
	}
	core, err := minio.NewCore(parsed.host, &options)
	if err != nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "object store url=%q: %v", rawURL, err)
	}
	return &endpoint{location: parsed, core: core}, nil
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
