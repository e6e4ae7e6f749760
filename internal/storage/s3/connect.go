package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	lru "github.com/hashicorp/golang-lru/v2"

	"paddock/internal/base/outside"
)

func connect(ctx context.Context, location string, options ...func(*config.LoadOptions) error) (*Storage, error) {
	u, err := parse(location)
	if err != nil {
		return nil, err
	}
	transport := awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		t.MaxConnsPerHost, t.MaxIdleConnsPerHost, t.MaxIdleConns = maxConnections, maxConnections, maxConnections
		outside.Configure(t)
	})
	configure := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, append(options, config.WithHTTPClient(transport))...)
	}
	cfg, err := configure(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the AWS configuration: %w", err)
	}
	s := &Storage{url: u, bucket: &u.Host, prefix: strings.TrimPrefix(strings.TrimSuffix(u.Path, "/")+"/", "/"), keys: newKeyring(cfg, configure)}
	s.encryption = types.ServerSideEncryption(u.Query().Get("sse"))
	if key := u.Query().Get("kms-key"); key != "" {
		s.encryptionKey = &key
	}
	s.headReads, s.headWrites = newHeadGate(), newHeadGate()
	s.heads, _ = lru.New[string, object](cachedHeads) // fails only for a size below 1
	s.http = &http.Client{Transport: cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport(), CheckRedirect: keepMethod}
	s.client = s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.Region = cmp.Or(u.Query().Get("region"), o.Region, "us-east-1")
		if endpoint := u.Query().Get("endpoint"); endpoint != "" {
			o.BaseEndpoint, o.UsePathStyle = &endpoint, true
		}
		o.HTTPClient, o.Credentials = s.http, s.keys
		o.Retryer = aws.NopRetryer{} // the SDK's retries don't cover reading a reply's body
		o.Logger = logging.Nop{}
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	return s, nil
}

// keepMethod follows no redirect that would turn a write into a read or leave TLS, and shows no other host the session's token.
func keepMethod(next *http.Request, earlier []*http.Request) error {
	leavesTLS := earlier[0].URL.Scheme == "https" && next.URL.Scheme != "https"
	if next.Response.StatusCode < http.StatusTemporaryRedirect || len(earlier) > 3 || leavesTLS {
		return http.ErrUseLastResponse
	}
	if next.URL.Host != earlier[0].URL.Host {
		next.Header.Del("X-Amz-Security-Token")
	}
	return nil
}

func parse(location string) (*url.URL, error) {
	const form = "s3://BUCKET/PREFIX?endpoint=URL&region=REGION&sse=ALGORITHM&kms-key=KEY, where only the bucket is required"
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil {
		return nil, errors.New("the storage URL must be " + form + "; keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	for option := range u.Query() {
		if !slices.Contains([]string{"endpoint", "region", "sse", "kms-key"}, option) {
			return nil, fmt.Errorf("the storage URL has the unknown option %q; it must be %s", option, form)
		}
	}
	switch sse := u.Query().Get("sse"); {
	case !slices.Contains([]string{"", "AES256", "aws:kms", "aws:kms:dsse"}, sse):
		return nil, fmt.Errorf("the storage URL has sse=%s; it must be AES256, aws:kms or aws:kms:dsse", sse)
	case u.Query().Has("kms-key") && !strings.HasPrefix(sse, "aws:kms"):
		return nil, errors.New("the storage URL's kms-key needs sse=aws:kms")
	}
	return u, nil
}
